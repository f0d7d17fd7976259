package call_test

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

// stallsAtFirstTrunk returns a call, and its legs to a trunk that has sent only 100 Trying and to the spare, which has too.
func (w *world) stallsAtFirstTrunk() (caller, stalled, spare *calltest.Call) {
	first, sameSwitch, second := w.carrier("first"), w.carrier("first"), w.carrier("second")
	first.OnCall, second.OnCall = (*calltest.Call).Trying, (*calltest.Call).Trying
	caller = w.phone("100").Dial(outside)
	w.wait(9900 * time.Millisecond)
	expect(w, "the spare's calls before its time", len(second.Calls), 0)
	w.wait(time.Second)
	if len(second.Calls) != 1 || len(sameSwitch.Calls) != 0 {
		w.failf("the spare has %d calls, and the first trunk's other host %d", len(second.Calls), len(sameSwitch.Calls))
	}
	sameSwitch.OnCall = func(c *calltest.Call) { c.Refuse(503, "") }
	return caller, first.Calls[0], second.Calls[0]
}

func TestOfAStalledTrunkAndItsSpareTheFirstToRingKeepsTheCall(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		for winner := range 2 {
			scripted(t, func(w *world) {
				w.others = map[call.Scope]int{"tenant/acme": directory.Tenant{}.Lines() - 1} // The two take one line.
				a, stalled, spare := w.stallsAtFirstTrunk()
				if takeover {
					w.takeOver()
				}
				legs := []*calltest.Call{stalled, spare}
				legs[winner].Ring()
				w.clears(legs[1-winner])
				w.wait(30 * time.Second)
				legs[winner].Answer()
				w.talks(a, legs[winner])
			})
		}
	}
}

func TestASlowTrunkKeepsTheCallThatItsSpareCannotTake(t *testing.T) {
	scripted(t, func(w *world) {
		a, stalled, spare := w.stallsAtFirstTrunk()
		spare.Refuse(503, "")
		w.wait(20 * time.Second)
		stalled.Answer()
		w.talks(a, stalled)
	})
}

func TestTheCalleesRefusalOnTheSpareEndsAStalledCallOnlyAfterAWhile(t *testing.T) {
	for _, answers := range []bool{false, true} {
		scripted(t, func(w *world) {
			a, stalled, spare := w.stallsAtFirstTrunk()
			spare.Refuse(486, "")
			w.wait(19 * time.Second)
			if answers {
				stalled.Ring()
				w.wait(10 * time.Second)
				stalled.Answer()
				w.talks(a, stalled)
				return
			}
			w.wait(time.Second)
			w.refused(a, 486, "busy")
			w.clears(stalled)
		})
	}
}

func TestALostRingingIsNoStall(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		scripted(t, func(w *world) {
			first, second := w.carrier("first"), w.carrier("second")
			first.OnCall = func(c *calltest.Call) { c.Trying(); c.Ring() }
			w.garble = func(data []byte) []byte {
				if bytes.HasPrefix(data, []byte("SIP/2.0 180")) {
					return nil
				}
				return data
			}
			a := w.phone("100").Dial(outside)
			w.wait(3 * time.Second)
			if w.garble = nil; takeover {
				w.takeOver()
			}
			w.wait(time.Minute)
			expect(w, "the caller's status and the spare's calls", [2]int{a.Status, len(second.Calls)}, [2]int{180, 0})
		})
	}
}

func TestAnHeirFindsAStall(t *testing.T) {
	scripted(t, func(w *world) {
		first, second := w.carrier("first"), w.carrier("second")
		first.OnCall = (*calltest.Call).Trying
		w.phone("100").Dial(outside)
		w.wait(5 * time.Second)
		w.takeOver()
		w.wait(12 * time.Second)
		expect(w, "the spare's calls", len(second.Calls), 1)
	})
}
