package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/leg"
)

func TestAReinviteAndItsAnswerToAChallengeTakeEarlierTurns(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		_, b := w.connect(w.phone("100"), outside, carrier)
		refuseInvites(carrier, 1, sipgo.StatusUnauthorized, "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\"\r\n")
		h := w.calls()[0]
		booker := h.machine.(call.Booker)
		h.machine = crowded{h.machine}
		w.feed(h, call.Moved{IP: carrier.Flow.Local.Addr()})
		for range 2 {
			bookings := booker.Bookings()
			expect(w, "the bookings", len(bookings), 1)
			expect(w, "whether it has moved", booker.Rebook(bookings[0], w.now.Add(time.Second)), true)
			expect(w, "whether the old turn moves again", booker.Rebook(bookings[0], w.now), false)
			w.feed(h, call.Tick{})
			w.wait(2 * time.Second)
		}
		expect(w, "the re-INVITEs", b.Reinvites, 1)
	})
}

func TestAChallengedReinviteOfAnEndWithoutAudioStaysUrgent(t *testing.T) {
	for fault, want := range map[fault][]leg.Urgency{crashFixed: {leg.Silent, leg.Silent}, crashSent: {leg.Patient, leg.Pressed}} {
		w := newWorld(t, fault, -1)
		carrier := w.carrier("first")
		w.connect(w.phone("100"), outside, carrier)
		refuseInvites(carrier, 1, sipgo.StatusUnauthorized, "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\"\r\n")
		w.turnEvery, w.lastTurn = 2*time.Second, w.now.Add(time.Second)
		w.strike(fault)
		for _, urgency := range want { // Before the challenge, and after it.
			w.wait(2 * time.Second)
			bookings := w.calls()[0].machine.(call.Booker).Bookings()
			expect(w, "the bookings", len(bookings), 1)
			expect(w, "the urgency", bookings[0].Urgency, urgency)
		}
	}
}
