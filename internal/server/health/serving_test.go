package health

import (
	"cmp"
	"errors"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip"
)

// drawn is a Service in which no step fails.
type drawn struct{ Addresses }

func (drawn) Holds(netip.Addr) bool  { return true }
func (drawn) Drawn(netip.Addr) bool  { return true }
func (drawn) Mend(netip.Addr) error  { return nil }
func (drawn) Routed(netip.Addr) bool { return true }
func (drawn) Unfit() error           { return nil }

func TestAnAddressWhoseIdlePhonesAreSilentAfterATakeoverIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		phones, refusals        int
		planned, heard, givesUp bool
	}{
		"after a crash":           {phones: cutOffEnds, givesUp: true},
		"after a refusal":         {phones: cutOffEnds, planned: true, refusals: 1, givesUp: true},
		"after too many refusals": {phones: cutOffEnds, planned: true, refusals: silentTries},
		"after a drain":           {phones: cutOffEnds, planned: true},
		"with few phones":         {phones: cutOffEnds - 1},
		"with one that answers":   {phones: cutOffEnds, heard: true},
	} {
		clock, view, ip, gaveUp := looptest.New(), parttest.View(2), netip.MustParseAddr("192.0.2.1"), false
		view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "lost", Holder: 1, Epoch: 2, Planned: c.planned, Refusals: c.refusals}}
		env := parttest.Env(clock, view, 1, parttest.Dead)
		outages := NewOutages(env, nil)
		outages.SetLeased(true)
		s := NewServing(ServingConfig{
			Env: env, Outages: outages, Entry: new(Entry), Addresses: drawn{}, Service: drawn{}, Raise: func(trouble.Kind, string) {},
			LostPhones: func(netip.Addr) int { return 0 },
			Silence:    func(netip.Addr) (time.Duration, int) { return 0, 0 }, GiveUp: func(netip.Addr, ident.Incarnation, int) { gaveUp = true },
		})
		loop.Every(clock, ProbeEvery, s.Check)
		for i := range 2 * c.phones {
			s.NoteProbe(sip.Flow{Local: netip.AddrPortFrom(ip, 5060), Remote: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(i%c.phones))})
		}
		flow := sip.Flow{Transport: sip.TCP, Local: netip.AddrPortFrom(ip, 5060)}
		s.NoteMessage(flow, sipgo.NewRequest(sipgo.BYE, sipgo.Uri{})) // The last holder may have read it.
		if c.heard {
			s.NoteAnswer(flow)
		}
		if clock.Advance(2 * answerTime); gaveUp != c.givesUp {
			t.Errorf("%s, it gave up: %t", name, gaveUp)
		}
	}
}

// serving runs a Serving for one address, from which a message has come, and notes the Refusals with which it gives that up.
func serving(address cluster.Address, cfg ServingConfig, inspect func(*part.Env)) (clock *looptest.Loop, refusals *[]int) {
	clock, view, refusals := looptest.New(), parttest.View(2), new([]int)
	address.IP, address.Home, address.Holder, address.Epoch, address.Planned = netip.MustParseAddr("192.0.2.1"), "lost", 1, 3, true
	view.Addresses = map[netip.Addr]cluster.Address{address.IP: address}
	cfg.Env = parttest.Env(clock, view, 1, parttest.Dead)
	if inspect != nil {
		inspect(cfg.Env)
	}
	cfg.Outages, cfg.Addresses, cfg.Raise = NewOutages(cfg.Env, nil), drawn{}, func(trouble.Kind, string) {}
	cfg.Outages.SetLeased(true)
	cfg.Entry, cfg.ReachJudges = cmp.Or(cfg.Entry, new(Entry)), func(time.Duration) bool { return false }
	cfg.GiveUp = func(_ netip.Addr, _ ident.Incarnation, n int) { *refusals = append(*refusals, n) }
	cfg.LostPhones = func(netip.Addr) int { return 0 }
	s := NewServing(cfg)
	s.NoteAnswer(sip.Flow{Local: netip.AddrPortFrom(address.IP, 5060)})
	loop.Every(clock, ProbeEvery, s.Check)
	return clock, refusals
}

func TestAnAddressThatHasBeenServedSinceItsRefusalsIsGivenUpAgain(t *testing.T) {
	silence := time.Duration(0)
	clock, refusals := serving(cluster.Address{Refusals: silentTries}, ServingConfig{
		Service: drawn{}, Silence: func(netip.Addr) (time.Duration, int) { return silence, deafEnds },
	}, nil)
	clock.Advance(2 * proofSpan)
	silence = deafTime
	if clock.Advance(2 * giveUpAfter); len(*refusals) == 0 || (*refusals)[0] != 1 {
		t.Errorf("it was given up with the counts %v", *refusals)
	}
}

func TestAPastStallPutsOffTheReliefOfBlockedAudioOnlyOnce(t *testing.T) {
	var clock *looptest.Loop
	var blockedAt time.Time
	clock, refusals := serving(cluster.Address{}, ServingConfig{Service: drawn{}, Silence: func(netip.Addr) (time.Duration, int) {
		return clock.Now().Sub(cmp.Or(blockedAt, clock.Now())), deafEnds
	}}, func(e *part.Env) { e.Slack = 3 * time.Second })
	clock.Advance(2 * proofSpan)
	blockedAt = clock.Now()
	if clock.Advance(3 * time.Second); len(*refusals) > 0 {
		t.Error("it allowed for no stall")
	}
	if clock.Advance(1700 * time.Millisecond); len(*refusals) == 0 {
		t.Error("it keeps the address")
	}
}

// denied is a Service whose hook fails.
type denied struct{ drawn }

func (denied) Drawn(netip.Addr) bool { return false }
func (denied) Mend(netip.Addr) error { return errors.New("denied") }

func TestAnAddressThatIsBackWithItsGiverIsKeptThoughTheHookFails(t *testing.T) {
	arrived := false
	clock, refusals := serving(cluster.Address{Giver: 1}, ServingConfig{Service: denied{}, Arrived: func(cluster.Address) { arrived = true }}, nil)
	if clock.Advance(2 * proofSpan); len(*refusals) > 0 || !arrived {
		t.Errorf("it was given up %d times; arrived: %t", len(*refusals), arrived)
	}
}

func TestAFaultThatAllSharedCountsFromWhenAnotherServerRecovers(t *testing.T) {
	var env *part.Env
	clock, refusals := serving(cluster.Address{}, ServingConfig{Service: denied{}}, func(e *part.Env) { env = e })
	setOther := func(standing cluster.Standing) {
		env.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: standing}
		env.SetView(env.View)
	}
	setOther(cluster.Unfit)
	clock.Advance(3 * giveUpAfter)
	setOther(cluster.OnProbation)
	if clock.Advance(giveUpAfter / 2); len(*refusals) > 0 {
		t.Error("it gave the address up at once")
	}
	if clock.Advance(giveUpAfter); len(*refusals) == 0 {
		t.Error("it keeps the address")
	}
}

// unrouted is a Service that has a session, but not for its address's family.
type unrouted struct{ denied }

func (unrouted) Routed(netip.Addr) bool { return false }

func TestAFamilyThatNoServerCanAnnounceMakesNoneUnfit(t *testing.T) {
	var env *part.Env
	entry, arrived := new(Entry), false
	clock, refusals := serving(cluster.Address{Giver: 2}, ServingConfig{
		Service: unrouted{}, Entry: entry, Arrived: func(cluster.Address) { arrived = true },
	}, func(e *part.Env) { env = e })
	standingBeside := func(unrouted string) cluster.Standing {
		env.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: cluster.Steady, Unrouted: unrouted}
		env.SetView(env.View)
		clock.Advance(2 * giveUpAfter)
		return decide(env.View, env.View.Servers[1], entry.Findings, env.Now(), time.Hour, 0)
	}
	clock.Advance(2 * ProbeEvery)
	if standing := standingBeside(entry.Unrouted); standing != cluster.Steady || !arrived || len(*refusals) > 0 {
		t.Errorf("while both lack the session it is %v, and gave up %d times; the giver may go: %t", standing, len(*refusals), arrived)
	}
	if standing := standingBeside(""); standing != cluster.Unfit || len(*refusals) == 0 {
		t.Errorf("once the other has a session it is %v, and gave up %d times", standing, len(*refusals))
	}
}

// hook is a Service whose hook fails, runs or has succeeded, as the test says.
type hook struct {
	drawn
	failure error
	done    bool
}

func (h *hook) Drawn(netip.Addr) bool { return h.done }
func (h *hook) Mend(netip.Addr) error { return h.failure }

func TestTheTimeInWhichAHookFailedGivesTheNextNoLonger(t *testing.T) {
	var env *part.Env
	service := &hook{failure: errors.New("denied")}
	clock, refusals := serving(cluster.Address{}, ServingConfig{
		Service: service, Silence: func(netip.Addr) (time.Duration, int) { return 0, 0 },
	}, func(e *part.Env) { env = e })
	env.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: cluster.Unfit}
	env.SetView(env.View)
	clock.Advance(time.Minute)
	*service = hook{done: true}
	clock.Advance(time.Second)

	*service = hook{}
	env.View.Servers[2] = cluster.Server{Incarnation: 2}
	for ip := range env.View.Addresses {
		env.View.Addresses[ip] = cluster.Address{IP: ip, Home: "lost", Holder: 1, Epoch: 5}
	}
	env.SetView(env.View)
	if clock.Advance(drawTime + 3*ProbeEvery); len(*refusals) == 0 {
		t.Error("it keeps a lost server's address while its hook hangs")
	}
}

func TestAnAddressIsKeptForTheSlackWhileManyServersAreStarved(t *testing.T) {
	const slack = 4 * time.Second
	clock, refusals := serving(cluster.Address{}, ServingConfig{Service: denied{}}, func(e *part.Env) { e.Slack = slack })
	if clock.Advance(slack); len(*refusals) > 0 {
		t.Error("it gave the address up within the slack")
	}
	if clock.Advance(2 * giveUpAfter); len(*refusals) == 0 {
		t.Error("it keeps the address")
	}
}
