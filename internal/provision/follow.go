package provision

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"stayline/internal/base/keys"
	"stayline/internal/provision/directory"
	"stayline/internal/provision/directory/table"
	"stayline/internal/store"
)

var versionGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "stayline_provisioning_version", Help: "The version of the provisioning that this node uses.",
})

const (
	// chunksPerRequest keeps a request small enough not to delay the store's other work.
	chunksPerRequest = 8
	// requestsAtOnce hides most of the round trips between sites, and puts no more than 3 MB ahead of a fence.
	requestsAtOnce = 4
)

// overlap makes a request for each batch, a few at a time, until one fails.
func overlap(ctx context.Context, batches iter.Seq[[]chunkID], request func(context.Context, []chunkID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for batch := range batches {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return request(ctx, batch)
		})
	}
	return group.Wait()
}

// Config is what New needs.
type Config struct {
	Store  store.Client
	Secret keys.Secret
	// Changed, if set, is called with each version that the node loads, once Current returns it. It must not block.
	Changed func(directory.Directory)
	Log     *slog.Logger
}

// Provisioning is a node's copy of the directory, and the way to change it.
type Provisioning struct {
	config  Config
	sealer  sealer
	writing chan struct{} // Held by the node's one change in progress.

	mu      sync.Mutex // Orders the writers of current.
	current atomic.Pointer[loaded]
}

type loaded struct {
	manifest
	snapshot *directory.Snapshot
	replaced chan struct{}
}

// New returns a copy that is empty until Follow has loaded it.
func New(config Config) *Provisioning {
	p := &Provisioning{config: config, sealer: newSealer(config.Secret), writing: make(chan struct{}, 1)}
	p.current.Store(&loaded{snapshot: directory.Open(nil), replaced: make(chan struct{})})
	return p
}

// Follow returns once it has loaded the provisioning, and keeps it current until ctx ends.
func (p *Provisioning) Follow(ctx context.Context) error {
	if _, err := p.refresh(ctx); err != nil {
		return err
	}
	changed := make(chan struct{}, 1)
	notify := func() {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	go p.config.Store.Mirror(ctx, manifestKey, func(store.Revision, []store.Entry) { notify() })
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			if _, err := p.refresh(ctx); err != nil && ctx.Err() == nil {
				p.config.Log.Error("cannot load the provisioning; keeping the last version", "error", err)
				time.AfterFunc(time.Second, notify)
			}
		}
	}()
	return nil
}

// Current returns the newest version that the node has loaded.
func (p *Provisioning) Current() *directory.Snapshot { return p.current.Load().snapshot }

// Version returns the version of Current.
func (p *Provisioning) Version() Version { return p.current.Load().Version }

// Await returns once the node has loaded a version, or a later one.
func (p *Provisioning) Await(ctx context.Context, version Version) error {
	for {
		current := p.current.Load()
		if current.Version >= version {
			return nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Latest returns a version that has every change confirmed before the call.
func (p *Provisioning) Latest(ctx context.Context) (*directory.Snapshot, error) {
	current, err := p.refresh(ctx)
	if err != nil {
		return nil, err
	}
	return current.snapshot, nil
}

var errChunkGone = errors.New("the store lacks a chunk of the provisioning")

func (p *Provisioning) refresh(ctx context.Context) (*loaded, error) {
	fetched := map[chunkID]*table.Chunk{}
	var incomplete Version
	for {
		result, err := p.config.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: manifestKey}}})
		if err != nil {
			return nil, err
		}
		m, err := decodeManifest(result.Pages[0].Entries)
		if err != nil {
			return nil, err
		}
		current := p.current.Load()
		if current.Version >= m.Version {
			return current, nil
		}
		for i, id := range current.Chunks {
			fetched[id] = current.snapshot.Table()[i]
		}
		chunks, err := p.fetch(ctx, m, fetched)
		if errors.Is(err, errChunkGone) && m.Version != incomplete {
			incomplete = m.Version // A newer version has replaced it meanwhile.
			continue
		}
		if err != nil {
			return nil, err
		}
		return p.install(m, directory.Open(chunks)), nil
	}
}

// fetch reads from the nearest member that has the manifest, since a chunk never changes.
func (p *Provisioning) fetch(ctx context.Context, m manifest, fetched map[chunkID]*table.Chunk) (table.Table, error) {
	missing := slices.DeleteFunc(slices.Clone(m.Chunks), func(id chunkID) bool { return fetched[id] != nil })
	var mu sync.Mutex
	err := overlap(ctx, slices.Chunk(missing, chunksPerRequest), func(ctx context.Context, batch []chunkID) error {
		txn := store.Txn{AtLeast: m.rev}
		for _, id := range batch {
			txn.Reads = append(txn.Reads, store.Query{Key: id.key()})
		}
		result, err := p.config.Store.Do(ctx, txn)
		if err != nil {
			return err
		}
		for i, page := range result.Pages {
			if len(page.Entries) == 0 {
				return errChunkGone
			}
			chunk, err := p.sealer.open(page.Entries[0])
			if err != nil {
				return err
			}
			mu.Lock()
			fetched[batch[i]] = chunk
			mu.Unlock()
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	chunks := make(table.Table, len(m.Chunks))
	for i, id := range m.Chunks {
		chunks[i] = fetched[id]
	}
	return chunks, nil
}

func (p *Provisioning) install(m manifest, snapshot *directory.Snapshot) *loaded {
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.current.Load()
	if previous.Version >= m.Version {
		return previous
	}
	next := &loaded{m, snapshot, make(chan struct{})}
	p.current.Store(next)
	versionGauge.Set(float64(m.Version))
	if p.config.Changed != nil {
		p.config.Changed(snapshot)
	}
	close(previous.replaced)
	return next
}
