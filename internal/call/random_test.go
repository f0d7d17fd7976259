package call_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
)

var walks = flag.Int("walks", 400, "how many random walks to take")

func pick[T any](random *rand.Rand, list ...T) T { return list[random.IntN(len(list))] }

// TestRandomWalks has ends do anything at any time, through faults. In every other walk their messages are
// also lost and garbled. Whatever happens, no step may panic or spin, and each call must go with one record.
func TestRandomWalks(t *testing.T) {
	t.Parallel()
	for seed := range *walks {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, []fault{none, none, crashFixed}[seed/2%3], -1-seed).walk(seed%2 == 1)
		})
	}
}

func (w *world) walk(garbled bool) {
	for _, extension := range []string{"100", "101", "101", "102", "110", "121"} {
		w.phone(extension)
	}
	w.overTLS(w.phone("103")).SRTP = true
	w.carrier("first").OnRequest = challenge
	w.carrier("second").Codecs = []string{"8 PCMA/8000", "0 PCMU/8000"}
	w.carrier("voicemail").Codecs = []string{"8 PCMA/8000"}
	w.ends[0].Headers = "Require: 100rel\r\nSupported: timer\r\nSession-Expires: 90\r\n"
	if garbled {
		w.garble = w.mutate
	}
	for range 120 {
		w.act()
		w.wait(pick(w.random, 0, time.Millisecond, latency, 2*latency, 3*latency, 300*time.Millisecond, time.Second))
	}
	w.garble = nil
	for range 3 { // Hanging up can make a transfer ring back.
		for _, e := range w.ends {
			for _, c := range e.Calls {
				c.HangUp()
			}
		}
		w.wait(2 * time.Minute)
	}
	ids := map[ident.CallID]bool{}
	for _, r := range w.records {
		ids[r.ID] = true
	}
	if len(w.stored) > 0 || len(ids) != len(w.records) || len(ids) != len(w.gone) {
		w.failf("%d calls are left, and %d went with %d records", len(w.stored), len(w.gone), len(w.records))
	}
	for _, e := range w.ends {
		// A request can cross the end of its call, and rightly get 481.
		faults := slices.DeleteFunc(e.Faults, func(fault string) bool { return strings.Contains(fault, ": 481 for ") })
		if !garbled && w.fault == none && len(faults) > 0 {
			w.failf("%s", faults)
		}
	}
}

func (w *world) act() {
	e := pick(w.random, w.ends...)
	number := pick(w.random, "100", "101", "102", "103", "110", "120", "121", "122", "200", "201", "911", outside, reception, "+13125550200")
	live := slices.DeleteFunc(slices.Clone(e.Calls), func(c *calltest.Call) bool { return c.State == calltest.Down })
	switch n := w.random.IntN(100); {
	case n < 8:
		w.disturb(e)
	case len(live) == 0 && n < 20:
		e.DialWith(number, "")
	case len(live) == 0 || n < 16:
		e.Dial(number)
	default:
		w.actIn(pick(w.random, live...), pick(w.random, live...), number)
	}
}

func (w *world) actIn(c, other *calltest.Call, number string) {
	switch {
	case c.State == calltest.Up:
		pick(w.random,
			func() { c.Hold(!c.Holding) }, func() { c.ReinviteWith("") }, c.Reinvite, c.HangUp,
			func() { c.Transfer(number) }, func() { c.TransferTo(other) }, func() { c.TransferTo(other) },
			func() { c.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "1") },
		)()
	case c.Invite != nil:
		pick(w.random, c.Answer, c.Answer, c.Answer, c.Answer, func() { c.Progress(false) }, func() { c.Refuse(pick(w.random, 486, 503, 404), "") },
			func() { c.Refuse(302, fmt.Sprintf("Contact: <sip:%s@acme.test>\r\n", number)) })()
	case w.random.IntN(4) == 0:
		c.HangUp()
	}
}

func (w *world) disturb(e *end) {
	if w.down {
		return
	}
	pick(w.random,
		func() { w.crash(gap) }, w.handOver, func() { w.strike(holderCrash) }, func() { w.strike(w.fault) }, func() { w.suspend(2 * time.Second) },
		func() {
			if calls := w.calls(); len(calls) > 0 {
				h := pick(w.random, calls...)
				for _, spec := range h.anchors[:min(1, len(h.anchors))] {
					w.feed(h, pick[call.Event](w.random, call.AnchorLost{Anchor: spec.Anchor}, call.HangUp{}, call.JoinFailed{}, call.FlowFailed{Flow: e.Flow}))
				}
			}
		},
	)()
}

func (w *world) mutate(data []byte) []byte {
	swaps := [][2]string{
		{"200 Scripted", "183 Scripted"}, {"180 Scripted", "200 Scripted"}, {"200 Scripted", "481 Scripted"}, {"200 Scripted", "407 Scripted"},
		{"180 Scripted", "100 Scripted"}, {"INFO", "PRACK"}, {"INVITE", "UPDATE"}, {"CANCEL", "BYE"}, {"ACK", "BYE"}, {"REFER", "CANCEL"},
		{"RTP/AVP", "RTP/SAVP"}, {"m=audio", "m=video"}, {"application/sdp", "application/sdq"}, {"Contact:", "Contract:"}, {"PCMU", "G729"},
		{"tag=198", "tag=199"}, {"CSeq: ", "CSeq: 1"}, {"198.51.100", "0.0.0.0000"}, {" 0 101", " 3 101"},
	}
	switch n := w.random.IntN(10); {
	case n == 0:
		return nil
	case n < 5:
		swap := pick(w.random, swaps...)
		return bytes.ReplaceAll(data, []byte(swap[0]), []byte(swap[1]))
	}
	return data
}
