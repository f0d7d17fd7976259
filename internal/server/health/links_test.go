package health

import (
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store"
)

func TestAFindingThatCannotBeTakenBackInACommonStallFencesNobody(t *testing.T) {
	clock, view := looptest.New(), parttest.View(6)
	reporter := view.Servers[2]
	reporter.Health.Links = []cluster.BadLink{{Peer: 3, Fault: cluster.PeerStarved}}
	view.Servers[2] = reporter
	fenced, slow := false, true
	env := parttest.Env(clock, view, 1, parttest.Session(func(store.Txn, func(store.Result)) { fenced = true }))
	outages := NewOutages(env, func(time.Time) {})
	outages.SetLeased(true)
	loop.Every(clock, ProbeEvery, NewLinks(LinksConfig{
		Env: env, Outages: outages, Entry: new(Entry), SlowStore: func() bool { return slow }, Vitals: func() Vitals { return Vitals{Slack: time.Second} },
	}).Check)
	if clock.Advance(time.Minute); fenced {
		t.Fatal("it was fenced while the store was slow")
	}
	slow = false
	if clock.Advance(3 * time.Second); !fenced {
		t.Error("it was not fenced once the store was quick")
	}
}

func TestAFewOfAHundredServersPublishThatOneIsStarved(t *testing.T) {
	view := parttest.View(100)
	for _, starved := range []ident.Incarnation{1, 98, 100} {
		vitals, reporters := Vitals{Vitals: media.Vitals{Links: map[ident.Incarnation]media.LinkQuality{starved: {PeerStarved: true}}}}, 0
		for inc := range view.Servers {
			links := NewLinks(LinksConfig{Env: parttest.Env(looptest.New(), view, inc, parttest.Dead), SlowStore: func() bool { return false }})
			links.HalfEmpty = func() bool { return true }
			if inc != starved {
				reporters += len(links.assess(vitals).Links)
			}
		}
		if reporters != starvedReporters {
			t.Errorf("%d servers publish that %d is starved", reporters, starved)
		}
	}
}

func TestAServerThatIsSetAsideForItsAudioLinkWasCutOffSinceThatFellSilent(t *testing.T) {
	clock, view, silent := looptest.New(), parttest.View(3), false
	env := parttest.Env(clock, view, 1, parttest.Dead)
	outages := NewOutages(env, func(time.Time) {})
	outages.SetLeased(true)
	links := NewLinks(LinksConfig{
		Env: env, Outages: outages, Entry: new(Entry), SlowStore: func() bool { return false }, Reported: func(ident.Incarnation) bool { return false },
		Vitals: func() Vitals {
			return Vitals{Vitals: media.Vitals{Links: map[ident.Incarnation]media.LinkQuality{2: {Silent: silent}}}}
		},
	})
	loop.Every(clock, ProbeEvery, links.Check)
	clock.Advance(time.Minute)
	cut := clock.Now()
	silent = true
	if clock.Advance(2 * time.Second); !links.BlockedSince(2).IsZero() {
		t.Error("a server that may have crashed counts as cut off")
	}
	parted := view.Servers[2]
	parted.Standing = cluster.Parted
	if view.Servers[2] = parted; links.BlockedSince(2).Sub(cut).Abs() > ProbeEvery {
		t.Errorf("it is blocked since %v, and was cut off at %v", links.BlockedSince(2), cut)
	}
}
