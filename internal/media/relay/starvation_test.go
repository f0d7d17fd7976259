package relay

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestOnlyLastingLatenessThroughOtherProgramsIsStarvation(t *testing.T) {
	calm, frozen := lateness{overslept: time.Millisecond, cores: 0.1}, lateness{behind: 1, overslept: 10 * time.Second}
	crowded, dropping := lateness{overslept: 150 * time.Millisecond, cores: 0.01}, lateness{behind: 0.5, cores: 0.1}
	overloaded := lateness{behind: 1, overslept: time.Second, cores: 1.9}
	cramped := lateness{overslept: time.Millisecond, failedTrial: true, cores: 0.01}
	for name, test := range map[string]struct {
		spans         []lateness
		late, starved bool
	}{
		"calm":                 {[]lateness{calm, calm, calm}, false, false},
		"a freeze":             {[]lateness{calm, frozen, calm, frozen, calm}, true, false},
		"its own load":         {[]lateness{overloaded, overloaded, overloaded, overloaded}, true, false},
		"idle among busy ones": {[]lateness{crowded, crowded, crowded}, true, true},
		"audio that waits":     {[]lateness{dropping, dropping, dropping, calm}, true, true},
		"a failed trial":       {[]lateness{calm, calm, calm, cramped}, false, true},
		"a trial passed again": {[]lateness{cramped, calm, calm}, false, false},
		"the programs ended":   {[]lateness{dropping, dropping, dropping, calm, calm, calm}, false, false},
	} {
		var s starvation
		for _, span := range test.spans {
			s.judge(span)
		}
		if s.late.Load() != test.late || s.starved.Load() != test.starved {
			t.Errorf("%s: late %t, starved %t", name, s.late.Load(), s.starved.Load())
		}
	}
}

func TestOnlyAServerThatWaitsForWorkTriesItsCores(t *testing.T) {
	const setAside, rejoined, justStarted, steady = 1, 2, 3, 4
	view := &cluster.View{
		Servers:   map[ident.Incarnation]cluster.Server{setAside: {Standing: cluster.Limping}, rejoined: {}, justStarted: {}, steady: {Standing: cluster.Steady}},
		Addresses: map[netip.Addr]cluster.Address{{}: {Holder: justStarted}},
	}
	for inc, want := range map[ident.Incarnation]time.Duration{setAside: asideTrialTime, rejoined: trialTime, justStarted: 0, steady: 0} {
		if limit, due := trialLimit(view, inc); due != (want > 0) || due && limit != want {
			t.Errorf("server %d: a trial of %v is due: %t", inc, limit, due)
		}
	}
	if tryWork(trialWork/2) || !tryWork(time.Minute) {
		t.Error("a trial does not take as long as its work")
	}
}

func TestIdleRelaysFindThatAudioDoesNotPass(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	y.gate.closed.Store(true)
	eventually(t, "the link was bad", func() bool { return x.Vitals().Links[y.config.Incarnation].Bad })
	if y.Vitals().Links[x.config.Incarnation].Bad {
		t.Error("a server that may not send blamed its link")
	}
	y.gate.closed.Store(false)
	eventually(t, "the link was good", func() bool { return !x.Vitals().Links[y.config.Incarnation].Bad })
	eventually(t, "the other server knew of the starvation", func() bool {
		y.hunger.starved.Store(true)
		return x.Vitals().Links[y.config.Incarnation].PeerStarved
	})
}
