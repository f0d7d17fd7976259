package spool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const (
	putsAtOnce = 32
	// A file is given up when members that take other sound have refused it mostRefusals times.
	mostRefusals     = 20
	announcePatience = 5 * time.Second
)

// send empties the spool of the files that no recorder is offering.
func (s *Spool) send(ctx context.Context) (failure error) {
	s.mu.Lock()
	files := maps.Clone(s.files)
	s.mu.Unlock()
	for id, f := range files {
		s.mu.Lock()
		was := *f
		s.mu.Unlock()
		if was.offered > 0 || was.left && was.unwritten > 0 {
			continue
		}
		if was.left && was.refusals < mostRefusals {
			if err := s.offer(ctx, id); err != nil {
				if failure = err; ctx.Err() != nil || !s.Takes() {
					return err
				}
				s.mu.Lock()
				f.refusals++
				s.mu.Unlock()
				continue
			}
		}
		s.remove(id, was.kept)
	}
	return failure
}

func (s *Spool) offer(ctx context.Context, id sounds.ID) error {
	folder := s.folder.Load()
	if folder == nil { // Nothing could be written.
		return nil
	}
	chunks, err := folder.Chunks(ctx, id)
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(putsAtOnce)
	for _, c := range chunks {
		puts.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return s.Put(ctx, media.Chunk{File: id.String(), Call: id.Call, Epoch: c.Epoch, Holder: c.Holder, Offset: c.Offset, Audio: c.Audio})
		})
	}
	return errors.Join(err, puts.Wait())
}

// remove deletes a file, unless it has been given more than so many chunks. It is forgotten even while the disk hangs.
func (s *Spool) remove(id sounds.ID, kept int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[id].kept != kept {
		return
	}
	delete(s.files, id)
	s.enqueue(func() { // If it stays, it is sent again after a restart, and the members drop it.
		if folder := s.folder.Load(); folder != nil {
			s.warnOf(folder.RemoveChunks(id, disk.Deleted))
		}
	})
}

// announcer keeps the server's sounds.Waiting.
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
	ctx, cancel := context.WithTimeout(ctx, announcePatience)
	defer cancel()
	a.at = time.Time{}
	err := a.Announce(ctx, calls)
	if err == nil {
		a.told, a.at = calls, time.Now()
	}
	return err
}
