package registrar

import (
	"container/list"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/queue"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/push"
	"stayline/internal/store"
)

var (
	outcomes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_registers_total",
		Help: "Authenticated REGISTER requests, by how they were served: memory, store, refused or dropped.",
	}, []string{"outcome"})
	fromMemory = outcomes.WithLabelValues("memory")
	fromStore  = outcomes.WithLabelValues("store")
	refused    = outcomes.WithLabelValues("refused")
	dropped    = outcomes.WithLabelValues("dropped")
)

// Flows keeps the ways to the phones usable. The transport implements it.
type Flows interface {
	Connected(flow sip.Flow) bool
	Sequence(flow sip.Flow) sip.Sequence
	Reset(flow sip.Flow, at sip.Sequence)
	Registered(flow sip.Flow)
	Forget(flow sip.Flow)
	Awaited(flow sip.Flow) bool
	KeepAlive(flow sip.Flow, contact string) (again time.Duration)
	Silent(flow sip.Flow) bool
}

// Config is what a Registrar needs.
type Config struct {
	Loop      loop.Loop
	Ledger    *ledger.Session
	Store     store.Session // For the list of retired addresses.
	Directory func() directory.Directory
	Guard     *auth.Guard
	Send      func(sip.Packet)
	Flows     Flows // Nil where there are no sockets.
	// Seated, if set, gets each binding whose device is the last to have had its UDP flow.
	Seated func(Binding)
	// Vacated, if set, gets each UDP flow that is found to lead to another device than its bindings'.
	Vacated func(sip.Flow)
	// Push wakes a mobile, and does not block.
	Push func(notice push.Notice, done func(error))
	Rand *rand.Rand
	Log  *slog.Logger
}

// Registrar serves REGISTER on the addresses that one incarnation holds. Its methods are called on its loop.
type Registrar struct {
	cfg       Config
	addresses []*holding
	phones    map[string]*phone // By path. A phone is here while it has an entry or a job.
	byCallID  map[string]*entry // The entry that was last granted under each Call-ID.
	seats     map[sip.Flow]*seat

	entries    []*entry // The sweep has come down to cursor, by stride at each tick.
	cursor     int
	stride     int
	ticking    bool
	dir        directory.Directory // As the sweep last saw it. dirVersion counts its changes.
	dirVersion int
	polling    bool
	polled     time.Time // When the last successful poll for notices was sent.
	unanswered time.Time // When the next poll was due, sent or not: a paused server sends none. Zero without entries.

	ready   list.List // Phones whose first job waits for its turn at the store.
	running int
	jobs    int
	waiting map[transaction]bool // The requests among the jobs.

	answered *queue.Queue[func()] // At most one for each transaction in flight.
}

// holding is one spell of holding an address.
type holding struct {
	cluster.Address
	unreached  bool // No phone can reach it here, so its bindings are only read to be removed in time.
	released   bool
	superseded bool // The ledger has refused a write under it, and the log has said so.
}

func (h *holding) epoch() ledger.Hold { return ledger.Hold{Address: h.IP, Since: h.Since()} }

// phone is one extension. Its jobs run one at a time, so that its entries follow the store in order.
type phone struct {
	path    string
	entries []*entry
	jobs    []*job
	place   *list.Element // In Registrar.ready, or nil.
	// stored and serial are what the last job found or left in the ledger.
	stored []Binding
	serial ident.Serial
}

// entry is what the holder knows of a binding beyond what is stored.
type entry struct {
	Binding
	reminder reminder
	phone    *phone
	seat     *seat // Nil unless it is on UDP.
	index    int   // In Registrar.entries.
	expires  time.Time
	upkeep   time.Time // When its flow next needs attention.
	// callID and granted are of the last REGISTER that this server granted; seen also counts its challenges.
	callID        string
	granted, seen uint32
	// sure says that the store had the binding when this server last granted it, and nothing since casts doubt.
	sure bool
	// unchecked is the time of the last refresh that was answered from memory.
	unchecked time.Time
	// missing is since when the directory, as of dirVersion, has lacked the extension or its credential.
	missing    time.Time
	dirVersion int
}

// New returns a registrar that holds no address yet.
func New(cfg Config) *Registrar {
	return &Registrar{
		cfg: cfg, phones: map[string]*phone{}, byCallID: map[string]*entry{}, seats: map[sip.Flow]*seat{}, waiting: map[transaction]bool{},
		answered: queue.New[func()](),
	}
}

// Hold starts to serve an address at once, and reads its bindings in the background. For an address that is
// held already it only notes the revision, under which every write is made.
func (r *Registrar) Hold(address cluster.Address, reachable bool) {
	if held := r.holding(address.IP); held != nil && held.Epoch == address.Epoch {
		held.Address = address
		return
	}
	r.Release(address.IP)
	held := &holding{Address: address, unreached: !reachable}
	r.addresses = append(r.addresses, held)
	// The list waits until the ledger refuses the last holder, so that it misses none of that one's bindings.
	ledger.Submit(r.cfg.Ledger, ledger.Urgent, new(held.epoch()), onLoop(r, func(ledger.Done, error) {
		wait := inheritDelay
		if held.unreached {
			wait = unreachedDelay
		}
		r.cfg.Loop.After(wait, func() { r.readBindings(held, "", r.adopt) })
	}))
	if !r.ticking {
		r.ticking = true
		r.cfg.Loop.After(sweepTick, r.sweep)
		r.cfg.Loop.After(retiredCheck, r.checkRetired)
	}
}

// Release forgets an address. Its bindings stay in the store for the next holder.
func (r *Registrar) Release(ip netip.Addr) {
	held := r.holding(ip)
	if held == nil {
		return
	}
	held.released = true
	r.addresses = slices.DeleteFunc(r.addresses, func(h *holding) bool { return h == held })
	for _, e := range slices.Backward(r.entries) {
		if e.address() == ip {
			r.drop(e)
		}
	}
}

func (r *Registrar) holding(ip netip.Addr) *holding {
	for _, held := range r.addresses {
		if held.IP == ip {
			return held
		}
	}
	return nil
}

func (r *Registrar) phone(path string) *phone {
	p := r.phones[path]
	if p == nil {
		p = &phone{path: path}
		r.phones[path] = p
	}
	return p
}

// find returns the entry of a binding, if there is one at the same address. p may be nil.
func (p *phone) find(binding *Binding) *entry {
	if p != nil {
		for _, e := range p.entries {
			if e.samePlace(binding) {
				return e
			}
		}
	}
	return nil
}

// add honours a binding for a full interval, since any earlier holder may just have granted one.
func (r *Registrar) add(p *phone, binding Binding) *entry {
	now := r.cfg.Loop.Now()
	e := &entry{
		Binding: binding, phone: p, index: len(r.entries), callID: binding.CallID, granted: binding.CSeq,
		expires: now.Add(binding.Interval + grace), upkeep: now.Add(time.Duration(r.cfg.Rand.Int64N(int64(upkeepSpread)))),
	}
	p.entries, r.entries = append(p.entries, e), append(r.entries, e)
	r.sit(e, e.StoredAt)
	return e
}

func (r *Registrar) drop(e *entry) {
	last := len(r.entries) - 1
	r.entries[e.index], r.entries[last].index = r.entries[last], e.index
	r.entries = slices.Delete(r.entries, last, last+1)
	e.phone.entries = slices.DeleteFunc(e.phone.entries, func(other *entry) bool { return other == e })
	r.unindex(e)
	r.rise(e)
	r.forgetFlow(e.Flow)
	r.tidy(e.phone)
}

func (r *Registrar) unindex(e *entry) {
	if r.byCallID[e.callID] == e {
		delete(r.byCallID, e.callID)
	}
}

func (r *Registrar) forgetFlow(flow sip.Flow) {
	if flow.Transport.Reliable() && r.cfg.Flows != nil {
		r.cfg.Flows.Forget(flow)
	}
}

func (r *Registrar) tidy(p *phone) {
	if len(p.entries) == 0 && len(p.jobs) == 0 {
		delete(r.phones, p.path)
	}
}

// follow brings a phone's entries in line with what the store holds.
func (r *Registrar) follow(p *phone, stored []Binding) {
	for _, e := range slices.Clone(p.entries) {
		if !slices.ContainsFunc(stored, func(b Binding) bool { return e.samePlace(&b) }) {
			r.drop(e)
		}
	}
	for _, binding := range stored {
		switch e := p.find(&binding); {
		case e != nil:
			if e.Flow != binding.Flow {
				r.forgetFlow(e.Flow)
			}
			if e.Credential != binding.Credential {
				e.dirVersion, e.missing = 0, time.Time{}
			}
			changed := e.Binding != binding
			if e.Binding = binding; changed {
				r.sit(e, e.StoredAt)
			}
		case r.holding(binding.address()) != nil:
			r.add(p, binding)
		}
	}
}

// onLoop passes the ledger's answer to the loop.
func onLoop[A any](r *Registrar, done func(A, error)) func(A, error) {
	return func(answer A, err error) {
		r.answered.Add(func() { done(answer, err) }, queue.NoLimit)
		r.cfg.Loop.Post(r.collect)
	}
}

// collect takes the store's answers. Handle calls it too: in a stampede the loop's queue is thousands of
// requests long, and if each round of writes waited behind it, retransmissions would keep it so.
func (r *Registrar) collect() {
	for _, f := range r.answered.Take(nil) {
		f()
	}
}
