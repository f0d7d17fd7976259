package call_test

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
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
