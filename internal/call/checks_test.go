package call_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
)

// patience is how long any one thing may take after a fault. It is far below SIP's timeouts, so that nothing
// passes by timing out.
const patience = 8 * time.Second

const (
	reception = "+13125550100"
	outside   = "+14155550123"
)

func provisioning() directory.File {
	phones := []directory.Phone{
		{Extension: "100", Name: "Reception", EmergencyCallerID: "+13125550911"}, {Extension: "101"}, {Extension: "102"}, {Extension: "103"},
		{Extension: "110", SRTP: true},
		{Extension: "120", Forward: &directory.Forward{Always: outside}},
		{Extension: "121", RingSeconds: 3, Forward: &directory.Forward{Busy: "101", NoAnswer: "sip:box@voicemail.test", Unreachable: "102"}},
		{Extension: "122", Forward: &directory.Forward{Always: "123"}}, {Extension: "123", Forward: &directory.Forward{Always: "122"}},
		{Extension: "124", DoNotDisturb: true}, {Extension: "125", Withhold: true},
	}
	for i := range phones {
		phones[i].Password = "a long enough secret"
	}
	return directory.File{
		Tenants: []directory.Tenant{{
			Name: "acme", Domain: "acme.test", CallerID: reception, Phones: phones,
			Groups: []directory.Group{
				{Extension: "200", Members: []directory.Destination{"101", "102", "103"}},
				{Extension: "201", Members: []directory.Destination{"101", "102"}, InOrder: true, RingSeconds: 3},
			},
			Numbers: []directory.Number{
				{Number: reception, Destination: "100"}, {Number: "+13125550120", Destination: "120"}, {Number: "+13125550200", Destination: "200"},
			},
		}},
		Trunks: []directory.Trunk{
			{Name: "first", Host: "first.test", Username: "acme", Password: "the trunk's secret"}, {Name: "second", Host: "second.test", NumberFormat: "national"},
		},
		Routes:    []directory.Route{{Prefix: "+", Trunks: []string{"first", "second"}}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"first"}}},
	}
}

// dropped ends a script early: the loss of a fixed address cleared a call that was still ringing, as it may.
type dropped struct{}

// play runs a script, hangs up whatever is left, and checks all that must hold after any call.
func play(t testing.TB, f fault, at int, script func(*world)) *world {
	t.Helper()
	w := newWorld(t, f, at)
	func() {
		defer func() {
			if r := recover(); r != nil && r != (dropped{}) {
				t.Log(w.log.String())
				panic(r)
			}
		}()
		script(w)
	}()
	w.finish()
	return w
}

// scripted runs a script that brings its own faults.
func scripted(t *testing.T, script func(*world)) { t.Helper(); play(t, none, -1, script) }

func (w *world) finish() {
	w.t.Helper()
	for _, e := range w.ends {
		for _, c := range e.Calls {
			if c.Invite == nil {
				c.HangUp()
			}
		}
	}
	w.wait(2 * time.Second)
	for _, h := range w.calls() {
		if len(h.machine.Absorbed()) > 0 || len(w.ends) > 2 { // A transfer can leave two callees together.
			w.hangUpOne(h)
		}
	}
	w.wait(70 * time.Second)
	if slices.ContainsFunc(w.ends, func(e *end) bool { return e.Off && e.Flow.Transport != sip.UDP }) {
		w.wait(time.Minute) // Our BYE waits 2 minutes for a phone to reconnect.
	}
	if len(w.hosted)+len(w.stored) > 0 {
		w.failf("%d calls are left in the store", len(w.stored))
	}
	dialled := 0
	for _, e := range w.ends {
		for _, c := range e.Calls {
			if c.State != calltest.Down && !e.Off {
				w.failf("%s is stuck in a call that is %s", e.User, c.State)
			}
			if c.Invite == nil && c.Status != 408 {
				dialled++
				w.recordOf(c)
			}
			w.checkBilling(e, c)
			if w.fault != crashFixed && slices.ContainsFunc(e.Calls, func(other *calltest.Call) bool { return other != c && other.ID == c.ID }) {
				w.failf("%s was rung twice", e.User)
			}
		}
		if len(e.Faults) > 0 {
			w.failf("%s", strings.Join(e.Faults, "\n"))
		}
	}
	if w.gone[placedID] {
		dialled++
	}
	ids := map[ident.CallID]bool{}
	for _, r := range w.records {
		ids[r.ID] = true
	}
	if len(ids) != len(w.records) || len(ids) != dialled {
		w.failf("%d calls gave %d records under %d ids", dialled, len(w.records), len(ids))
	}
}

func (w *world) hangUpOne(h *hosted) {
	for _, e := range w.ends {
		for _, c := range e.Calls {
			if c.State == calltest.Up && slices.ContainsFunc(h.anchors, func(s media.Spec) bool { return s.Anchor == c.Server.Anchor }) {
				c.HangUp()
				return
			}
		}
	}
}

// checkBilling requires each of a carrier's dialogs in exactly one record.
func (w *world) checkBilling(e *end, c *calltest.Call) {
	w.t.Helper()
	n := 0
	for _, r := range w.records {
		for _, leg := range r.Legs {
			if leg.SIPCallID == c.ID {
				n++
			}
		}
	}
	if e.caller.Trunk != "" && n != 1 && c.Status != 408 {
		w.failf("a leg to %s is in %d records", e.caller.Trunk, n)
	}
}

func (w *world) recordOf(c *calltest.Call) *records.Record {
	w.t.Helper()
	var found *records.Record
	w.await("a record", func() bool {
		i := slices.IndexFunc(w.records, func(r *records.Record) bool { return r.SIPCallID == c.ID })
		if i >= 0 {
			found = w.records[i]
		}
		return i >= 0
	})
	return found
}

func (w *world) await(what string, done func() bool) {
	w.t.Helper()
	if w.until(patience, done) {
		return
	}
	w.allowDrop()
	w.failf("waited in vain for %s", what)
}

func (w *world) allowDrop() {
	if w.fault == crashFixed &&
		slices.ContainsFunc(w.records, func(r *records.Record) bool { return r.Cause == "server_lost" && r.AnsweredAt == nil }) {
		panic(dropped{})
	}
}

func expect[T comparable](w *world, what string, got, want T) {
	w.t.Helper()
	if got != want {
		w.allowDrop()
		w.failf("%s is %v, not %v", what, got, want)
	}
}

func near(w *world, what string, ms int64, want time.Duration) {
	w.t.Helper()
	if (time.Duration(ms)*time.Millisecond - want).Abs() > time.Second {
		w.failf("%s is %d ms, not about %v", what, ms, want)
	}
}

// rings returns the call with which an end is ringing, once it has settled: a takeover may have to dial again.
func (w *world) rings(e *end) *calltest.Call {
	w.t.Helper()
	ringing := func() bool {
		return len(e.Calls) > 0 && e.Calls[len(e.Calls)-1].State == calltest.Early && e.Calls[len(e.Calls)-1].Invite != nil
	}
	w.await(e.User+" to ring", ringing)
	w.wait(600 * time.Millisecond)
	w.await(e.User+" to go on ringing", ringing)
	return e.Calls[len(e.Calls)-1]
}

// connect places a call, answers it and waits for its audio.
func (w *world) connect(from *end, number string, to *end) (caller, callee *calltest.Call) {
	w.t.Helper()
	caller = from.Dial(number)
	callee = w.rings(to)
	callee.Answer()
	w.talks(caller, callee)
	return caller, callee
}

// anchorOf returns the anchor to which an end sends, if that works and sends to the end with the right keys.
func (w *world) anchorOf(c *calltest.Call) (media.Spec, bool) {
	for _, h := range w.hosted {
		for _, s := range h.anchors {
			if s.Anchor == c.Server.Anchor && w.view.Reachable(s.Anchor.Addr()) && w.keyedFor(c, &s) {
				return s, c.State != calltest.Down
			}
		}
	}
	return media.Spec{}, false
}

func (w *world) hears(listener, speaker *calltest.Call) bool {
	to, open := w.anchorOf(listener)
	from, sending := w.anchorOf(speaker)
	// The speaker sends the first of the server's codecs that it has, under the server's number.
	i := slices.IndexFunc(speaker.Server.Codecs, func(codec string) bool {
		return slices.ContainsFunc(speaker.Codecs(), func(own string) bool { return strings.Fields(own)[1] == strings.Fields(codec)[1] })
	})
	return open && sending && to.Peer == from.Anchor && from.Peer == to.Anchor && !to.Mute && !to.Music.On && !listener.Held &&
		i >= 0 && slices.Contains(listener.Codecs(), speaker.Server.Codecs[i])
}

// steadily waits for something to hold, and to hold again after the repairs of a fault that came just then.
func (w *world) steadily(what string, holds func() bool) {
	w.t.Helper()
	w.await(what, holds)
	w.wait(time.Second)
	w.await(what+", a second later", holds)
}

func (w *world) talks(a, b *calltest.Call) {
	w.t.Helper()
	w.steadily("audio both ways", func() bool {
		return a.State == calltest.Up && b.State == calltest.Up && w.hears(a, b) && w.hears(b, a)
	})
}

func (w *world) holds(holder, held *calltest.Call) {
	w.t.Helper()
	w.steadily("music on hold", func() bool {
		muted, _ := w.anchorOf(holder)
		music, open := w.anchorOf(held)
		return holder.Held && muted.Mute && open && music.Music.On
	})
}

func (w *world) clears(calls ...*calltest.Call) {
	w.t.Helper()
	w.await("the ends to be cleared", func() bool {
		return !slices.ContainsFunc(calls, func(c *calltest.Call) bool { return c.State != calltest.Down })
	})
}

// refused requires that a call fails with the status, and is recorded with the cause.
func (w *world) refused(c *calltest.Call, status int, cause string) {
	w.t.Helper()
	w.clears(c)
	expect(w, "the status", c.Status, status)
	r := w.recordOf(c)
	expect(w, "the cause", r.Cause, cause)
	expect(w, "the billed time", r.BillableMS, 0)
}

func (w *world) notified(c *calltest.Call, status string) {
	w.t.Helper()
	w.await("a NOTIFY with "+status, func() bool { return slices.Contains(c.Notified, status) })
}

func nextPort(audio netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(audio.Addr(), audio.Port()+100)
}
