package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/server/part/parttest"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
	"stayline/internal/store"
)

// prober is a server that has just inherited an address, and all of its ports that probes use.
type prober struct {
	*Reach
	inheritedAt                time.Time
	loop                       *looptest.Loop
	connected, bridging, drawn bool
	probes                     int
	saidCutOff, saidFew        bool
	received                   uint64
	registered                 []sip.Flow
}

func newProber(t *testing.T, ends int) *prober {
	p, ip := &prober{loop: looptest.New(), connected: true, drawn: true}, netip.MustParseAddr("192.0.2.1")
	env := parttest.Env(p.loop, parttest.View(1), 1, p)
	env.View.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip}}
	env.View.Servers[1] = cluster.Server{Incarnation: 1, Standing: cluster.Steady, ProbesWork: true}
	outages := NewOutages(env, nil)
	p.Reach = NewReach(ReachConfig{
		Env: env, Outages: outages, Entry: &Entry{Env: env, Outages: outages}, Addresses: p, Drawn: func(netip.Addr) bool { return p.drawn }, Bridging: func() bool { return p.bridging },
		OnProbe: func(sip.Flow) {}, OnAnswer: func(sip.Flow) {}, Hearing: func() bool { return false }, Unproven: func(netip.Addr) bool { return false },
		Received:     func() uint64 { return p.received },
		SamplePhones: func(n int, done func([]sip.Flow)) { done(p.registered[:min(n, len(p.registered))]) },
		SendSIP: func(probe sip.Packet) {
			if p.probes++; p.connected {
				answer := sip.Reply(siptest.Parse[*sipgo.Request](t, probe.Data), probe.Flow, sipgo.StatusOK, "OK")
				p.loop.After(30*time.Millisecond, func() { p.Answered(siptest.Parse[*sipgo.Response](t, answer.Data)) })
			}
		},
	})
	p.inheritedAt = p.loop.Now()
	outages.SetLeased(true)
	loop.Every(p.loop, ProbeEvery, p.Probe)
	for i := range ends { // As after a takeover, they have sent no INVITE of their own.
		remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), 5060)
		p.NoteInvite("", sip.Flow{Transport: sip.Transport(i % 2), Local: netip.AddrPortFrom(ip, 5060), Remote: remote})
	}
	return p
}

func (p *prober) Holds(netip.Addr) bool { return true }
func (p *prober) Usable(netip.Addr) []netip.Addr {
	return []netip.Addr{netip.MustParseAddr("192.0.2.1")}
}
func (p *prober) InheritedAt(netip.Addr) time.Time { return p.inheritedAt }

func (p *prober) Submit(txn store.Txn, _ func(store.Result)) {
	if txn.Then[0].Key == p.View.Servers[p.Self].Key() {
		self, _ := codec.Decode[cluster.Server](txn.Then[0].Value)
		p.saidCutOff, p.saidFew = self.Ends.Silent(), self.Ends == cluster.FewSilent
	}
}

func TestACutOffIsNoticedSoonAfterTheFirstCalls(t *testing.T) {
	for _, ends := range []int{1, cutOffEnds, maxTargets} {
		p := newProber(t, ends)
		p.bridging = ends < cutOffEnds
		if p.loop.Advance(time.Second); p.saidCutOff || p.probes > 2*min(ends, 25) {
			t.Fatalf("%d ends that answer got %d probes in a second; cut off: %t", ends, p.probes, p.saidCutOff)
		}
		p.connected = false
		if p.loop.Advance(probeRest + cutOffProbes*ProbeEvery); !p.saidCutOff {
			t.Errorf("with %d ends it has not noticed", ends)
		}
	}
}

func TestAFewIdlePhonesMayBeSwitchedOff(t *testing.T) {
	p := newProber(t, cutOffEnds-1)
	p.loop.Advance(2 * time.Second)
	p.connected = false
	p.loop.Advance(5 * time.Second)
	probes := p.probes
	if p.loop.Advance(time.Minute); p.saidCutOff || p.probes > probes {
		t.Errorf("cut off: %t; %d more probes", p.saidCutOff, p.probes-probes)
	}
}

func TestSilenceCountsOnceTheHookHasMovedTheAddress(t *testing.T) {
	p := newProber(t, 1)
	p.connected, p.bridging, p.drawn = false, true, false
	if p.loop.Advance(time.Minute); p.saidCutOff {
		t.Fatal("it gave up while the hook ran")
	}
	p.drawn = true
	if p.loop.Advance(arrivalTime + (cutOffProbes+1)*ProbeEvery); !p.saidCutOff {
		t.Error("it has not noticed")
	}
}

func TestABusyServerNoticesACutWithinAThirdOfASecond(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 7 * time.Millisecond {
		p := newProber(t, maxTargets)
		p.loop.Advance(10*time.Second + phase)
		p.connected = false
		p.loop.Advance(100 * time.Millisecond)
		p.connected = true
		if p.loop.Advance(2 * time.Second); p.saidCutOff {
			t.Fatal("it gave up after a blink")
		}
		p.connected = false
		if p.loop.Advance(330 * time.Millisecond); !p.saidCutOff || p.saidFew {
			t.Fatalf("at %v: cut off: %t; with few ends: %t", phase, p.saidCutOff, p.saidFew)
		}
	}
}

func TestACrowdOfPhonesThatDelaysTheAnswersIsNoCut(t *testing.T) {
	p := newProber(t, maxTargets)
	p.loop.Advance(10 * time.Second)
	p.connected = false
	loop.Every(p.loop, time.Millisecond, func() { p.received++ })
	if p.loop.Advance(time.Second); p.saidCutOff {
		t.Error("it asked to be replaced")
	}
}

func TestAServerWithoutCallsNoticesACutFromItsPhones(t *testing.T) {
	for _, phones := range []int{cutOffEnds, 100} {
		p := newProber(t, 0)
		for i := range phones {
			p.registered = append(p.registered, sip.Flow{
				Local: netip.MustParseAddrPort("192.0.2.1:5060"), Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), 5060),
			})
		}
		if p.loop.Advance(5 * time.Second); p.saidCutOff {
			t.Fatal("cut off while its phones answer")
		}
		p.connected = false
		if p.loop.Advance(3 * time.Second); !p.saidCutOff || p.saidFew != (phones < manyHosts) {
			t.Errorf("with %d phones: cut off: %t; with few ends: %t", phones, p.saidCutOff, p.saidFew)
		}
	}
}

func TestAnAddressThatCannotBeSentFromIsNotProbedFrom(t *testing.T) {
	p, ip := newProber(t, 0), netip.MustParseAddr("192.0.2.1")
	p.View.Addresses[ip] = cluster.Address{IP: ip, Fixed: true, Home: "drained", Holder: 1, Planned: true}
	p.registered = []sip.Flow{{Local: netip.AddrPortFrom(ip, 5060), Remote: netip.MustParseAddrPort("198.51.100.1:5060")}}
	p.connected, p.bridging = false, true
	if p.loop.Advance(10 * time.Second); p.saidCutOff || p.probes > 0 {
		t.Errorf("cut off: %t, after %d probes", p.saidCutOff, p.probes)
	}
}

func TestTheHeirOfAFixedDrainIsCutOffIfNeitherAnswersNorAudioCome(t *testing.T) {
	for _, c := range []struct{ answers, audio, cutOff bool }{{true, false, false}, {false, true, false}, {false, false, true}} {
		p := newProber(t, 0)
		p.connected, p.bridging, p.Hearing = c.answers, true, func() bool { return c.audio }
		p.loop.Advance(5 * time.Second)
		p.NoteFarEnd(sip.Flow{Local: netip.MustParseAddrPort("192.0.2.2:5060"), Remote: netip.MustParseAddrPort("198.51.100.1:5060")})
		if p.loop.Advance(2 * time.Second); p.saidCutOff != c.cutOff {
			t.Errorf("%+v, but it said %t", c, p.saidCutOff)
		}
	}
}

func TestAStandbyKnowsFromALostServerThatEndsAnswerProbes(t *testing.T) {
	for _, known := range []bool{false, true} {
		p, fenced := newProber(t, 0), false
		p.Fence = func(cluster.Server) { fenced = true }
		p.View.Servers[1] = cluster.Server{Incarnation: 1}
		p.View.Servers[2] = cluster.Server{Incarnation: 2, ProbesWork: known}
		p.NoteView()
		delete(p.View.Servers, 2)
		p.View.Servers[3] = cluster.Server{Incarnation: 3, Ends: cluster.NeverAnswered}
		p.NoteView()
		if p.loop.Advance(2 * tryAfter); fenced != known {
			t.Errorf("known: %t; fenced: %t", known, fenced)
		}
	}
}

func TestAServerThatCannotDoBetterReplacesNobodyUntested(t *testing.T) {
	for _, c := range []struct {
		standing          cluster.Standing
		wasCutOff, fences bool
	}{{fences: true}, {standing: cluster.Unfit}, {wasCutOff: true}, {wasCutOff: true, standing: cluster.Steady, fences: true}} {
		p, fenced := newProber(t, 0), false
		p.Fence, p.WasCutOff = func(cluster.Server) { fenced = true }, c.wasCutOff
		p.View.Servers[1] = cluster.Server{Incarnation: 1, Standing: c.standing}
		p.View.Servers[2] = cluster.Server{Incarnation: 2, Ends: cluster.ManySilent}
		p.NoteView()
		if p.loop.Advance(2 * tryAfter); fenced != c.fences {
			t.Errorf("%+v, but fenced: %t", c, fenced)
		}
	}
}

func TestProbesJudgeASilenceOnlyWhereSomeAreAnsweredAndTheyStopToo(t *testing.T) {
	for _, c := range []struct{ answered, goOn, judges bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		p := newProber(t, cutOffEnds)
		p.connected = c.answered
		p.loop.Advance(2 * time.Second)
		p.connected = c.goOn
		if p.loop.Advance(deafTime); p.Judges(deafTime) != c.judges {
			t.Errorf("%+v", c)
		}
	}
}

func TestPhonesThatComeBackOnNewConnectionsAreNoCut(t *testing.T) {
	for phase := time.Duration(0); phase < sampleEvery; phase += ProbeEvery {
		p := newProber(t, 2)
		p.bridging = true
		p.loop.Advance(5*time.Second + phase)
		again, send := sip.Flow{Local: netip.MustParseAddrPort("192.0.2.1:5060"), Remote: netip.MustParseAddrPort("198.51.100.0:40001")}, p.SendSIP
		p.SendSIP = func(probe sip.Packet) {
			if probe.Flow == again {
				send(probe)
			}
		}
		p.loop.Advance(time.Second)
		p.registered = []sip.Flow{again}
		for range 50 {
			if p.loop.Advance(ProbeEvery); p.saidCutOff {
				t.Fatalf("at %v it asked to be replaced", phase)
			}
		}
	}
}

func TestTheHeirOfAFixedDrainIsNotCutOffWhenItsCallFallsQuiet(t *testing.T) {
	p, audio := newProber(t, 0), true
	p.connected, p.bridging, p.Hearing = false, true, func() bool { return audio }
	p.loop.Advance(5 * time.Second)
	p.NoteFarEnd(sip.Flow{Local: netip.MustParseAddrPort("192.0.2.2:5060"), Remote: netip.MustParseAddrPort("198.51.100.1:5060")})
	p.loop.Advance(2 * time.Second)
	audio = false
	p.NoteInvite("call", sip.Flow{Local: netip.AddrPortFrom(p.Addresses.Usable(netip.Addr{})[0], 5060), Remote: netip.MustParseAddrPort("198.51.100.1:5060")}) // The call asks its end.
	if p.loop.Advance(10 * time.Second); p.saidCutOff {
		t.Error("it said that it was cut off")
	}
}
