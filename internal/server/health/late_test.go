package health

import (
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/sip"
)

func TestAServerWhoseEndsAnswerLateIsSlowToReplaceAnother(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{30 * time.Millisecond: 0, 140 * time.Millisecond: latePatience} {
		o, fenced := newOffice(t, 30, 0), false
		o.Fence = func(cluster.Server) { fenced = true }
		o.delay = func(sip.Flow) time.Duration { return delay }
		o.loop.Advance(5 * time.Second)
		o.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: cluster.Steady, Ends: cluster.ManySilent}
		o.NoteView()
		asked := o.Now()
		for !fenced && o.Now().Sub(asked) < time.Minute {
			o.loop.Advance(10 * time.Millisecond)
		}
		if took := o.Now().Sub(asked); took < want || took > want+3*ProbeEvery {
			t.Errorf("with answers after %v, it fenced the other after %v", delay, took)
		}
	}
}
