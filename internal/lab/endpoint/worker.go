// Package endpoint runs one share of a scenario's simulated phones and carriers against a cluster.
//
// Tenants are dealt out to the shares whole, so both ends of every call are in one process and silence is measured
// on one clock.
package endpoint

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/traffic"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// Config describes one share. All shares of a run have the same one, but for Share, RingSocket, Log and Orders.
type Config struct {
	Scenario      *scenario.Scenario
	Population    *scenario.Population
	Share, Shares int
	// Servers are the service addresses that each server has at the start.
	Servers       [][]netip.Addr
	Port, TLSPort uint16 // 5060 and 5061 if zero.
	// Nets has an IPv4 network for each share. All of a share's own network must be local to its machine, and all
	// shares must reach each other's. Addresses hidden behind NAT come from there too. A network may be
	// a single address.
	Nets []netip.Prefix
	// Interface, if set, is a link on which all the cluster's addresses are neighbours. Audio is then sent as whole
	// frames, which costs less and needs CAP_NET_RAW.
	Interface string
	// RingSocket, if set, is the share's from RingSockets.
	RingSocket *os.File
	// Start is when the warm-up begins.
	Start time.Time
	// Roots and ServerName verify the servers' certificates. Without a name, the service address is checked.
	Roots      *x509.CertPool
	ServerName string
	// If either is set, audio is limited to the calls with a party that first connects to one of these servers,
	// and to the share AudioSample of the rest.
	AudioOn     []int
	AudioSample float64

	Log    io.Writer
	Orders <-chan Order
}

// Order asks a share to call up to Max of its idle phones that use one of the service addresses in Probe.
type Order struct {
	Probe []netip.Addr `json:"probe"`
	Max   int          `json:"max"`
	Tag   string       `json:"tag"`
}

// RingSockets opens a socket for each share's audio, which costs less than if shares on one machine open their own.
// The caller keeps them all open until the run ends.
func RingSockets(config Config) ([]*os.File, error) {
	var rings []udp.RingConfig
	for config.Share = range config.Shares {
		rings = append(rings, newLayout(&config).audio().Ring())
	}
	return udp.RingSockets(rings...)
}

// Run plays the share from Start until its calls are cleared after the run, or the time for settling is up.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.check(); err != nil {
		return err
	}
	s := config.Scenario
	log := trace.NewWriter(config.Log, config.Share)
	defer func() { err = errors.Join(err, log.Close()) }()

	home := newLayout(&config)
	sound := home.audio()
	sound.Log, sound.RingSocket = log.Log, config.RingSocket
	engine, err := audio.Start(sound)
	if err != nil {
		return err
	}
	defer engine.Close()
	events := loop.New()
	network, err := link.NewNetwork(events, s.Network.EndpointLoss, sound.IPv6)
	if err != nil {
		return err
	}
	defer network.Close()

	world := &ua.World{
		Loop: events, Random: rand.New(rand.NewPCG(s.Seed, 2<<32+uint64(config.Share))), Audio: engine, Log: log.Log,
		Share: config.Share, Seed: s.Seed, Provisioned: home.provisioned(),
	}
	phones, err := home.phones(world, network)
	if err != nil {
		return err
	}
	carriers, err := home.carriers(world, network)
	if err != nil {
		return err
	}
	if err := network.Start(); err != nil {
		return err
	}

	running, stop := context.WithCancel(ctx)
	defer stop()
	w := &worker{config: &config, world: world, network: network, stop: stop, traffic: traffic.Start(traffic.Config{
		World: world, Scenario: s, Population: config.Population, Start: config.Start, Tenants: home.tenants,
		Phones: phones, Carriers: carriers, AudioOn: config.AudioOn, AudioSample: config.AudioSample,
	})}
	w.watch(time.Now())
	events.Run(running)
	return ctx.Err()
}

const (
	watchEvery  = 20 * time.Millisecond
	reportEvery = time.Second
)

// worker watches over a running share.
type worker struct {
	busyAt   time.Time // When it last had a call, or had yet to settle.
	config   *Config
	world    *ua.World
	network  *link.Network
	traffic  *traffic.Traffic
	stop     func()
	late     time.Duration
	reported time.Time
}

// watch takes orders, reports progress and ends the run. How late it runs is how late the loop is.
func (w *worker) watch(due time.Time) {
	now := time.Now()
	w.late = max(w.late, now.Sub(due))
	select {
	case order, open := <-w.config.Orders:
		if open {
			w.traffic.Probe(order.Probe, order.Max, order.Tag)
		}
	default:
	}
	if w.over(now) {
		w.traffic.Abandon()
		w.report(true)
		w.stop()
		return
	}
	if now.Sub(w.reported) >= reportEvery {
		w.reported = now
		w.report(false)
	}
	next := time.Now().Add(watchEvery)
	w.world.Loop.After(watchEvery, func() { w.watch(next) })
}

// linger lets the last call's answers leave, each a round trip late. The cluster bills a silent end by them.
const linger = 2 * time.Second

// over ends a lone share once it has settled. One of several stays, since its edges carry the others' calls.
func (w *worker) over(now time.Time) bool {
	alone := w.config.Shares == 1 || w.config.Share >= len(w.config.Population.Trunks)
	if !w.traffic.Settled() {
		w.busyAt = now
	}
	return alone && now.Sub(w.busyAt) > linger || now.After(w.config.Start.Add(w.config.Scenario.Length()))
}

func (w *worker) report(final bool) {
	progress := w.traffic.Progress()
	progress.Drops, progress.SignalLate, progress.Final = w.network.Drops(), max(w.late, w.network.Late()), final
	w.world.Audio.Report(&progress)
	w.late = 0
	w.world.Log(trace.Event{Progress: &progress})
}
