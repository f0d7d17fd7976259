package lamps

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

const pbx, noMessages = "203.0.113.1", "Messages-Waiting: no\r\nVoice-Message: 0/8\r\n"

func TestMessageLampTakesAnyFlowThatWorks(t *testing.T) {
	w := newWorld(t, 1)
	desk := w.device("100", 1)
	desk.deadFlows = []sip.Flow{{Local: netip.AddrPortFrom(addressOf(2), 5060), Remote: netip.MustParseAddrPort("198.51.100.9:1")}}
	w.tell(pbx, "100", waiting)
	w.want("the lamp", desk.unasked, waiting)
	w.Advance(2 * time.Second)
	w.want("the errands", len(w.errands), 0)
}

func TestMessageLampOutlivesTheLossOfAnyServer(t *testing.T) {
	// The feature server talks to server 3.
	for _, c := range []struct{ holder, lost ident.Incarnation }{{1, 1}, {3, 3}, {1, 3}} {
		w := newWorld(t, 1)
		w.Advance(time.Minute)
		desk := w.device("100", c.holder)
		desk.deaf = true
		w.want("the answer", w.tell(pbx, "100", waiting).status, 200)
		w.services[c.holder].notifier.drop(w.services[c.holder].notifier.find(topic{summaryEvent, Phone{"acme", "100"}}, func(*subscription) bool { return true }))
		w.move(c.lost, 2, true)
		desk.deaf = false
		w.Advance(5 * time.Second)
		w.want(fmt.Sprint("the lamp and the errands, with ", c), fmt.Sprint(desk.unasked, len(w.errands)), waiting+"0")
	}
}

func TestLateCopyNeverSetsAnOldMessageLamp(t *testing.T) {
	for _, away := range []time.Duration{2 * time.Second, 5 * time.Minute} {
		w := newWorld(t, 1)
		desk := w.device("100", 1)
		desk.deaf = true
		w.tell(pbx, "100", noMessages)
		w.Advance(away)
		desk.deaf = false
		w.tell(pbx, "100", waiting)
		for range 100 {
			w.want("the lamp", desk.unasked, waiting)
			w.Advance(400 * time.Millisecond)
		}
	}
}

func TestNoMessageLampStaysWrong(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(t, seed)
		w.loss = 0.3
		desk, last := w.device("100", ident.Incarnation(1+seed%servers)), ""
		for step := range 8 {
			last = fmt.Sprintf("Messages-Waiting: yes\r\nVoice-Message: %d/0\r\n", 1+step)
			w.Advance(time.Duration(w.rand.IntN(3000)) * time.Millisecond)
			for said := w.tell(pbx, "100", last, slices.Repeat([]string{"Subject: x"}, step)...); said.status != 200; {
				w.Advance(time.Millisecond)
			}
		}
		w.move(ident.Incarnation(1+seed/servers%2*2), 2, true)
		w.Advance(5 * time.Second)
		w.loss = 0
		w.Advance(time.Minute)
		w.want(fmt.Sprint("with seed ", seed, ", the lamp and the errands"), fmt.Sprint(desk.unasked, len(w.errands)), last+"0")
	}
}
