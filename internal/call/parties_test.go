package call_test

import (
	"fmt"
	"testing"
)

func TestALiveCallNamesThePhoneThatAnsweredForANumber(t *testing.T) {
	scripted(t, func(w *world) {
		w.connect(w.carrier("first"), reception, w.phone("100"))
		expect(w, "the other parties", fmt.Sprint(w.calls()[0].machine.Summary().Parties), "[100]")
	})
}
