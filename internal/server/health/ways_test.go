package health

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/trouble"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

var (
	four, six = netip.MustParseAddrPort("192.0.2.1:5060"), netip.MustParseAddrPort("[2001:db8::1]:5060")
	carrier   = sip.Flow{Local: four, Remote: netip.MustParseAddrPort("203.0.113.1:5060")}
)

// office is the first of three servers, with an address of each family and a trunk.
type office struct {
	*prober
	call.Trunks
	// delay says how long an end takes to answer, or 0 for never.
	delay   func(sip.Flow) time.Duration
	givenUp []netip.Addr
}

func (*office) Flows(string) []sip.Flow    { return []sip.Flow{carrier} }
func (*office) AllFlows(string) []sip.Flow { return []sip.Flow{carrier} }

// silence has some ends stop answering.
func (o *office) silence(silent func(sip.Flow) bool) {
	o.delay = func(flow sip.Flow) time.Duration {
		if silent(flow) {
			return 0
		}
		return 30 * time.Millisecond
	}
}

func newOffice(t *testing.T, onFour, onSix int) *office {
	o, view := &office{prober: newProber(t, 0)}, parttest.View(3)
	view.Addresses = map[netip.Addr]cluster.Address{}
	view.Trunks = map[string]cluster.Trunk{"": {IP: four.Addr(), Hosts: []cluster.TrunkHost{{Remote: carrier.Remote, Answered: true}}}}
	for i, local := range []netip.AddrPort{four, six} {
		view.Addresses[local.Addr()] = cluster.Address{IP: local.Addr(), Home: "first", Holder: 1, Epoch: 1}
		for host, n := local.Addr().Next(), []int{onFour, onSix}[i]; n > 0; host, n = host.Next(), n-1 {
			o.registered = append(o.registered, sip.Flow{Local: local, Remote: netip.AddrPortFrom(host, 5060)})
		}
	}
	o.SetView(view)
	o.silence(func(sip.Flow) bool { return false })
	o.Reach.Trunks, o.SendSIP = o, func(probe sip.Packet) {
		if delay := o.delay(probe.Flow); delay > 0 {
			answer := siptest.Parse[*sipgo.Response](t, sip.Reply(siptest.Parse[*sipgo.Request](t, probe.Data), probe.Flow, sipgo.StatusOK, "OK").Data)
			o.loop.After(delay, func() { _ = o.AnsweredOnWay(answer, probe.Flow) || o.Answered(answer) })
		}
	}
	loop.Every(o.loop, ProbeEvery, NewServing(ServingConfig{
		Env: o.Env, Outages: o.Outages, Entry: o.Entry, Addresses: o.prober, Service: drawn{}, LostPhones: o.LostPhones, ReachJudges: o.Judges,
		Raise: func(trouble.Kind, string) {}, Silence: func(netip.Addr) (time.Duration, int) { return time.Hour, 0 },
		GiveUp: func(ip netip.Addr, _ ident.Incarnation, _ int) { o.givenUp = slices.Compact(append(o.givenUp, ip)) },
	}).Check)
	o.loop.Advance(10 * time.Second)
	return o
}

func TestAnAnswerByOneWayHidesNoCutOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		onFour, onSix int
		cut           netip.AddrPort
	}{
		"a carrier answers":           {10, 0, four},
		"the other family answers":    {1, 10, six},
		"most phones are on the rest": {200, 3, six},
	} {
		for phase := time.Duration(0); phase < 2*probeRest; phase += 170 * time.Millisecond {
			o := newOffice(t, c.onFour, c.onSix)
			o.NoteInvite("call", carrier)
			o.loop.Advance(time.Second + phase)
			o.silence(func(flow sip.Flow) bool { return flow.Local == c.cut && flow != carrier })
			if o.loop.Advance(4500 * time.Millisecond); !slices.Equal(o.givenUp, []netip.Addr{c.cut.Addr()}) || o.saidCutOff {
				t.Fatalf("%s, at %v: it gave up %v; asked to be replaced: %t", name, phase, o.givenUp, o.saidCutOff)
			}
		}
	}
}

func TestPhonesThatAreGoneOrSlowMoveNoAddress(t *testing.T) {
	for name, strike := range map[string]func(*office){
		"all offices but one go dark": func(o *office) {
			o.silence(func(flow sip.Flow) bool { return slices.Contains(o.registered[:28], flow) })
		},
		"the office of most servers goes dark": func(o *office) {
			o.silence(func(flow sip.Flow) bool { return flow != carrier })
			o.loop.After(2700*time.Millisecond, func() {
				o.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: cluster.Unfit}
				o.SetView(o.View)
			})
		},
		"two idle phones are switched off": func(o *office) { o.silence(func(flow sip.Flow) bool { return flow.Local == six }) },
		"all unregister": func(o *office) {
			o.registered = nil
			o.silence(func(flow sip.Flow) bool { return flow != carrier })
		},
		"they are starved": func(o *office) {
			o.delay = func(flow sip.Flow) time.Duration {
				if flow == carrier {
					return time.Millisecond
				}
				return 2500 * time.Millisecond
			}
		},
	} {
		o := newOffice(t, 30, 2)
		o.NoteInvite("call", carrier)
		o.loop.Advance(time.Second)
		strike(o)
		if o.loop.Advance(time.Minute); len(o.givenUp) > 0 || o.saidCutOff || !o.Entry.FaultSince.IsZero() {
			t.Errorf("%s: it gave up %v; asked to be replaced: %t; faulty since %v", name, o.givenUp, o.saidCutOff, o.Entry.FaultSince)
		}
	}
}

func TestACutOffServerWithATrunkAndFewPhonesAsksToBeDrained(t *testing.T) {
	for phones := range cutOffEnds {
		o := newOffice(t, phones, 0)
		if o.saidCutOff {
			t.Fatalf("with %d phones it asked before the cut", phones)
		}
		o.silence(func(sip.Flow) bool { return true })
		if o.loop.Advance(3 * time.Second); !o.saidFew {
			t.Errorf("with %d phones it has not asked", phones)
		}
	}
}

func TestAnAddressThatComesLeavesAgainOnlyIfItsPhonesAnsweredItsLastHolder(t *testing.T) {
	for _, darkAlready := range []bool{false, true} {
		giver, o := newOffice(t, 6, 0), newOffice(t, 6, 0)
		giver.NoteInvite("call", carrier)
		giver.silence(func(flow sip.Flow) bool { return darkAlready && flow != carrier })
		giver.loop.Advance(3 * time.Second)
		o.View.Addresses[four.Addr()] = cluster.Address{
			IP: four.Addr(), Home: "first", Holder: 1, Epoch: 3, Planned: true, Handover: cluster.Handover{Answering: giver.AnsweringPhones(four.Addr())},
		}
		o.NoteInvite("call", carrier)
		o.silence(func(flow sip.Flow) bool { return flow != carrier })
		if o.loop.Advance(4500 * time.Millisecond); len(o.givenUp) == 0 != darkAlready {
			t.Errorf("the phones were silent at the last holder: %t; it gave up %v", darkAlready, o.givenUp)
		}
	}
}

func TestTheHeirOfACrashPassesAnAddressOnIfOnlyItsCarrierAnswers(t *testing.T) {
	for _, answersInvite := range []bool{false, true} {
		o := newOffice(t, 6, 0)
		o.View.Addresses[four.Addr()] = cluster.Address{IP: four.Addr(), Home: "lost", Holder: 1, Epoch: 2}
		o.NoteInvite("call", carrier)
		o.silence(func(flow sip.Flow) bool { return flow != carrier })
		if o.loop.Advance(300 * time.Millisecond); answersInvite {
			answer := sipgo.NewResponse(sipgo.StatusOK, "OK")
			answer.AppendHeader(&sipgo.CSeqHeader{MethodName: sipgo.INVITE})
			o.AnsweredOnWay(answer, o.registered[0])
		}
		if o.loop.Advance(4200 * time.Millisecond); len(o.givenUp) == 0 != answersInvite {
			t.Errorf("a phone answered its re-INVITE: %t; it gave up %v", answersInvite, o.givenUp)
		}
	}
}
