package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip"
)

func (o *office) trunkIsDownAt(ip netip.Addr) {
	o.TrunkHost = func(string) string { return "" }
	o.View.Trunks[""] = cluster.Trunk{IP: ip, Hosts: []cluster.TrunkHost{{Remote: carrier.Remote, Answered: true, Health: cluster.HostDown}}}
}

func TestAServerSaysWhetherTheCarrierOfATrunkThatIsDownAnswersIt(t *testing.T) {
	o, others := newOffice(t, 6, 0), netip.MustParseAddr("192.0.2.200")
	o.View.Addresses[others] = cluster.Address{IP: others, Holder: 2, Epoch: 1}
	o.trunkIsDownAt(others)
	for _, answers := range []bool{false, true, false} {
		o.silence(func(flow sip.Flow) bool { return flow.Remote == carrier.Remote && !answers })
		if o.loop.Advance(4 * sampleEvery); len(o.Entry.Reaches) == 1 != answers {
			t.Errorf("the carrier answers: %t; it reaches %q", answers, o.Entry.Reaches)
		}
	}
}

func TestATrunksAddressMovesOnlyIfItsCarrierGoesOnAnsweringAnother(t *testing.T) {
	for name, c := range map[string]struct {
		answersFor      time.Duration
		cameDown, moves bool
	}{
		"the carrier is down":       {},
		"it has just returned":      {answersFor: ownersLag},
		"the way is cut":            {answersFor: 2 * ownersLag, moves: true},
		"it has barred the address": {answersFor: time.Minute, cameDown: true},
	} {
		o := newOffice(t, 6, 0)
		if o.trunkIsDownAt(four.Addr()); c.cameDown {
			o.View.Addresses[four.Addr()] = cluster.Address{IP: four.Addr(), Holder: 1, Epoch: 4, Planned: true}
		}
		other := o.View.Servers[2]
		for _, span := range []time.Duration{c.answersFor, time.Minute} {
			if other.Reaches = nil; len(o.View.Servers[2].Reaches) == 0 {
				other.Reaches = []string{""}
			}
			o.View.Servers[2] = other
			o.loop.Advance(span)
		}
		if len(o.givenUp) > 0 != c.moves {
			t.Errorf("%s: it gave up %v", name, o.givenUp)
		}
	}
}

// travelling is a Service whose addresses have yet to arrive.
type travelling struct{ drawn }

func (travelling) Drawn(netip.Addr) bool { return false }

func TestACarrierIsNotMissedAtAnAddressThatIsStillOnItsWay(t *testing.T) {
	for service, moves := range map[Service]bool{drawn{}: true, travelling{}: false} {
		cfg := ServingConfig{Service: service, Silence: func(netip.Addr) (time.Duration, int) { return 0, 0 }}
		clock, refusals := serving(cluster.Address{Refusals: 1}, cfg, func(env *part.Env) {
			other := env.View.Servers[2]
			other.Reaches = []string{"main"}
			env.View.Servers[2] = other
			env.View.Trunks = map[string]cluster.Trunk{"main": {
				IP: env.View.SortedAddresses()[0].IP, Hosts: []cluster.TrunkHost{{Remote: carrier.Remote, Answered: true, Health: cluster.HostDown}},
			}}
		})
		if clock.Advance(2 * ownersLag); len(*refusals) > 0 != moves {
			t.Errorf("%T: it gave up %d times", service, len(*refusals))
		}
	}
}

func TestAServerThatHasLostACarrierAsksForWorkOnlyOnceThatAnswersIt(t *testing.T) {
	o, others := newOffice(t, 6, 0), netip.MustParseAddr("192.0.2.200")
	o.trunkIsDownAt(four.Addr())
	o.silence(func(flow sip.Flow) bool { return flow.Remote == carrier.Remote })
	other := o.View.Servers[2]
	other.Reaches = []string{""}
	o.View.Servers[2] = other
	o.loop.Advance(2 * ownersLag)
	o.View.Addresses[others] = cluster.Address{IP: others, Holder: 2, Epoch: 1}
	o.View.Trunks[""] = cluster.Trunk{IP: others, Hosts: []cluster.TrunkHost{{Remote: carrier.Remote, Answered: true, Health: cluster.HostUp}}}
	for _, want := range []cluster.Standing{cluster.OnProbation, cluster.Steady} {
		o.loop.Advance(2 * firstRest)
		if got := decide(o.View, cluster.Server{Incarnation: 1}, o.Entry.Findings, o.loop.Now(), time.Hour, 0); got != want {
			t.Errorf("it is %v, and not %v", got, want)
		}
		o.silence(func(sip.Flow) bool { return false })
	}
}

func TestAServerWithAFixedAddressSendsATrunkAwayWhileItsCarrierAnswersOnlyOthers(t *testing.T) {
	o, others := newOffice(t, 6, 0), netip.MustParseAddr("192.0.2.200")
	o.View.Addresses[four.Addr()] = cluster.Address{IP: four.Addr(), Home: "first", Holder: 1, Epoch: 1, Fixed: true}
	edited(1, func(s *cluster.Server) { s.Name = "first" })(o.View)
	o.trunkIsDownAt(four.Addr())
	o.silence(func(flow sip.Flow) bool { return flow.Remote == carrier.Remote })
	other := o.View.Servers[2]
	other.Reaches = []string{""}
	o.View.Servers[2] = other
	o.loop.Advance(2 * ownersLag)
	o.View.Addresses[others] = cluster.Address{IP: others, Holder: 2, Epoch: 1}
	o.View.Trunks[""] = cluster.Trunk{IP: others, Hosts: []cluster.TrunkHost{{Remote: carrier.Remote, Answered: true}}}
	for _, cut := range []bool{true, false} {
		if o.loop.Advance(2 * firstRest); len(o.Entry.Misses) == 1 != cut || len(o.givenUp) > 0 {
			t.Errorf("cut: %t; it misses %v, and gave up %v", cut, o.Entry.Misses, o.givenUp)
		}
		o.silence(func(sip.Flow) bool { return false })
	}
}

func TestACarrierThatIsTooSlowForItsOwnerIsTooSlowForTheOthers(t *testing.T) {
	for delay, reaches := range map[time.Duration]bool{3 * time.Second: true, 10 * time.Second: false} {
		o, others := newOffice(t, 6, 0), netip.MustParseAddr("192.0.2.200")
		o.View.Addresses[others] = cluster.Address{IP: others, Holder: 2, Epoch: 1}
		o.trunkIsDownAt(others)
		o.delay = func(flow sip.Flow) time.Duration {
			if flow.Remote == carrier.Remote {
				return delay
			}
			return time.Millisecond
		}
		if o.loop.Advance(time.Minute); len(o.Entry.Reaches) == 1 != reaches {
			t.Errorf("with answers after %v it reaches %q", delay, o.Entry.Reaches)
		}
	}
}
