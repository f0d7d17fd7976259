package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

const opus = "111 opus/48000/2"

// only has an end refuse every offer without its one codec, and ring for the others.
func only(e *end, codec string) *end {
	e.Codecs = []string{codec}
	e.OnCall = func(c *calltest.Call) {
		if strings.Contains(string(c.Invite.Body()), strings.Fields(codec)[1]) {
			c.Ring()
		} else {
			c.Refuse(488, "")
		}
	}
	return e
}

func (w *world) stillRings(e *end) *calltest.Call {
	w.t.Helper()
	w.wait(time.Second)
	if len(e.Calls) == 0 || len(e.Calls) > 2 || e.Calls[len(e.Calls)-1].State == calltest.Down {
		w.failf("%s does not ring, after %d INVITEs", e.User, len(e.Calls))
	}
	return e.Calls[len(e.Calls)-1]
}

func TestAnEmergencyCallIsConvertedBetweenAnyTwoCodecsThoughTheMixersAreFull(t *testing.T) {
	for _, codecs := range [][]string{{pcmu, opus}, {pcma, opus, pcmu}, {pcma, pcmu}, {opus, pcmu, pcma}} {
		scripted(t, func(w *world) {
			for inc, server := range w.view.Servers {
				server.MixersFull = true
				w.view.Servers[inc] = server
			}
			service, caller := only(w.carrier("first"), codecs[0]), w.phone("100")
			caller.Codecs = codecs[1:]
			a := caller.Dial("911")
			b := w.stillRings(service)
			b.Answer()
			w.steadily("converted audio", func() bool { return a.State == calltest.Up && w.mayHear(a, b) && w.mayHear(b, a) })
		})
	}
}

func TestACallerWithOneLawReachesAnEndWithTheOther(t *testing.T) {
	for _, codecs := range [][]string{{opus, pcmu}, {pcmu}} {
		for _, number := range []string{"101", outside} {
			scripted(t, func(w *world) {
				ends, caller := map[string]*end{"101": only(w.phone("101"), pcma), outside: only(w.carrier("first"), pcma)}, w.phone("100")
				caller.Codecs = codecs
				a := caller.Dial(number)
				b := w.stillRings(ends[number])
				b.Answer()
				w.steadily("converted audio", func() bool { return a.State == calltest.Up && w.mayHear(a, b) && w.mayHear(b, a) })
			})
		}
	}
}

func TestEveryPhoneWithOnlyOpusIsRungAgainBesideOthers(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withGroup(directory.Group{Members: []directory.Destination{"100", "101", "102"}}))
		rung := []*end{only(w.phone("100"), pcmu), only(w.phone("100"), opus), only(w.phone("101"), opus), only(w.phone("102"), opus)}
		w.phone("125").Dial("200")
		for _, e := range rung {
			w.stillRings(e)
		}
	})
}

func TestATransfersTargetIsOfferedKeysAtTheRateOfG711(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.opusPhone("101"), w.carrier("second")
		_, b := w.connect(w.opusPhone("100"), "101", desk)
		b.Transfer(outside)
		expect(w, "an offer of keys at 8 kHz", strings.Contains(string(w.rings(carrier).Invite.Body()), "telephone-event/8000"), true)
	})
}

func TestAnOfferThatIsWidenedToOpusHasKeysAtItsRate(t *testing.T) {
	scripted(t, func(w *world) {
		app, caller := only(w.phone("101"), opus), w.phone("100")
		caller.Dial("101")
		expect(w, "keys at 48 kHz", strings.Contains(string(w.stillRings(app).Invite.Body()), "telephone-event/48000"), true)
	})
}

func TestAnEmergencyCallKeepsItsLocationInAWiderOffer(t *testing.T) {
	scripted(t, func(w *world) {
		service := only(w.carrier("first"), pcma)
		dialLocated(w.phone("101"), 10)
		expect(w, "the document", strings.Contains(string(w.stillRings(service).Invite.Body()), "pidf"), true)
	})
}
