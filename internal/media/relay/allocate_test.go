package relay

import (
	"net/netip"
	"testing"

	"stayline/internal/media"
)

func TestEveryPortIsAllocatedOnceAndAFreedOneIsFound(t *testing.T) {
	x := newSite(t).server(func(c *Config) { c.Media.FirstPort, c.Media.LastPort = 20050, 20449 })
	given := map[netip.AddrPort]bool{}
	for at, err := x.Allocate(x.ip, "call"); err == nil; at, err = x.Allocate(x.ip, "call") {
		if given[at] || !x.isAnchor(at) {
			t.Fatalf("allocated %s after %d others", at, len(given))
		}
		given[at] = true
		want := (200 - len(given)) / 2
		if len(given) >= 192 { // An emergency call needs several, however small the range.
			want = 0
		}
		if free := x.FreePercent(x.ip); free > want || len(given) > 150 && free != want {
			t.Fatalf("%d%% are free beside %d anchors", free, len(given))
		}
	}
	if len(given) != 200 {
		t.Fatalf("allocated %d anchors of 200", len(given))
	}
	for at := range given {
		check(t, x.Install(media.Spec{Anchor: at, Call: "call", Epoch: 1}))
		x.Remove(at, "call", 1)
		if got := must(x.Allocate(x.ip, "call")); got != at {
			t.Fatalf("allocated %s, and only %s was free", got, at)
		}
	}
}

func TestOnlyItsCallFreesAnAnchorThatWasNeverInstalled(t *testing.T) {
	x := newSite(t).server(func(c *Config) { c.Media.FirstPort, c.Media.LastPort = 20050, 20149 })
	at := must(x.Allocate(x.ip, "call"))
	free := x.FreePercent(x.ip)
	if x.Remove(at, "other", 1); x.FreePercent(x.ip) != free {
		t.Error("another call freed it")
	}
	if x.Remove(at, "call", 0); x.FreePercent(x.ip) <= free {
		t.Error("its call did not free it")
	}
}
