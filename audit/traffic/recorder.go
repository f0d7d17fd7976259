// Package traffic uses a cluster as a provider's phones, carriers and operators would, and records what happens.
package traffic

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

// SIPPort is the port of every service address.
const SIPPort = 5060

// DefaultLease is that of a node whose file names none.
const DefaultLease = 30 * time.Millisecond

// Options describe the cluster and the load.
type Options struct {
	Client    Client
	Servers   []netip.AddrPort
	Locals    []netip.Addr     // this machine's addresses, dealt out to the parties
	Servers6  []netip.AddrPort // the same two for IPv6
	Locals6   []netip.Addr
	RoundTrip time.Duration // between the sites; 0 without any
	Services  bool          // the cluster answers and records calls too, and some phones use WSS or IPv6
	Fixed     bool
	NAT       bool          // most phones are behind NAT; if Fixed, a fifth are, and have two flows
	TCP       bool          // a fifth of the phones use TCP
	TLS       *tls.Config   // unless nil, a fifth use TLS
	Lease     time.Duration // 0 for the default
	SurgeFrom []netip.Addr  // the addresses of a tenant that surges; none for no such tenant
	SurgeRate float64
	Seed      uint64
	Phones    int
	Rate      float64       // new calls a second
	Talk      time.Duration // the longest stretch of talking in one call
}

// Recorder is the parties of one run.
type Recorder struct {
	Options
	life     context.Context
	stop     context.CancelFunc
	tenants  []*tenant
	carriers []*agent.Agent
	surger   surger
	office   office
	lastCall atomic.Int64

	background sync.WaitGroup // ends with life
	scripts    sync.WaitGroup

	mu     sync.Mutex
	agents []*agent.Agent
	moment time.Time // of the next fault
	err    error     // of the recorder itself
}

// Start provisions the cluster and registers the phones.
func Start(ctx context.Context, options Options) (*Recorder, error) {
	r := &Recorder{Options: options}
	r.life, r.stop = context.WithCancel(ctx)
	if err := r.provision(ctx); err != nil {
		r.stop()
		return nil, err
	}
	r.background.Go(r.watchStalls)
	for _, t := range r.tenants {
		for _, phone := range t.phones {
			r.background.Go(func() { phone.StayRegistered(r.life, registerSeconds) })
			agent.Sleep(ctx, 5*time.Millisecond)
		}
	}
	if r.surger.busy != nil {
		r.background.Go(func() { r.surger.busy.StayRegistered(r.life, registerSeconds) })
	}
	agent.Sleep(ctx, time.Second)
	if !r.Fixed { // at a fixed address that is lost, a lamp stands still
		r.watchLamps()
	}
	return r, nil
}

// watchLamps has a quarter of the phones each watch the next, which is at another address.
func (r *Recorder) watchLamps() {
	var subscribing sync.WaitGroup
	defer subscribing.Wait()
	for _, t := range r.tenants {
		for n := 0; n+1 < len(t.phones); n += 4 {
			subscribing.Go(func() {
				status := t.phones[n].Watch(t.uri(t.phones[n+1].User))
				r.Client.Log.Add(history.History{Lamps: []history.Lamp{{From: history.Now(), Watcher: t.phones[n].Name, Phone: t.phones[n+1].Name, Status: status}}})
			})
		}
	}
}

// Announce tells the parties when the next fault comes, so that many of them act just then.
func (r *Recorder) Announce(moment time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moment = moment
}

func (r *Recorder) untilFault() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.moment)
}

// Run starts calls until load ends. It then lets them finish, probes the quiet cluster, and stops the parties.
func (r *Recorder) Run(load context.Context) error {
	var watchers sync.WaitGroup
	watching, stopWatching := context.WithCancel(r.life)
	listings := map[string]time.Duration{"status": time.Second, "calls": 2 * time.Second, "records": 20 * time.Second}
	if r.Services {
		listings["queues"], listings[history.Messages], listings[history.Recordings] = 3*time.Second, 20*time.Second, 20*time.Second
	}
	for command, every := range listings {
		watchers.Go(func() {
			for agent.Sleep(watching, every) {
				r.Client.Run(r.life, history.Command{Args: []string{command, "--json"}})
			}
		})
	}
	random := rand.New(rand.NewPCG(r.Seed, 1))
	for agent.Sleep(load, time.Duration(random.ExpFloat64()/r.Rate*1e9)) {
		p := r.newPlay(load, random.Uint64())
		r.scripts.Go(p.anyScript)
	}
	r.scripts.Wait()
	r.settle()
	r.sweep(random)
	r.settle()
	agent.Sleep(r.life, 2*time.Second) // for the status to show a server that was replaced just now
	stopWatching()
	watchers.Wait()
	r.readBack()
	r.stop()
	r.background.Wait()
	for _, a := range r.agents {
		a.Close()
	}
	r.Client.Log.Add(history.History{Finished: history.Now()})
	return r.err
}

// settle waits until the cluster has cleared every leg and lists no call, for as long as it may take to notice a vanished end.
func (r *Recorder) settle() {
	for deadline := time.Now().Add(clearing); time.Now().Before(deadline); agent.Sleep(r.life, time.Second) {
		live := r.Client.Run(r.life, history.Command{Args: []string{"calls", "--json"}})
		idle := !slices.ContainsFunc(r.agents, func(a *agent.Agent) bool { return !a.Idle() })
		if idle && live.Error == "" && len(live.Output) == 0 || r.life.Err() != nil {
			return
		}
	}
}

// sweep rings every phone, and fills the limited tenant, which shows a place that a takeover has leaked.
func (r *Recorder) sweep(random *rand.Rand) {
	for _, t := range r.tenants {
		for _, phone := range t.phones {
			p := r.newPlay(r.life, random.Uint64())
			r.scripts.Go(func() { p.reach(t, phone) })
			agent.Sleep(r.life, 10*time.Millisecond)
		}
	}
	r.scripts.Wait()
	r.newPlay(r.life, random.Uint64()).fillLimit()
}

// readBack asks each node for all that it should have kept.
func (r *Recorder) readBack() {
	vias := r.Client.Configs
	if len(vias) == 0 {
		vias = []string{""}
	}
	listings := []string{"records", "calls", "list phones"}
	if r.Services {
		listings = append(listings, "queues", history.Messages, history.Recordings)
		defer r.readSounds()
	}
	for _, via := range vias {
		for _, listing := range listings {
			r.Client.Run(r.life, history.Command{Args: strings.Fields(listing + " --json"), Via: via, Final: true})
		}
	}
}

// watchStalls logs the spans in which this process did not run, which are no silence of the cluster's.
func (r *Recorder) watchStalls() {
	for last := history.Now(); agent.Sleep(r.life, 5*time.Millisecond); {
		now := history.Now()
		if now-last > 0.025 {
			r.Client.Log.Add(history.History{Stalls: []history.Span{{From: last + 0.005, To: now}}})
		}
		last = now
	}
}

// failed notes an error of the recorder's own, which voids the run.
func (r *Recorder) failed(err error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	return err != nil
}
