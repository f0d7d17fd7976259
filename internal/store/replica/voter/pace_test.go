package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3"

	"stayline/internal/base/nettest"
	"stayline/internal/store/replica/wire"
)

func TestOnlyACrowdIsToldToGatherItsRequests(t *testing.T) {
	for _, c := range []struct {
		conns, perSecond int
		apart            time.Duration
	}{{200, 4000, 0}, {6, 20_000, 0}, {100, 20_000, 10 * time.Millisecond}, {1000, 20_000, mostApart}} {
		var (
			all   crowd
			apart time.Duration
		)
		now, last := time.Now(), make([]time.Time, c.conns)
		for i := range c.perSecond {
			now = now.Add(time.Second / time.Duration(c.perSecond))
			apart, last[i%c.conns] = all.count(now, last[i%c.conns]), now
		}
		if apart != c.apart {
			t.Errorf("%d connections with %d requests a second must keep %v apart", c.conns, c.perSecond, apart)
		}
	}
}

func TestAFarCommitCostsNoBeatsUnlessTheClientNeedsThem(t *testing.T) {
	const commit = 60 * time.Millisecond
	for id, want := range map[uint64]int{wire.Paced: 0, 0: 3} {
		synctest.Test(t, func(t *testing.T) {
			v, beats := voice{outbox: wire.NewOutbox(), crowd: &crowd{}}, 0
			for range 30 {
				askedAt := time.Now()
				beats = 0
				for wait := v.hear(wire.Frame{ID: id}, askedAt); time.Since(askedAt)+wait < commit; wait = v.beat() {
					if beats++; wait > wire.BeatEvery+v.told.Quiet {
						t.Fatalf("it is silent for %v, and has announced %v", wait, v.told.Quiet)
					}
					time.Sleep(wait)
				}
				time.Sleep(commit - time.Since(askedAt))
				v.answer(wire.Frame{Kind: wire.Result}, askedAt)
			}
			if beats != want {
				t.Errorf("the last request with the ID %#x cost %d beats", id, beats)
			}
		})
	}
}

func TestALeaderIsBehindInAnOverloadAndNotAfterAStall(t *testing.T) {
	const every = 100 * time.Millisecond
	v, _ := loneLeader(t)
	synctest.Test(t, func(t *testing.T) {
		var p proposals
		round := func(asked, room int) {
			for range asked {
				p.add(request{ctx: t.Context(), data: []byte{0}, askedAt: time.Now()}, false)
			}
			time.Sleep(every)
			nettest.Must(t, v.whileLeading(v.Status().Term, func(node *raft.RawNode) {
				p.admit(node, func(bool) int { return room * cost([]byte{0}) }, 0)
			}))
			p.admitted = nil
		}
		for i := range 40 {
			if round(1, i/20*10); p.behind > 2*every {
				t.Fatalf("%d rounds after a stall began it is %v behind", i, p.behind)
			}
		}
		for range 20 {
			round(20, 10)
		}
		if p.behind < 10*every {
			t.Errorf("offered twice what it takes, it is %v behind", p.behind)
		}
	})
}
