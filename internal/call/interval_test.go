package call_test

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"stayline/internal/base/level"

	"stayline/internal/call/calltest"
	"stayline/internal/call/liveness"
	"stayline/internal/records"
)

var billedCalls = flag.Int("bills", 1000, "how many random calls to bill")

// TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt ends random calls around faults, of some of which the call is never told.
// It holds each leg's bill against the time for which its end was in the dialog.
func TestEachLegLastedAsLongAsItsBillSaysWithinItsDoubt(t *testing.T) {
	t.Parallel()
	for seed := range *billedCalls {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, none, -1-seed).billRandomCall()
		})
	}
}

// party is an end with the truth about its dialog.
type party struct {
	*end
	call         *calltest.Call
	manner       manner
	began, ended time.Time
}

type manner string

const (
	talks       manner = "talks"
	neverTalks  manner = "never talks"
	pausesOften manner = "pauses often"
	mutes       manner = "mutes"
	holds       manner = "holds"
)

func (w *world) follow(p *party) {
	switch {
	case p.began.IsZero() && p.call.State == calltest.Up:
		p.began = w.now
	case p.call.State == calltest.Down || p.Off:
		p.ended = w.now
		return
	case p.manner == pausesOften:
		p.silent = w.now.Sub(p.began)%(3*time.Second) > 2*time.Second
	}
	w.after(5*latency, func() { w.follow(p) })
}

func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(most)))
}

func (w *world) billRandomCall() {
	w.trunksPulse, w.pulseCrowd = w.random.IntN(2) == 0, pick(w.random, 1.0, 1, 3)
	phone, carrier := &party{end: w.phone("100")}, &party{end: w.carrier("first")}
	parties := []*party{phone, carrier}
	for _, p := range parties {
		p.manner = pick(w.random, talks, talks, talks, neverTalks, pausesOften, mutes, holds)
		p.silent = p.manner == neverTalks
	}
	if w.random.IntN(4) == 0 {
		carrier.OnRequest = challenge
	}
	if w.random.IntN(4) == 0 {
		w.lose(" OPTIONS\r\n")
	}
	phone.call = phone.Dial(outside)
	carrier.call = w.rings(carrier.end)
	carrier.call.Answer()
	w.follow(phone)
	w.follow(carrier)
	w.wait(3 * time.Second)
	for _, p := range parties {
		if p.silent = p.silent || p.manner == mutes; p.manner == holds {
			p.call.Hold(true)
			w.wait(2 * time.Second)
		}
	}
	w.wait(12*time.Second + w.upTo(90*time.Second))

	w.random.Shuffle(2, func(i, j int) { parties[i], parties[j] = parties[j], parties[i] })
	leaver, other, vanishes := parties[0], parties[1], w.random.IntN(3) == 0
	lasts := pick(w.random, gap, 2*time.Second, 6*time.Second)
	trouble := pick(w.random, "none", "crash", "crash", "suspension", "handover", "lost messages")
	struck := w.now.Add(w.upTo(2 * time.Second))
	w.after(struck.Sub(w.now), map[string]func(){
		"none":       func() {},
		"crash":      func() { w.crash(lasts) },
		"suspension": func() { w.suspend(lasts) },
		"handover":   w.handOver,
		"lost messages": func() {
			other.broken = other.Flow
			w.after(lasts, func() { other.broken.Local = address(9) })
		},
	}[trouble])
	w.wait(time.Second)
	if leaver.Off = vanishes; !vanishes {
		leaver.call.HangUp()
	}
	w.note("%s, who %s, leaves %s, who %s; vanishing: %t; trouble: %s for %v", leaver.User, leaver.manner, other.User, other.manner, vanishes, trouble, lasts)
	w.until(5*time.Minute, func() bool { return len(w.records) > 0 && !other.ended.IsZero() && !leaver.ended.IsZero() })

	record := w.recordOf(phone.call)
	for i, p := range []*party{phone, carrier} {
		w.checkInterval(p, record.Legs[i], struck, trouble == "none" && p.manner == talks)
	}
}

func (w *world) checkInterval(p *party, leg records.Leg, struck time.Time, witnessed bool) {
	length, billed, doubt := p.ended.Sub(p.began), time.Duration(leg.BillableMS)*time.Millisecond, time.Duration(leg.DoubtMS)*time.Millisecond
	var wrong string
	switch {
	case (billed - length).Abs() > max(doubt, liveness.Precision):
		wrong = "outside its doubt"
	case billed-length > liveness.Precision:
		wrong = "too long"
	case min(length, struck.Sub(p.began))-billed > liveness.ProofAge+liveness.Precision:
		wrong = "by a proof that is too old"
	case witnessed && doubt > 0:
		wrong = "with a needless doubt"
	default:
		return
	}
	w.failf("%s is billed %s: %v with a doubt of %v, and lasted %v", p.User, wrong, billed, doubt, length)
}

func TestCallThatWasLiveInAnUpgradeKeepsItsBillThroughALaterCrash(t *testing.T) {
	scripted(t, func(w *world) {
		w.view.Level = level.Four
		carrier := w.carrier("first")
		a, _ := w.connect(w.phone("100"), outside, carrier)
		w.wait(10 * time.Second)
		saves := w.saves
		w.view.Level = level.Five
		w.wait(3 * time.Minute)
		expect(w, "that the upgrade took one or two saves", w.saves > saves && w.saves <= saves+2, true)
		went := w.now
		carrier.Off = true
		w.crash(gap)
		w.wait(time.Minute)
		expect(w, "that it is at most 30 s short", went.Sub(w.recordOf(a).EndedAt) <= liveness.ProofAge, true)
	})
}

func TestSilentLegsThatTakeTurnsAtPulsesAreBilledToTheirLastAndSeldomSaved(t *testing.T) {
	for _, crowd := range []float64{1.5, 10} {
		scripted(t, func(w *world) {
			w.trunksPulse, w.pulseCrowd = true, crowd
			carrier, turn := w.carrier("first"), time.Duration(crowd*float64(700*time.Millisecond))
			a, b := w.connect(w.phone("100"), outside, carrier)
			b.Hold(true)
			w.wait(20 * time.Second)
			saves, probes := w.saves, len(carrier.Requests(sipgo.OPTIONS))
			w.wait(2 * time.Minute)
			expect(w, "that it is saved at most every 20 s", w.saves-saves <= 6, true)
			expect(w, "that it keeps to its turns", len(carrier.Requests(sipgo.OPTIONS))-probes <= int(2*time.Minute/turn)+1, true)
			b.State = calltest.Down
			went := w.now
			w.wait(turn)
			expect(w, "that it is billed to its last turn", went.Sub(w.recordOf(a).EndedAt) <= turn, true)
		})
	}
}

func TestPhoneThatAnswersBeforeOurCancelCanLeaveIsBilled(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a := w.carrier("first").Dial(reception)
		b := w.rings(desk)
		desk.broken = desk.Flow
		a.HangUp()
		w.wait(5 * latency)
		w.suspend(9 * time.Second)
		w.wait(time.Second)
		b.Answer()
		answered := w.now
		w.wait(8 * time.Second)
		desk.broken.Local = address(9)
		w.clears(b)
		lasted := w.now.Sub(answered)
		r := w.recordOf(a)
		expect(w, "the call's bill", r.BillableMS, 0)
		covered := func(l records.Leg) bool {
			return l.SIPCallID == b.ID && l.BillableMS+l.DoubtMS >= lasted.Milliseconds()
		}
		expect(w, "that the phone's leg covers its time", slices.ContainsFunc(r.Legs, covered), true)
	})
}

func TestCalleeThatAnswersBeforeItsRingingIsReadIsBilled(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		w.lose("SIP/2.0 180")
		a := w.carrier("first").Dial(reception)
		b := w.rings(desk)
		a.HangUp()
		w.wait(5 * latency)
		w.suspend(5 * time.Second)
		b.Answer()
		w.wait(5 * time.Second)
		w.clears(b)
		if !slices.ContainsFunc(w.recordOf(a).Legs, func(l records.Leg) bool { return l.SIPCallID == b.ID && l.BillableMS+l.DoubtMS >= 5000 }) {
			t.Error("a leg of over 5 s is billed nothing, with no doubt")
		}
	})
}

// Our ACK and BYE wait for the store, and the callee hears silence meanwhile.
func TestCalleeThatAnswersAsOurCancelLeavesIsBilledNothingWithATrueDoubt(t *testing.T) {
	for _, wait := range []time.Duration{0, 3 * time.Second} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a := w.carrier("first").Dial(reception)
			b := w.rings(desk)
			desk.broken = desk.Flow
			a.HangUp()
			w.wait(5 * latency)
			b.Answer()
			w.wait(wait)
			desk.broken.Local = address(9)
			w.clears(b)
			line := w.recordOf(a).Legs[1]
			expect(w, "the leg's bill", line.BillableMS, 0)
			expect(w, "that its doubt covers the wait", line.DoubtMS >= wait.Milliseconds() && (wait > 0 || line.DoubtMS == 0), true)
		})
	}
}

func TestCancelledCalleeHasADoubtOnlyIfItMayHaveAnswered(t *testing.T) {
	for fate, doubted := range map[string]bool{"refuses": false, "is dead": false, "rings and falls silent": true} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.Off = fate == "is dead"
			a := w.carrier("first").Dial(reception)
			w.wait(time.Second)
			desk.Off = fate != "refuses"
			a.HangUp()
			w.wait(5 * time.Second)
			expect(w, "the records", len(w.records), 1)
			expect(w, "that the leg of one that "+fate+" has a doubt", w.records[0].Legs[1].DoubtMS > 0, doubted)
		})
	}
}

// One that was closed and opened again would report that the callee's audio stopped at our CANCEL.
func TestCancelledCalleesAnchorListensUntilItsFinalResponse(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a := w.carrier("first").Dial(reception)
		b := w.rings(desk)
		desk.broken = desk.Flow
		a.HangUp()
		w.wait(time.Second)
		expect(w, "the anchors that listen", len(w.calls()[0].anchors), 1)
		desk.broken.Local = address(9)
		w.clears(b)
	})
}
