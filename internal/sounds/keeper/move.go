package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/bucket"
)

const (
	// listEvery is how often the leader lists the bucket, for what an earlier leader left there and what has gone missing.
	listEvery = time.Hour
	// The files that are moved under one write to the ledger, and the requests to S3 at once.
	moveBatch, requestsAtOnce = 64, 8
)

// mover brings the bucket in line with the ledger, while the member leads. A file stays on the members until the ledger
// says that it is in the bucket, so S3 may be down for as long as their disks have room.
type mover struct {
	*Keeper
	folder   *opened
	objects  map[string]bool // Nil until they are listed.
	own      map[string]bool // See readOwn.
	unnoted  map[string]bool // Those of them that have no note yet.
	listedAt time.Time
	settled  progress        // As of the last round that left nothing to do.
	absent   int             // The files that the ledger has in the bucket, and that are not there.
	strays   map[string]bool // The objects that this ledger knows nothing of.
	behind   bool            // See outranked.
}

// progress changes whenever the mover may have something new to do.
type progress struct {
	listedAt time.Time
	changes  int64
	members  uint64 // The version of their list.
	version  uint64 // The folder's.
	noting   bool   // The ledger can say which objects are its own.
}

func (m *mover) round(ctx context.Context) error {
	folder := m.open.Load()
	if m.Bucket == nil || folder == nil || folder != m.folder || !m.Leads() {
		*m = mover{Keeper: m.Keeper, folder: folder}
		waitingFiles.Set(0)
		return nil
	}
	err := m.noteBucket(ctx, m.reconcile(ctx))
	if err == nil && m.absent > 0 {
		m.Troubles.Raise(lost, fmt.Sprintf("%d sound files are gone from S3", m.absent))
	}
	if len(m.strays) > 0 {
		m.Troubles.Raise(unknown, fmt.Sprintf("S3 has %d sound files that the store knows nothing of; the log names them", len(m.strays)))
	}
	if m.behind {
		m.Troubles.Raise(unknown, "nothing is deleted from S3, since its object "+bucket.MarkName+" shows that the members have changed without this one")
	}
	return err
}

func (m *mover) bucket() bucket.Bucket { return m.Bucket.In(m.folder.founding) }

func (m *mover) reconcile(ctx context.Context) error {
	// What seems absent may be an upload of the last leader's that ended after the listing.
	if age := time.Since(m.listedAt); m.objects == nil || age > listEvery || (m.behind || m.absent+len(m.strays) > 0) && age > time.Minute {
		listed, err := m.bucket().List(ctx)
		if err != nil {
			return err
		}
		m.objects, m.listedAt = listed, time.Now()
	}
	now, rest := progress{m.listedAt, m.changes(ctx), m.MembersVersion(), m.folder.Version(), m.noting()}, chore.Share(ctx, 10)
	if now == m.settled {
		return nil
	}
	wanted, err := m.readOwn(ctx)
	if err != nil {
		return err
	}
	waiting, unwanted := m.compare(wanted)
	var unchecked error
	if len(unwanted) > 0 || m.behind || now.members != m.settled.members {
		if m.behind, unchecked = m.outranked(ctx, now.members); m.behind || unchecked != nil {
			unwanted = nil
		}
	}
	rest()
	err = cmp.Or(unchecked,
		m.inBatches(ctx, unwanted, m.bucket().Remove, func(file sounds.File) []notes.Txn {
			delete(m.objects, file.Name())
			return m.disown(file.Name())
		}),
		m.inBatches(ctx, waiting, m.upload, func(file sounds.File) []notes.Txn {
			m.objects[file.Name()] = true
			waitingFiles.Dec()
			return []notes.Txn{sounds.Moved(file, wanted.files[file.Name()])}
		}))
	if err == nil && m.Leads() {
		m.settled = now
	}
	return err
}

// compare returns the files that are still to be moved, and those whose deletion has been asked for.
func (m *mover) compare(wanted named) (waiting, unwanted []sounds.File) {
	m.absent = 0
	for name, entry := range wanted.files {
		if !entry.InBucket() {
			file, _ := sounds.ParseName(name)
			waiting = append(waiting, file)
		} else if !m.objects[name] {
			m.absent++
		}
	}
	for name := range m.own {
		if wanted.files[name] == nil {
			file, _ := sounds.ParseName(name)
			unwanted = append(unwanted, file)
		}
	}
	strays := map[string]bool{}
	for name := range m.objects {
		if m.own[name] {
			continue
		}
		if strays[name] = true; !m.strays[name] {
			m.Log.Warn("S3 has a sound file that the store knows nothing of, and it is left there", "file", name)
		}
	}
	m.strays = strays
	waitingFiles.Set(float64(len(waiting)))
	return waiting, unwanted
}

// inBatches asks something of S3 for each file, and commits what done returns for those that succeed. A file that fails
// stops no other, unless S3 is down or refuses a whole batch.
func (m *mover) inBatches(ctx context.Context, files []sounds.File, do func(context.Context, sounds.File) error, done func(sounds.File) []notes.Txn) (failure error) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	for batch := range slices.Chunk(files, moveBatch) {
		failures := make(chan error, len(batch))
		succeeded, _ := inParallel(batch, requestsAtOnce, func(file sounds.File) error {
			err := do(asking, file)
			if err != nil && !errors.Is(err, sounds.ErrMissing) { // That one was deleted meanwhile, or the repairer reports it.
				if failures <- err; m.bucket().Probe(asking) != nil {
					stop()
				}
			}
			return err
		})
		close(failures)
		allFailed := len(failures) == moveBatch
		var txns []notes.Txn
		for _, file := range succeeded {
			txns = append(txns, done(file)...)
		}
		failure = cmp.Or(failure, <-failures)
		if err := m.commit(ctx, txns); err != nil || allFailed || asking.Err() != nil || !m.Leads() {
			return cmp.Or(failure, err)
		}
	}
	return failure
}

// upload returns nil once the bucket has a sound copy. It may have the only one, if a force has taken the ledger back.
func (m *mover) upload(ctx context.Context, file sounds.File) error {
	audio, err := m.folder.Get(ctx, file)
	if err != nil && m.objects[file.Name()] {
		if _, err = m.bucket().Get(ctx, file); !errors.Is(err, sounds.ErrMissing) {
			return err
		}
	}
	if err != nil {
		audio, err = m.loadFromOthers(ctx, file)
	}
	if err != nil {
		return err
	}
	return m.bucket().Put(ctx, file, audio)
}

func (k *Keeper) commit(ctx context.Context, txns []notes.Txn) error {
	if len(txns) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	_, err := ledger.Notebook{Log: k.Ledger}.Commit(ctx, txns...)
	return err
}
