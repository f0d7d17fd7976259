package cluster

import (
	"slices"
	"testing"

	"stayline/internal/base/ident"
)

func TestADealSparesOnlyServersThatAreFarBusierThanMost(t *testing.T) {
	for name, c := range map[string]struct {
		loads []Load
		want  Deal
	}{
		"a busy trunk's holder": {[]Load{4083, 2482, 2022, 1795}, Deal{2, 3, 4}},
		"light loads":           {[]Load{550, 0, 0}, Deal{1, 2, 3}},
		"one that is idle":      {[]Load{3000, 0}, Deal{1, 2}},
		"none":                  {nil, nil},
	} {
		var servers []Server
		for i, load := range c.loads {
			servers = append(servers, Server{Incarnation: ident.Incarnation(i + 1), Load: load})
		}
		if got := DealAmong(servers); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestALoadThatRisesWobblesAndFallsIsSeldomPublished(t *testing.T) {
	var (
		load   Load
		writes int
	)
	for step := range 4000 {
		anchors := max(0, min(step, 3900-step)+step%2*40)
		if now := load.Follow(anchors); now != load {
			load, writes = now, writes+1
		}
		if anchors > 500 && (int(load) < anchors*3/4 || int(load) > anchors*4/3) {
			t.Fatalf("%d anchors are published as %d", anchors, load)
		}
	}
	if writes > 15 || load != 0 {
		t.Errorf("%d writes, and %d is left", writes, load)
	}
}
