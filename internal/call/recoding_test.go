package call_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
)

func TestACallerThatHasOnlyAnsweredIsAskedForItsCodecsBeforeAnAgentRings(t *testing.T) {
	for recorded, codecs := range map[bool][]string{true: {g729, pcmu}, false: {g729}} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{Record: directory.RecordAlways})
			carrier, seller, agent := w.carrier("first"), w.phone("100"), w.phone("101")
			carrier.Codecs, seller.Codecs, agent.Codecs = []string{g729}, []string{g729}, []string{g729, pcmu}
			a, customer := w.connect(seller, outside, carrier)
			carrier.Codecs = codecs
			a.Transfer("600")
			w.hint("101")
			b := w.rings(agent)
			expect(w, "the first codec that the agent is offered", b.Server.Codecs[0], codecs[len(codecs)-1])
			b.Answer()
			w.wait(5 * time.Second)
			w.talks(customer, b)
			expect(w, "that the gap has ended in "+w.recordings(), !strings.HasSuffix(w.recordings(), "codec"), recorded)
		})
	}
}

func TestAWaitingCallerIsAskedForOtherCodecsHoweverItsOfferFailed(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		carrier, first := w.carrier("second"), w.phone("101")
		carrier.Codecs = []string{g729}
		a := carrier.Dial(queueNumber)
		w.hint("101")
		carrier.Codecs = []string{g729, pcmu}
		w.rings(first).Refuse(503, "")
		w.hearsMusic(a)
		w.serve(a, w.phone("102"))
	})
}

func TestACallerThatHasTakenG711StillReachesAnAgentWithOnlyItsFirstCodec(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		carrier, agent := w.carrier("second"), w.phone("102")
		carrier.Codecs, agent.Codecs = []string{g729}, []string{g729}
		first, a := w.phone("101"), carrier.Dial(queueNumber)
		w.hint("101")
		carrier.Codecs = []string{g729, pcmu}
		w.rings(first).Refuse(486, "")
		w.hearsMusic(a)
		w.serve(a, agent)
	})
}

func TestAnEndThatHasAnsweredWithOneLawMayBeRecordedInTheOther(t *testing.T) {
	const pcma = "8 PCMA/8000"
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{Record: directory.RecordAlways})
		carrier, seller, agent := w.carrier("first"), w.phone("100"), w.phone("101")
		carrier.Codecs, seller.Codecs, agent.Codecs = []string{g729}, []string{g729}, []string{g729}
		a, customer := w.connect(seller, outside, carrier)
		carrier.Codecs = []string{g729, pcmu}
		a.Transfer("600")
		w.hint("101")
		b := w.rings(agent)
		b.Answer()
		carrier.Codecs, agent.Codecs = []string{g729, pcmu, pcma}, []string{g729, pcma}
		agent.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && !slices.Contains(customer.Server.Codecs, g729) {
				t.Error("the agent is asked to change before the two share a codec")
			}
			return 0, ""
		}
		w.wait(5 * time.Second)
		w.talks(customer, b)
		expect(w, "that the gap goes on in "+w.recordings(), strings.HasSuffix(w.recordings(), "codec"), false)
	})
}
