package call_test

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/provision/directory"
)

func TestEndsThatHaveOnlyAnsweredAreAskedForACodecThatCanBeRecorded(t *testing.T) {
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
			b.Answer()
			w.wait(5 * time.Second)
			w.talks(customer, b)
			expect(w, "that the gap has ended in "+w.recordings(), !strings.HasSuffix(w.recordings(), "codec"), recorded)
		})
	}
}
