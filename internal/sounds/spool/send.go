package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const (
	// Up to putsAtOnce chunks are sent together, but only as many as the link carries in putsTime.
	putsAtOnce, putsTime = 32, time.Second
	mergesAtOnce         = 4
	// Members that take other sound wait no longer for a file of which they have taken nothing in mostRefusals tries.
	// It is merged once they have made it.
	mostRefusals   = 20
	ledgerPatience = 5 * time.Second
	// A file that waits is looked at again after a pause that grows to longestPause.
	longestPause = 8 * time.Second
	overdueTime  = 30 * time.Second
)

const unmerged trouble.Kind = "sounds_unmerged"

// progress is how far the spool has come with a file.
type progress struct {
	// sent counts the first chunks that the members have taken, of a file that had sentOf.
	sent, sentOf int
	refusals     int
	lookAt       time.Time
	pause        time.Duration
	failingSince time.Time // Its merge.
}

func (p *progress) rest() {
	p.pause = min(longestPause, p.pause+roundEvery)
	p.lookAt = time.Now().Add(p.pause)
}

// sender offers the files that still have drafts, and finds out when they have none.
type sender struct {
	*Spool
	window int
}

func (s *sender) round(ctx context.Context) (failure error) {
	for _, p := range s.due(func(f *file) bool { return f.stage != sounds.Made }) {
		reading, cancel := context.WithTimeout(ctx, ledgerPatience)
		stage, err := s.Cluster.Stage(reading, p.id)
		if err == nil && stage == sounds.Gone {
			err = s.abandon(reading, p)
		}
		if cancel(); err != nil {
			return err
		}
		if p.was.left && stage == sounds.Drafted && p.was.refusals < mostRefusals {
			if err := s.offer(ctx, p); err != nil && (ctx.Err() != nil || !s.Cluster.Takes()) {
				return err
			} else if !errors.Is(err, errWriting) {
				failure = cmp.Or(err, failure)
			}
			continue
		}
		s.conclude(p, func(f *file) {
			if f.stage, f.open = stage, stage == sounds.Drafted; f.open {
				f.rest()
			}
		})
	}
	return failure
}

// abandon is for sound of which the ledger knows nothing. That shows that it was deleted, unless the ledger has gone back.
func (s *Spool) abandon(ctx context.Context, p pending) error {
	now, err := s.Cluster.History(ctx)
	if err != nil {
		return err
	}
	if folder := s.folder.Load(); folder != nil && !now.Continues(folder.History()) {
		s.Log.Warn("the store no longer knows the sound that waited on this server, which is set aside", "file", p.id.String())
		s.remove(p, disk.SetAside)
	} else {
		s.Log.Info("the sound that waited on this server belongs to a message or recording that has been deleted", "file", p.id.String())
		s.remove(p, disk.Deleted)
	}
	return nil
}

// offer goes on where the last try has stopped.
func (s *sender) offer(ctx context.Context, p pending) error {
	chunks, err := s.chunks(ctx, p)
	if err != nil {
		return err
	}
	sent := 0
	if p.was.sentOf == len(chunks) {
		sent = p.was.sent
	}
	before := sent
	for sent < len(chunks) && err == nil {
		some, began := chunks[sent:min(len(chunks), sent+s.window)], time.Now()
		if err = s.put(ctx, p.id, some); err == nil {
			sent += len(some)
		}
		switch took := time.Since(began); {
		case err != nil:
			s.window = 1
		case took > putsTime:
			s.window = max(1, s.window/2)
		case took < putsTime/2:
			s.window = min(putsAtOnce, 2*len(some))
		}
	}
	refused := err != nil && sent == before && s.Cluster.Takes()
	s.conclude(p, func(f *file) {
		if f.sent, f.sentOf, f.left = sent, len(chunks), err != nil; refused {
			f.refusals++
		} else {
			f.refusals = 0
		}
	})
	return err
}

func (s *sender) put(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	var puts errgroup.Group
	for _, c := range chunks {
		puts.Go(func() error {
			return s.Cluster.Put(ctx, media.Chunk{File: id.String(), Call: id.Call, Epoch: c.Epoch, Holder: c.Holder, Offset: c.Offset, Audio: c.Audio})
		})
	}
	return puts.Wait()
}

// merge gets a receipt for each file that the members have made.
func (s *Spool) merge(ctx context.Context) error {
	var merges errgroup.Group
	merges.SetLimit(mergesAtOnce)
	for _, p := range s.due(func(f *file) bool { return f.stage == sounds.Made }) {
		merges.Go(func() error {
			chunks, err := s.chunks(ctx, p)
			if err == nil {
				err = s.Cluster.Merge(ctx, p.id, chunks)
			}
			if err == nil {
				s.remove(p, disk.Deleted)
				return nil
			}
			s.conclude(p, func(f *file) {
				f.stage, f.failingSince = sounds.Drafted, cmp.Or(f.failingSince, time.Now()) // It may have been deleted.
				if f.rest(); time.Since(f.failingSince) > overdueTime {
					s.Troubles.Raise(unmerged, fmt.Sprintf("%s has sound that its message or recording may still lack: %v", s.Dir, err))
				}
			})
			return err
		})
	}
	return merges.Wait()
}

// announcer keeps the server's sounds.Waiting, and its knowledge of the ledger's history.
type announcer struct {
	*Spool
	told []ident.CallID
	at   time.Time // Zero while the ledger may have something else.
}

func (a *announcer) round(ctx context.Context) error {
	calls := a.Calls()
	if !a.at.IsZero() && slices.Equal(calls, a.told) && time.Since(a.at) < sounds.RenewWaiting {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	a.at = time.Time{}
	if err := a.Cluster.Announce(ctx, calls); err != nil {
		return err
	}
	history, err := a.Cluster.History(ctx)
	if err == nil {
		a.told, a.at = calls, time.Now()
		a.history.Store(&history)
	}
	return err
}
