package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/chore"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

const (
	// listEvery is how often the leader lists the bucket, for what an earlier leader left there and what has gone missing.
	listEvery = time.Hour
	// The files that are moved under one write to the ledger, and the requests to S3 at once.
	moveBatch, requestsAtOnce = 64, 8
)

var errNoBucket = errors.New("files have been moved to S3, but this member has no sounds.s3 in its configuration")

// getMoved fetches a file that the member's ledger has in S3.
func (k *Keeper) getMoved(ctx context.Context, folder *opened, file sounds.File) ([]byte, error) {
	page, err := k.Copy.Find(ctx, notes.Named(sounds.FilePrefix+file.Name()))
	switch {
	case err != nil:
		return nil, err
	case len(page.Notes) == 0 || !sounds.Entry(page.Notes[0].Value).InBucket():
		return nil, sounds.ErrMissing
	case k.Bucket == nil:
		k.Troubles.Raise(bucketFails, errNoBucket.Error())
		return nil, errNoBucket
	}
	return k.Bucket.In(folder.founding).Get(ctx, file)
}

// mover brings the bucket in line with the ledger, while the member leads. A file stays on the members until the ledger
// says that it is in the bucket, so S3 may be down for as long as their disks have room.
type mover struct {
	*Keeper
	folder   *opened
	objects  map[string]bool // Nil until they are listed.
	listedAt time.Time
	changes  int64 // As of the last round that left nothing to do, or -1.
	absent   int   // The files that the ledger has in the bucket, and that are not there.
}

func (m *mover) round(ctx context.Context) error {
	folder := m.open.Load()
	if m.Bucket == nil || folder == nil || !m.Leads() {
		m.objects = nil
		waitingFiles.Set(0)
		return nil
	}
	err := m.reconcile(ctx, folder)
	if err != nil && ctx.Err() == nil {
		m.Troubles.Raise(bucketFails, fmt.Sprintf("sound files stay on the members, and those in S3 may not play: %v", err))
	} else if m.absent > 0 {
		m.Troubles.Raise(lost, fmt.Sprintf("%d sound files are gone from S3", m.absent))
	}
	return err
}

func (m *mover) reconcile(ctx context.Context, folder *opened) (err error) {
	bucket := m.Bucket.In(folder.founding)
	// What seems absent may be an upload of the last leader's that ended after the listing.
	if age := time.Since(m.listedAt); m.objects == nil || folder != m.folder || age > listEvery || m.absent > 0 && age > time.Minute {
		if m.objects, err = bucket.List(ctx); err != nil {
			return err
		}
		m.folder, m.listedAt, m.changes = folder, time.Now(), -1
	}
	changes, rest := m.Keeper.changes(ctx), chore.Share(ctx, 10)
	if changes == m.changes {
		return nil
	}
	wanted, err := m.readNamed(ctx, folder)
	if err != nil {
		return err
	}
	waiting, unwanted := m.compare(wanted)
	rest()
	if err := inParallel(unwanted, func(_ int, file sounds.File) error { return bucket.Remove(ctx, file) }); err != nil {
		return err
	}
	for _, file := range unwanted {
		delete(m.objects, file.Name())
	}
	for batch := range slices.Chunk(waiting, moveBatch) {
		if err := m.move(ctx, batch, wanted); err != nil || !m.Leads() {
			return err
		}
	}
	m.changes = changes
	return nil
}

// compare returns the files that are still to be moved, and the objects that nothing names.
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
	for name := range m.objects {
		if wanted.files[name] == nil {
			file, _ := sounds.ParseName(name)
			unwanted = append(unwanted, file)
		}
	}
	waitingFiles.Set(float64(len(waiting)))
	return waiting, unwanted
}

func (m *mover) move(ctx context.Context, batch []sounds.File, wanted named) error {
	uploaded := make([]bool, len(batch))
	failure := inParallel(batch, func(i int, file sounds.File) error {
		audio, err := m.folder.Get(ctx, file)
		if err != nil {
			audio, err = m.Client.Load(ctx, file)
		}
		if errors.Is(err, sounds.ErrMissing) { // It was deleted meanwhile, or the repairer reports it.
			return nil
		} else if err == nil {
			err = m.Bucket.In(m.folder.founding).Put(ctx, file, audio)
		}
		uploaded[i] = err == nil
		return err
	})
	var txns []notes.Txn
	for i, file := range batch {
		if uploaded[i] {
			m.objects[file.Name()], txns = true, append(txns, sounds.Moved(file, wanted.files[file.Name()]))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	_, err := ledger.Notebook{Log: m.Ledger}.Commit(ctx, txns...)
	waitingFiles.Sub(float64(len(txns)))
	return errors.Join(failure, err)
}

// inParallel begins no more after a failure.
func inParallel(all []sounds.File, do func(int, sounds.File) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(requestsAtOnce)
	for i, file := range all {
		if failed.Err() == nil {
			group.Go(func() error { return do(i, file) })
		}
	}
	return group.Wait()
}
