// Package keeper is a member's part in storing sound. It serves its folder to the other nodes, and brings it in line
// with the ledger's notes: it copies the files that it lacks or finds damaged, and deletes what nothing names.
// The member that leads also moves files to S3, and says in the ledger whether new recordings can be taken.
package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/bucket"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/disk"
	"stayline/internal/store/replica"
)

const (
	roundEvery     = 250 * time.Millisecond
	ledgerPatience = 10 * time.Second
	// closePatience bounds the wait for work that a hung disk holds.
	closePatience = time.Second
)

// Config describes one member's keeper.
type Config struct {
	// MostFiles, if set, takes the place of mostFiles.
	MostFiles int64

	Self     cluster.Member
	Dir      string
	KeepFree int64          // In bytes; 0 for the default.
	Bucket   *bucket.Bucket // Nil if there is none.
	Client   *client.Client
	Ledger   replica.Log
	Copy     ledger.Copy
	// Leads reports whether this member leads the store. Nothing is harmed if two think so.
	Leads func() bool
	// MembersVersion returns that of the list of members.
	MembersVersion func() uint64
	// Unsaved reports whether a call has gone on past what the ledger has of it, which may then lack its drafts.
	Unsaved func(ident.CallID) bool
	// Wanted reports whether anything is provisioned that would store sound.
	Wanted   func() bool
	Troubles *trouble.Board
	Log      *slog.Logger
}

// Keeper is safe for concurrent use.
type Keeper struct {
	Config
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	open     atomic.Pointer[opened]
	health   health
	standing standing
	checks   checks
	named    atomic.Int64             // How many files the ledger named at the last repair.
	gathered atomic.Pointer[occasion] // The last for which the member has copied the drafts' chunks.
}

// opened is the folder of one ledger. Its files mean nothing to any other, which so neither uses nor deletes them.
type opened struct {
	*disk.Folder
	founding string
}

var errNotOpen = errors.New("the member has not opened its folder of sound")

// Start runs the keeper until ctx ends or Close is called. It does not wait for the disk.
func Start(ctx context.Context, cfg Config) *Keeper {
	k := &Keeper{Config: cfg}
	k.gathered.Store(&occasion{})
	ctx, k.cancel = context.WithCancel(ctx)
	for _, task := range []chore.Chore{
		{Name: "sounds_disk", Every: roundEvery, Do: k.tendDisk},
		{Name: "sounds_sync", Every: roundEvery / 5, Do: k.syncChunks},
		{Name: "sounds_chunks", Every: time.Second, Do: k.collectChunks},
		{Name: "sounds_repair", Every: roundEvery, Do: (&repairer{Keeper: k}).round},
		{Name: "sounds_gather", Every: roundEvery, Do: (&gatherer{Keeper: k}).round},
		{Name: "sounds_check", Every: roundEvery, Do: k.check},
		{Name: "sounds_watch", Every: time.Second, Do: (&watcher{Keeper: k}).round},
		{Name: "sounds_s3", Every: roundEvery, Do: (&mover{Keeper: k}).round},
		{Name: "sounds_s3_probe", Every: probeBucketEvery, Do: k.probeBucket},
	} {
		k.tasks.Go(func() { task.Repeat(ctx, cfg.Log) })
	}
	return k
}

// Close stops the keeper's work.
func (k *Keeper) Close() {
	k.cancel()
	stopped := make(chan struct{})
	go func() {
		k.tasks.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(closePatience):
	}
}

// founding is empty while the member's ledger cannot hold notes about sound.
func (k *Keeper) founding() (name string) {
	_ = k.Copy.Look(func(s *ledger.State) { // One that is not open has no name.
		if s.Level() >= level.Two {
			name = s.Founding()
		}
	})
	return name
}

// reached reports whether the member's ledger is at a level.
func (k *Keeper) reached(wanted level.Level) (is bool) {
	_ = k.Copy.Look(func(s *ledger.State) { is = s.Level() >= wanted }) // One that is not open is at none.
	return is
}

// current returns the ledger as of now, if the folder is its own.
func (k *Keeper) current(ctx context.Context, folder *opened) (ledger.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	current, err := k.Copy.Current(ctx, k.Ledger)
	var founding string
	if err = cmp.Or(err, current.Look(func(s *ledger.State) { founding = s.Founding() })); err == nil && founding != folder.founding {
		err = errNotOpen
	}
	return current, err
}

// Serve adds the keeper's methods to the member's probe port.
func (k *Keeper) Serve(mux *http.ServeMux) {
	client.AskAppend.Serve(mux, inFolder(k, func(ctx context.Context, f *opened, a client.Appending) (client.Done, error) {
		return client.Done{}, f.Append(ctx, a.ID, a.Chunk)
	}))
	client.AskChunks.Serve(mux, inFolder(k, func(ctx context.Context, f *opened, id sounds.ID) (client.Recorded, error) {
		partial := k.partial()
		chunks, err := f.Chunks(ctx, id)
		return client.Recorded{Chunks: chunks, Partial: partial}, err
	}))
	client.AskOthers.Serve(mux, inFolder(k, func(ctx context.Context, f *opened, has client.Having) (client.Recorded, error) {
		partial := k.partial()
		chunks, err := f.Chunks(ctx, has.ID)
		others := client.Recorded{Chunks: has.Add(chunks), Partial: partial}
		if k.reached(level.Four) {
			others.Omitted = client.Recorded{Chunks: chunks}.Size() - others.Size()
		}
		return others, err
	}))
	client.AskMake.Serve(mux, inFolder(k, makeFile))
	client.AskPut.ServeUpTo(mux, sounds.MaxSamples+1<<10, inFolder(k, func(ctx context.Context, f *opened, p client.Putting) (client.Done, error) {
		return client.Done{}, f.Put(ctx, p.File, p.Audio)
	}))
	client.AskGet.Serve(mux, inFolder(k, k.get))
	client.AskStanding.Serve(mux, func(_ context.Context, asked client.Inquiry) (client.Standing, error) {
		checked, passed := k.checks.passedFor(asked.Removal)
		whole := passed && k.standing.wholeSince(k.open.Load(), checked) && *k.gathered.Load() == occasion{k.membership(), checked}
		problem := k.health.problem()
		unfit := problem != nil && !errors.Is(problem, errHung) && !errors.Is(problem, errNotOpen) && k.reached(level.Three)
		return client.Standing{Takes: problem == nil, Whole: whole, Unfit: unfit}, nil
	})
}

func inFolder[R, A any](k *Keeper, answer func(context.Context, *opened, R) (A, error)) func(context.Context, R) (A, error) {
	return func(ctx context.Context, request R) (none A, _ error) {
		for began := time.Now(); k.open.Load() == nil && errors.Is(k.health.problem(), errNotOpen) && time.Since(began) < 2*stallTime; {
			time.Sleep(roundEvery / 10) // The member has just started.
		}
		folder := k.open.Load()
		if folder == nil {
			return none, errNotOpen
		}
		return answer(ctx, folder, request)
	}
}

func makeFile(ctx context.Context, folder *opened, m client.Making) (client.Made, error) {
	assembly := m.Assembly()
	chunks, err := folder.Chunks(ctx, m.File.ID)
	if err != nil || !slices.Contains(assembly.Parts(), m.File.ID) {
		return client.Made{}, nil //nolint:nilerr // It is then sent the file.
	}
	audio := assembly.Join(m.File.ID, chunks)
	if !m.File.Is(audio) {
		return client.Made{}, nil
	}
	return client.Made{Stored: true}, folder.Put(ctx, m.File, audio)
}

func (k *Keeper) get(ctx context.Context, folder *opened, asked client.Getting) (client.Got, error) {
	audio, err := folder.Get(ctx, asked.File)
	if !errors.Is(err, sounds.ErrMissing) {
		return client.Got{Audio: audio}, err
	}
	page, err := k.Copy.Find(ctx, notes.Named(sounds.FilePrefix+asked.File.Name()))
	got := client.Got{Moved: len(page.Notes) > 0 && sounds.Entry(page.Notes[0].Value).InBucket()}
	if got.Moved && !asked.Near {
		got.Audio, err = k.getMoved(ctx, folder, asked.File)
	}
	return got, err
}

// HeldBy returns an error unless a majority of these members have just checked that they hold every file,
// and what calls in progress have stored.
func (k *Keeper) HeldBy(ctx context.Context, members []cluster.Member) error {
	if named, err := k.anyNamed(ctx); !named {
		return err
	}
	inquiry := client.Inquiry{Removal: fmt.Sprint(k.Client.Members(), members)}
	if !k.Client.Agree(members, inquiry, func(s client.Standing) bool { return s.Whole }) {
		return errors.New("waiting for a majority of the remaining members to hold every sound file, and to check them")
	}
	return nil
}
