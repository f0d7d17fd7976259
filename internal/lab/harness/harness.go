// Package harness runs a scenario on one machine: it starts the nodes and the endpoints, injects the faults,
// and gives the judge what it saw.
package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/observer"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/site"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
)

// Options describe a run.
type Options struct {
	Scenario *scenario.Scenario
	Dir      string // An empty folder for the cluster, the logs and observed.json.
	Binary   string // The stayline that the nodes run.
	Self     string // The stayline that the endpoints run.
	// Loopback, a /15 in 127.0.0.0/8, puts the nodes and endpoints there, where no network fault can be run.
	// If it is unset, the process must have been started through network.Isolate.
	Loopback netip.Prefix
	// AudioSample, if below 1, is the share of calls with audio among those that have no end on the first server.
	AudioSample float64
	// NodeCores, if not 0, is how many of the process's cores the nodes get. The rest of the lab gets the others.
	NodeCores int
	// AtOnce begins the warm-up without waiting until the servers are steady.
	AtOnce  bool
	Watcher Watcher
}

// Watcher is told how a run goes. Its methods are called from several goroutines.
type Watcher interface {
	// Ready says that the cluster is provisioned.
	Ready(cluster *localcluster.Cluster)
	// Fault says that a fault has begun, or ended.
	Fault(plan scenario.Fault, fault judge.Fault, ended bool)
	// Second gives the endpoints' progress, summed over the shares. at is counted like at_s.
	Second(at time.Duration, progress trace.Progress)
}

type harness struct {
	Options
	cores       cores
	population  *scenario.Population
	network     *network.Network // Nil on loopback.
	cluster     *localcluster.Cluster
	client      *api.Client
	layout      *site.Layout
	nodes       []*node
	observer    *observer.Observer
	shares      *shares
	runStart    time.Time
	background  sync.WaitGroup
	disksCopied chan struct{}

	// mu orders every change to the nodes and the network, and guards what follows.
	mu       sync.Mutex
	observed judge.Observed
	faults   map[string]*fault
	cuts     []*network.Cut
	source   *node // Whom the lab asks about the cluster.
}

// Run returns the judge's report. An error means that there was no run to judge.
func Run(ctx context.Context, options Options) (*judge.Report, error) {
	began, s := time.Now(), options.Scenario
	cores, err := divideCores(options.NodeCores)
	if err != nil {
		return nil, err
	}
	h := &harness{Options: options, cores: cores, population: scenario.Populate(s), faults: map[string]*fault{}, disksCopied: make(chan struct{})}
	if !h.Loopback.IsValid() {
		err := h.buildNetwork(ctx)
		if err == nil {
			defer h.network.Close()
			err = h.network.Shield(audio.FirstRingPort, audio.LastRingPort)
		}
		if err == nil && s.Addresses == scenario.BGP {
			var stop func()
			if stop, err = h.startRouter(); err == nil {
				defer stop()
			}
		}
		if err != nil {
			return judge.Blank(s, fmt.Sprintf("the lab's network cannot be built on this machine: %v", err)), nil
		}
	}
	defer h.stopNodes()
	if err := h.startCluster(ctx); err != nil {
		return nil, err
	}
	h.Watcher.Ready(h.cluster)
	if err := h.play(ctx); err != nil {
		return nil, err
	}
	h.stopNodes()
	h.noteLengthenedLeases()
	h.noteLoans()
	if err := localcluster.Panics(h.cluster.Dir); err != nil {
		h.observed.Problems = append(h.observed.Problems, err.Error())
	}
	observed, err := json.Marshal(h.observed)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(h.Dir, "observed.json"), observed, 0o644); err != nil {
		return nil, err
	}
	events, err := judge.LoadLogs(h.shares.logs)
	if err != nil {
		return nil, err
	}
	report := judge.Judge(s, &h.observed, events)
	report.Wall = time.Since(began).Round(time.Second).Seconds()
	return report, nil
}

// play runs the endpoints and the faults.
func (h *harness) play(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.source = h.chooseSource(nil)
	if h.observer, err = observer.Start(ctx, h.ask()); err != nil {
		return err
	}
	h.observer.PauseRecordings(ctx, h.client, h.Scenario)
	var rings []*os.File
	if h.layout.InheritsRing = h.network != nil; h.layout.InheritsRing {
		if rings, err = h.layout.RingSockets(h.Scenario, h.population); err != nil {
			return err
		}
		for _, ring := range rings {
			defer ring.Close()
		}
	}
	start := time.Now().Add(shareStartup(h.Scenario))
	h.runStart = start.Add(h.Scenario.Warmup.Duration())
	h.observed.Start, h.observed.Shares = trace.At(start), len(h.layout.Shares)
	if h.shares, err = h.startShares(ctx, start, rings); err != nil {
		return err
	}
	playing, over := context.WithCancel(ctx)
	h.background.Go(func() { h.showProgress(playing) })
	h.background.Go(func() { h.watchMachine(playing) })
	h.background.Go(func() { h.copyDisks(playing) })
	h.scheduleFaults(ctx, playing)
	err = h.shares.group.Wait()
	over()
	h.background.Wait()
	if err != nil || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	h.restoreMajority(ctx)
	final := judge.Observed{Start: h.observed.Start}
	h.observer.Finish(ctx, h.client, h.Scenario, &final)
	h.record(func(o *judge.Observed) {
		o.History, o.Records, o.LiveCalls, o.Takeovers = final.History, final.Records, final.LiveCalls, final.Takeovers
		o.Recordings, o.Pauses = final.Recordings, final.Pauses
		o.DoubleBindings, o.Messages, o.Problems = final.DoubleBindings, final.Messages, append(o.Problems, final.Problems...)
	})
	return ctx.Err()
}

func (h *harness) record(change func(*judge.Observed)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.observed)
}

func (h *harness) notRun(format string, args ...any) {
	h.record(func(o *judge.Observed) { o.NotRun = append(o.NotRun, fmt.Sprintf(format, args...)) })
}

func (h *harness) showProgress(ctx context.Context) {
	// Half a second after the shares have logged theirs.
	for at := -h.Scenario.Warmup.Duration().Truncate(time.Second); sleepUntil(ctx, h.runStart.Add(at+time.Second/2)); at += time.Second {
		h.Watcher.Second(at, h.shares.progress())
	}
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
		return true
	case <-ctx.Done():
		return false
	}
}

func now() trace.Time { return trace.At(time.Now()) }
