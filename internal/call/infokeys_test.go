package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
)

// A phone sends its next INFO only once it has the 200 to its last, which waits for the save.
func TestThePauseAfterAnInfoKeyCountsFromItsAnswer(t *testing.T) {
	w := newWorld(t, none, -1)
	w.withMenus()
	a := w.phone("101").Dial("500")
	w.told(a, "main")
	w.signal(a, "210")
	const save = 4 * time.Second
	env, machine := w.env(), w.calls()[0].machine
	env.SentAt, env.Now = w.now.Add(save), w.now.Add(save)
	expect(w, "the checks that end an entry, as the 200 leaves", len(machine.Step(env, call.Tick{}).Ask), 0)
	env.Now = env.Now.Add(3 * time.Second)
	expect(w, "those after a pause", len(machine.Step(env, call.Tick{}).Ask), 1)
}

func TestKeysAreTakenFromAPhoneThatCountsItsRequestsInTwos(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus()
		noneRang, desk, caller := w.decoys("100", "210", "10"), w.phone("2100"), w.phone("101")
		caller.SkipsSeq = 1
		a := caller.Dial("500")
		w.told(a, "main")
		w.signal(a, "2100") // Its first step cannot be told from a lost key.
		w.told(a, "enter_again")
		w.putThrough(a, "main", "2100", w.signal, desk)
		noneRang()
	})
}

func TestKeysThatAStallHasRefusedSpoilTheEntry(t *testing.T) {
	w := newWorld(t, none, -1)
	w.withMenus()
	noneRang, caller := w.decoys("100", "210", "10"), w.phone("101")
	a := caller.Dial("500")
	w.told(a, "main")
	w.signal(a, "210")
	last := w.intercept(caller, func() { w.signal(a, "0") })
	h := w.calls()[0]
	w.apply([]*hosted{h}, call.Effects{Send: h.machine.Reassure(w.env(), last)})
	w.feed(h, last)
	w.told(a, "enter_again")
	noneRang()
}
