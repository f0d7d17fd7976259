package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
)

// fact is one thing that a call hears of its end.
type fact func(*Watch)

// history is a call's life of 60 s as the cluster saw it, and when its end truly left.
type history struct {
	sends bool
	facts []fact
	left  time.Time
}

// drawHistory has an end hang up among up to four outages, each of which may have cost it its anchor's holder.
func drawHistory(r *rand.Rand) history {
	h := history{sends: r.IntN(2) == 0, left: at(1 + 40*r.Float64())}
	var outages, moves []Outage
	for from := 20 * r.Float64(); len(outages) < 4 && from < 45; {
		to := from + 0.5 + 9*r.Float64()
		o, anchor := Outage{at(from), at(to)}, (*Watch).InterruptReports
		if outages, from = append(outages, o), to+15*r.Float64(); r.IntN(2) == 0 {
			moves, anchor = append(moves, o), (*Watch).MoveAnchor
		}
		h.facts = append(h.facts, func(w *Watch) { w.Interrupt(o, o.To) }, func(w *Watch) { anchor(w, o) })
	}
	if h.sends {
		h.addReports(outages, moves)
	}
	if r.IntN(4) > 0 {
		h.addBye(outages)
	}
	return h
}

// lastBegun returns the last of the outages to have begun by the given time.
func lastBegun(outages []Outage, t time.Time) (last Outage) {
	for _, o := range outages {
		if !o.From.After(t) {
			last = o
		}
	}
	return last
}

func (h *history) addReports(outages, moves []Outage) {
	times := []time.Time{h.left.Add(unreportedStop), at(60)}
	for t := at(0.1); t.Before(at(60)); t = t.Add(media.ReportEvery) {
		times = append(times, t)
	}
	for _, t := range times {
		since := start
		raise(&since, lastBegun(moves, t).To)
		report := media.Report{At: t, Heard: since.Before(h.left), Quiet: max(0, t.Sub(h.left)), Began: t.Sub(since), Listened: t.Sub(since)}
		if lastBegun(outages, t).To.Before(t) {
			h.facts = append(h.facts, func(w *Watch) { w.Report(report) })
		}
	}
}

func (h *history) addBye(outages []Outage) {
	for _, after := range []float64{0, 0.5, 1.5, 3.5, 7.5, 11.5, 15.5} {
		a := Arrival{At: h.left.Add(at(after).Sub(start))}
		o := lastBegun(outages, a.At)
		if a.At.Before(o.To) {
			continue
		}
		if calm := a.At.Sub(o.To); calm < byeCopies {
			a.Late, a.Calm, a.After = true, calm, o
		}
		h.facts = append(h.facts, func(w *Watch) { w.HungUp(a, at(60)) })
	}
}

// told returns a watch that has heard the facts in their order. It calls each after every one.
func (h *history) told(facts []fact, each func(*Watch)) *Watch {
	w := new(NewWatch(start))
	w.CalleeAnswered(start)
	w.ExpectAudio(h.sends, start)
	w.Leave(at(60))
	for _, f := range facts {
		f(w)
		each(w)
	}
	return w
}

func eachHistory(t *testing.T, check func(seed uint64, r *rand.Rand, h history)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(0); seed < 3000 && !t.Failed(); seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		check(seed, r, drawHistory(r))
	}
}

func shuffledWithCopies(r *rand.Rand, facts []fact) []fact {
	mixed := slices.Clone(facts)
	for range facts {
		mixed = append(mixed, facts[r.IntN(len(facts))])
	}
	r.Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
	return mixed
}

func TestNeitherOrderNorCopiesChangeABill(t *testing.T) {
	eachHistory(t, func(seed uint64, r *rand.Rand, h history) {
		want := h.told(h.facts, func(*Watch) {}).Bill()
		for range 5 {
			if got := h.told(shuffledWithCopies(r, h.facts), func(*Watch) {}).Bill(); got != want {
				t.Errorf("seed %d: %v, but in order %v", seed, got, want)
			}
		}
	})
}

func TestSeenOnlyRisesAndGoneByOnlyFallsAndTheEndLeftBetweenThem(t *testing.T) {
	eachHistory(t, func(seed uint64, r *rand.Rand, h history) {
		seen, goneBy := start, at(60)
		h.told(shuffledWithCopies(r, h.facts), func(w *Watch) {
			if !slices.IsSortedFunc([]time.Time{seen, w.Seen, h.left, w.GoneBy, goneBy}, time.Time.Compare) {
				t.Errorf("seed %d: %v to %v became %v to %v, and it left at %v", seed, seen, goneBy, w.Seen, w.GoneBy, h.left)
			}
			seen, goneBy = w.Seen, w.GoneBy
		})
	})
}

func TestTrueLengthIsWithinTheDoubtAndNoBillIsTooLong(t *testing.T) {
	eachHistory(t, func(seed uint64, _ *rand.Rand, h history) {
		w := h.told(h.facts, func(*Watch) {})
		bill := w.Bill()
		excess := bill.Length() - h.left.Sub(start)
		if excess.Abs() > max(bill.Doubt(), Precision) || excess > Precision && w.found(saidBye) {
			t.Errorf("seed %d: billed %v too much, with a doubt of %v", seed, excess, bill.Doubt())
		}
	})
}

func TestHeirGivesTheBillThatTheOwnerWouldHave(t *testing.T) {
	eachHistory(t, func(seed uint64, _ *rand.Rand, h history) {
		s := story{Watch: h.told(h.facts, func(*Watch) {})}
		bounds, final := Bill{s.start(), s.end()}, s.Bill()
		s.inherit()
		s.ExpectAudio(h.sends, start)
		for _, c := range []struct{ got, want Bill }{{Bill{s.start(), s.end()}, bounds}, {s.Bill(), final}} {
			if got, want := c.got, c.want; (got.Length()-want.Length()).Abs() > time.Millisecond || got.Doubt() < want.Doubt()-time.Millisecond {
				t.Errorf("seed %d: %v with a doubt of %v, not %v with %v", seed, got.Length(), got.Doubt(), want.Length(), want.Doubt())
			}
		}
	})
}

func TestDoubtSpansWhatNobodyWitnessed(t *testing.T) {
	stopAt26 := func(listened time.Duration) func(*story) {
		return func(s *story) {
			s.outage(20, 30)
			s.bye(31, true)
			s.Report(media.Report{At: at(31), Heard: true, Quiet: 5 * time.Second, Listened: listened})
		}
	}
	for _, c := range []struct {
		name             string
		earliest, latest float64
		tell             func(s *story)
	}{
		{"a BYE without a fault", 60, 60, func(s *story) { s.bye(60, false); s.HungUpAgain(Arrival{At: at(60.5)}, at(60.5)) }},
		{"the same, if no copy follows", 28, 60, func(s *story) { s.bye(60, false) }},
		{"the same, if its T1 is 2 s or two copies were lost", 58.5, 60, func(s *story) { s.bye(60, false); s.HungUpAgain(Arrival{At: at(62)}, at(62)) }},
		{"a late BYE", 20, 31, func(s *story) { s.outage(20, 30); s.bye(31, true) }},
		{"the same, with an anchor that listened throughout", 26, 26.15, stopAt26(time.Minute)},
		{"the same, with one that was frozen", 26, 31, stopAt26(time.Second)},
		{"the same, from an end that asked to hold as its audio stopped", 26, 31, func(s *story) { s.Requested(Arrival{At: at(26)}); stopAt26(time.Minute)(s) }},
		{"no BYE, so that it may have gone before the fault", 5, 31, func(s *story) { s.answers(5); s.outage(20, 30); s.clear(31); s.Disowned(wiretime.Arrival(at(31))) }},
	} {
		s := &story{Watch: &Watch{}}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		c.tell(s)
		s.billedUntil()
		if end := s.Bill().End; !end.Earliest.Equal(at(c.earliest)) || !end.Latest.Equal(at(c.latest)) {
			t.Errorf("%s: it left from %v to %v", c.name, end.Earliest.Sub(start), end.Latest.Sub(start))
		}
	}
}

func TestCopiesThatACrowdedHostHasShiftedStillDateABye(t *testing.T) {
	for _, copies := range [][3]float64{{30, 30.8, 31.5}, {30, 30.6, 31.7}, {30, 30.3, 31.3}} {
		s := &story{Watch: &Watch{}}
		s.CalleeAnswered(start)
		s.outage(20, 30)
		s.bye(copies[0], true)
		for _, next := range copies[1:] {
			s.Inquire(at(next), Ways{})
			s.again(next)
		}
		if until := s.billedUntil(); !until.Equal(at(30)) {
			t.Errorf("with copies at %v it is billed until %v", copies, until.Sub(start))
		}
	}
}

func TestCopyOfAByeIsWaitedForThroughAnotherOutage(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.outage(20, 30)
	s.bye(30.1, true)
	s.outage(30.2, 33)
	s.Postpone(at(33))
	if s.Inquire(at(33), Ways{}).Settled {
		t.Error("the bill is closed before the copies are replayed")
	}
}

func TestCallerWhoseAddressWasNotYetDrawnMayHaveHadTheAnswerAllAlong(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CallerAnswered(start, false)
	s.Report(media.Report{At: at(20), Heard: true})
	if s.bye(34, false); s.Bill().Length()+s.Bill().Doubt() < 34*time.Second {
		t.Errorf("it is billed %v with a doubt of %v", s.Bill().Length(), s.Bill().Doubt())
	}
}
