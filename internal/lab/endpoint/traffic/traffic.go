// Package traffic is the people at one share's phones and carriers: who calls whom and when, and what they do in
// their calls. It runs on the share's loop.
package traffic

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/endpoint/carrier"
	"stayline/internal/lab/endpoint/phone"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// The warm-up's parts, as shares of its length.
const (
	bootedBy  = 0.35
	fillFrom  = 0.4
	filledBy  = 0.9
	fillRetry = 500 * time.Millisecond

	// rest keeps a phone from its next call until stragglers of the last one have passed.
	rest          = time.Second
	longestHangUp = 3 * time.Second // For all calls at the end of the run.
)

// Config describes one share's traffic.
type Config struct {
	World      *ua.World
	Scenario   *scenario.Scenario
	Population *scenario.Population
	Start      time.Time
	Tenants    []int
	Phones     map[int]*phone.Phone // Those of the tenants, by index.
	Carriers   []*carrier.Carrier
	// If either is set, audio is limited to calls with a party on these servers and AudioSample of the rest.
	AudioOn     []int
	AudioSample float64
}

// Traffic is one share's calls.
type Traffic struct {
	Config
	desks   []*desk // In order of index.
	desk    map[int]*desk
	numbers []scenario.Number
	calls   map[trace.CallID]*call
	// outside holds the calls on their way to a carrier, by number and oldest first.
	outside map[string][]*call
	dialled int
	queues  queues
	rooms   map[int]*room
	slots   map[int][]string // Each tenant's free ones, once it has parked a call.

	arrivals                        *rand.Rand // Apart from other choices, so that faults do not change the arrivals.
	weight                          float64    // This share's part of all calls.
	kinds, tenants, inbound, trunks scenario.Picker

	runFrom, runTo time.Time
	settling       bool
	totals         trace.Progress
}

// desk is a phone and its user's state.
type desk struct {
	*phone.Phone
	who      scenario.Phone
	busy     int   // Its legs and reservations.
	expected *call // The call that may ring it.
	restedAt time.Time
}

// Start schedules the whole run.
func Start(config Config) *Traffic {
	s, people := config.Scenario, config.Population
	t := &Traffic{
		Config: config, desk: map[int]*desk{}, calls: map[trace.CallID]*call{}, outside: map[string][]*call{}, slots: map[int][]string{}, rooms: map[int]*room{},
		arrivals: rand.New(rand.NewPCG(s.Seed, 1<<32+uint64(config.World.Share))),
		runFrom:  config.Start.Add(s.Warmup.Duration()), runTo: config.Start.Add((s.Warmup + s.Run).Duration()),
		kinds:  scenario.NewPicker([]float64{s.CallMix.Inbound, s.CallMix.Outbound, s.CallMix.Internal, s.CallMix.RingGroup, s.CallMix.Forwarded, s.CallMix.Menu, s.CallMix.Voicemail, s.CallMix.Conference}),
		trunks: scenario.NewPicker(s.TrunkSkew.Weights(s.Trunks)),
	}
	var tenantWeights, numberWeights []float64
	for _, tenant := range config.Tenants {
		t.weight += people.Tenants[tenant].CallWeight
		tenantWeights = append(tenantWeights, people.Tenants[tenant].CallWeight)
		for _, i := range people.Tenants[tenant].Phones {
			d := &desk{Phone: config.Phones[i], who: people.Phones[i]}
			d.Incoming = func(leg *ua.Leg) { t.ringPhone(d, leg) }
			t.desks, t.desk[i] = append(t.desks, d), d
			t.at(t.inWarmup(0, bootedBy), d.Boot)
		}
	}
	for _, number := range people.Numbers {
		if t.desk[number.Phone] != nil {
			t.numbers, numberWeights = append(t.numbers, number), append(numberWeights, number.Weight)
		}
	}
	t.tenants, t.inbound = scenario.NewPicker(tenantWeights), scenario.NewPicker(numberWeights)
	t.findQueues()
	for _, c := range config.Carriers {
		c.Incoming = t.ringCarrier
	}
	if s.ConcurrentCalls > 0 && t.weight > 0 {
		t.scheduleCalls()
	}
	for _, burst := range s.Bursts {
		t.at(t.runFrom.Add(burst.At.Duration()), func() { t.burst(burst) })
	}
	t.at(t.runTo, t.settle)
	return t
}

func (t *Traffic) at(when time.Time, f func()) { t.after(time.Until(when), f) }

func (t *Traffic) after(d time.Duration, f func()) (cancel func()) { return t.World.Loop.After(d, f) }

// within runs f at a random time in the next d.
func (t *Traffic) within(d time.Duration, f func()) { t.after(t.World.Between(0, d), f) }

func (t *Traffic) chance(share float64) bool { return t.World.Random.Float64() < share }

func (t *Traffic) inWarmup(from, to float64) time.Time {
	return t.Start.Add(time.Duration((from + (to-from)*t.arrivals.Float64()) * float64(t.Scenario.Warmup.Duration())))
}

func (t *Traffic) drawLength() time.Duration {
	l := t.Scenario.CallLength
	return min(l.Median*scenario.Seconds(math.Exp(l.Sigma*t.arrivals.NormFloat64())), l.Max).Duration()
}

// scheduleCalls fills to the steady state and starts the arrivals that keep it, by Little's law.
func (t *Traffic) scheduleCalls() {
	const samples = 100_000
	s := t.Scenario
	lengths := make([]float64, samples)
	for i := range lengths {
		lengths[i] = t.drawLength().Seconds()
	}
	// A call found in progress is drawn in proportion to its length, and is at a uniform point of it.
	inProgress := scenario.NewPicker(lengths)
	concurrent := float64(s.ConcurrentCalls) * t.weight
	for range int(math.Round(concurrent)) {
		remaining := scenario.Seconds(lengths[inProgress.Pick(t.arrivals)] * t.arrivals.Float64()).Duration()
		t.fill(t.inWarmup(fillFrom, filledBy), intent{kind: t.drawKind(), plan: trace.Answer, until: t.runFrom.Add(remaining)})
	}
	mean := inProgress[samples-1] / samples
	lead := min((s.Ring[0]+s.Ring[1])/2, s.Warmup*(1-fillFrom)) // So that the first ones are answered as the run begins.
	t.arrive(t.runFrom.Add(-lead.Duration()), concurrent/mean/s.AnswerRatio)
}

func (t *Traffic) fill(when time.Time, wish intent) {
	t.at(when, func() {
		if t.place(wish) {
			return
		}
		if retry := time.Now().Add(fillRetry); retry.Before(t.runFrom) {
			t.fill(retry, wish)
		} else {
			t.totals.Skipped++
		}
	})
}

func (t *Traffic) arrive(last time.Time, perSecond float64) {
	next := last.Add(scenario.Seconds(t.arrivals.ExpFloat64() / perSecond).Duration())
	if next.After(t.runTo) {
		return
	}
	wish := t.drawIntent(t.drawKind())
	t.at(next, func() {
		if t.settling || !t.place(wish) { // A share that runs late would place a call that nobody hangs up.
			t.totals.Skipped++
		}
		t.arrive(next, perSecond)
	})
}

func (t *Traffic) drawKind() trace.Kind {
	if t.queues.share > 0 && t.arrivals.Float64() < t.queues.share {
		return trace.Queue
	}
	return []trace.Kind{trace.Inbound, trace.Outbound, trace.Internal, trace.RingGroup, trace.Forwarded, trace.Menu, trace.Voicemail, trace.Conference}[t.kinds.Pick(t.arrivals)]
}

func (t *Traffic) drawIntent(kind trace.Kind) intent {
	wish := intent{kind: kind, plan: trace.Answer, ringFor: t.Scenario.Ring.Draw(t.arrivals).Duration(), length: t.drawLength()}
	if t.arrivals.Float64() >= t.Scenario.AnswerRatio {
		wish.plan = []trace.Plan{trace.Cancel, trace.Cancel, trace.Busy, trace.NoAnswer}[t.arrivals.IntN(4)]
	}
	return wish
}

// sortedCalls returns the calls that pass a test, in an order that a seed repeats.
func (t *Traffic) sortedCalls(keep func(*call) bool) []*call {
	var calls []*call
	for _, c := range t.calls {
		if keep(c) {
			calls = append(calls, c)
		}
	}
	slices.SortFunc(calls, func(a, b *call) int { return int(a.ID) - int(b.ID) })
	return calls
}

func (t *Traffic) settle() {
	t.settling = true
	for _, c := range t.sortedCalls(func(c *call) bool { return !c.helps() && c.Kind != trace.Probe }) {
		t.within(min(longestHangUp, t.Scenario.Settle.Duration()/4), c.hangUp)
	}
}

// Settled says whether the run is over and every call has been cleared.
func (t *Traffic) Settled() bool { return t.settling && len(t.calls) == 0 && !t.World.Leaving() }

// Abandon logs the ends that are still up as stuck.
func (t *Traffic) Abandon() {
	for _, c := range t.sortedCalls(func(*call) bool { return true }) {
		c.doubted = nil
		c.conclude("")
		for _, e := range slices.Clone(c.ends) {
			e.Drop(trace.Stuck)
		}
		c.finish()
	}
}

// Progress returns the figures of phones and calls.
func (t *Traffic) Progress() trace.Progress {
	progress, now := t.totals, t.World.Loop.Now()
	progress.Phones = len(t.desks)
	for _, d := range t.desks {
		if d.RegisteredUntil().After(now) {
			progress.Registered++
		}
	}
	for _, c := range t.calls {
		if c.talking() && !c.Joined {
			progress.Talking++
		} else if c.StatusAt == 0 {
			progress.Ringing++
		}
	}
	return progress
}

// Probe calls up to limit idle phones whose first flow goes to one of the addresses.
func (t *Traffic) Probe(addresses []netip.Addr, limit int, tag string) {
	const over = 500 * time.Millisecond
	for _, i := range t.World.Random.Perm(len(t.desks)) {
		d := t.desks[i]
		if limit == 0 || !t.idle(d) || !slices.Contains(addresses, d.Flows[0].Server().Addr()) {
			continue
		}
		limit--
		d.busy++
		t.within(over, func() {
			route, ok := t.probeRoute(d)
			d.busy--
			if !ok {
				t.totals.Skipped++
			} else if c := t.dial(intent{kind: trace.Probe, plan: trace.Cancel}, route); c != nil {
				c.Tag, c.Phone = tag, d.who.Index
			}
		})
	}
}
