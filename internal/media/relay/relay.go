// Package relay implements media.Relay: anchors, the choice of where each packet goes, and the threads
// that move packets through an engine and the link between servers.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/media"
	"stayline/internal/media/engine"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
	"stayline/internal/media/playback"
	"stayline/internal/media/secure"
	"stayline/internal/media/stream"
	"stayline/internal/media/tape"
)

// Config is what one incarnation's relay needs.
type Config struct {
	Incarnation ident.Incarnation
	Endpoint    ident.Endpoint
	Secret      keys.Secret
	Gate        gate.Gate
	Media       config.Media
	SIP         config.SIP // For its ports, to which no audio may go.
	// Interface carries the service addresses. Without one, the engine uses sockets.
	Interface string
	// Music returns 8 kHz samples without blocking, or nil for the built-in music. It may be nil.
	Music func(name string) []int16
	// Heirs says who would get this server's addresses if it were lost. It may be nil.
	Heirs func(*cluster.View) []cluster.Heir
	// Replacement returns the name, for Music, of what a tenant has in place of a spoken prompt, or "". It may be nil.
	Replacement func(tenant, prompt string) string
	// Files keeps recordings, and Spool what that is slow to take. Each may be nil.
	Files media.Files
	Spool media.Spool
	// OnReport is called from one goroutine, and must not block.
	OnReport func(media.Report)
	// Pulse, if set, is called by the first audio thread at each of its turns, and so at least every idleWait.
	Pulse func()
	Log   *slog.Logger
}

// maxThreads bounds the threads that relay audio, and is the most lanes of an engine.
const maxThreads = 8

// Relay implements media.Relay.
type Relay struct {
	config     Config
	timer      timer
	engine     engine.Engine
	engineName string
	link       *link.Link
	crew       *crew
	library    *playback.Library
	recorder   *tape.Recorder
	mixers     mixers
	musician   *worker
	names      *stream.Names
	prober     prober
	hunger     starvation
	witness    secure.Witness
	samples    secure.Witness // Apart, since the whole cluster's would crowd out the witness's notes.
	handshakes handshakes
	stop       context.CancelFunc
	stopped    chan struct{}

	routes atomic.Pointer[routes]
	// changes counts the events after which a parked packet may find its way.
	changes atomic.Uint64
	// news holds anchors with something to report at once. When it is full, the next sweep finds them.
	news chan *anchor
	// queries holds anchors whose witnesses are to be asked. When it is full, they go without.
	queries chan *anchor
	// reserved wakes the goroutine that opens the ports of reserved anchors.
	reserved chan struct{}

	mu        sync.Mutex
	closed    bool
	view      *cluster.View
	witnesses map[netip.Addr]pair
	tenures   map[netip.Addr]tenure
	lapsed    map[ident.Incarnation]bool     // See Await.
	loans     map[netip.Addr]loan            // See Lend.
	inherited map[netip.AddrPort]ident.Epoch // See passReserve.
	anchors   engine.Table[anchor]
	relaying  atomic.Int64 // How many of them are installed.
	busy      busyPorts    // Neither free nor resting.
	taken     busyPorts    // Not free.
	// speakers holds the streams that each port last had, long after its anchors are gone.
	speakers engine.Table[latch.Speakers]
	// pausingUntil has the trunks that suppress silence. Only the sweep uses it.
	pausingUntil map[string]time.Duration
	// confirming has the trunks whose RTCP has shown audio arriving. Only the sweep uses it.
	confirming map[string]bool
	lineup     lineup
	unopened   []*anchor // Reserved on a held address, with the port still to be opened.
	playing    map[*anchor]struct{}
	cued       chan struct{} // Says that playing may no longer be empty.
}

var _ media.Relay = (*Relay)(nil)

// Start runs a relay until ctx ends or Close is called.
func Start(ctx context.Context, c Config) (*Relay, error) {
	return start(ctx, c, monotonic{time.Now()})
}

func start(ctx context.Context, c Config, timer timer) (*Relay, error) {
	c.Log = cmp.Or(c.Log, slog.Default())
	c.Media.FirstPort, c.Media.LastPort = cmp.Or(c.Media.FirstPort, 10000), cmp.Or(c.Media.LastPort, 32767)
	if c.SIP.Port == 0 {
		return nil, errors.New("the relay must be told the SIP ports, to keep audio from them")
	}
	if anchorsIn(c.Media) < 1 {
		return nil, fmt.Errorf("audio ports %d to %d hold no even port with the next above it", c.Media.FirstPort, c.Media.LastPort)
	}
	if overlaps(c.Media, c.SIP.Port, 1) {
		return nil, fmt.Errorf("audio ports %d to %d include the SIP port", c.Media.FirstPort, c.Media.LastPort)
	}
	r := &Relay{
		config: c, timer: timer, stopped: make(chan struct{}), names: &stream.Names{Holder: c.Incarnation},
		news: make(chan *anchor, 4096), queries: make(chan *anchor, 1<<14), reserved: make(chan struct{}, 1),
		view: &cluster.View{}, busy: busyPorts{}, taken: busyPorts{}, tenures: map[netip.Addr]tenure{}, playing: map[*anchor]struct{}{}, cued: make(chan struct{}, 1),
		inherited: map[netip.AddrPort]ident.Epoch{}, handshakes: newHandshakes(), lineup: lineup{lines: map[netip.Addr]*line{}},
	}
	r.prober.peers = map[ident.Incarnation]*probed{}
	r.publishRoutes()
	var err error
	lanes := min(maxThreads, priority.Cores)
	if r.link, err = link.Open(link.Peer{Incarnation: c.Incarnation, Port: c.Endpoint.For(ident.MediaLink)}, lanes, c.Secret, c.Gate.Mark); err != nil {
		return nil, err
	}
	if r.engine, r.engineName, err = openEngine(c, lanes); err != nil {
		r.link.Close()
		return nil, err
	}
	r.crew, r.musician, r.mixers = newCrew(r), newWorker(r), newMixers()
	ctx, r.stop = context.WithCancel(ctx)
	r.library = playback.NewLibrary(ctx, playback.Sources{Provisioned: c.Music, Replacement: c.Replacement, Files: c.Files}, c.Log)
	r.recorder = tape.NewRecorder(ctx, c.Files, c.Log)
	r.recorder.Spool = c.Spool
	go r.run(ctx)
	return r, nil
}

func (r *Relay) run(ctx context.Context) {
	defer close(r.stopped)
	defer r.recorder.Wait()
	defer r.library.Wait()
	var group sync.WaitGroup
	for _, task := range []func(context.Context){r.crew.run, r.keepHouse, r.openReserved, r.playMusic, r.shakeHands, r.runMixers, r.watchCores} {
		group.Go(func() { task(ctx) })
	}
	group.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	clear(r.tenures)
	r.tendLines()
	for a := range r.anchors.All() {
		r.discard(a)
	}
	r.link.Close()
	r.engine.Close()
}

// Close returns once nothing more can be sent and every port is free.
func (r *Relay) Close() {
	r.stop()
	<-r.stopped
}

// Engine returns the name of the engine in use.
func (r *Relay) Engine() string { return r.engineName }

// now is the relay's monotonic clock.
func (r *Relay) now() time.Duration { return r.timer.now() }
