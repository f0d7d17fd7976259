package script

import (
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

func TestAKeyCountsOnceHoweverLateItsInfoIsRepeated(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, outage := range []time.Duration{0, time.Minute} {
		s := New(0)
		if s.Press("7", ByAudio, now); outage > 0 {
			s.Interrupted(now, now.Add(outage))
		}
		if s.Press("7", ByInfo, now.Add(outage+txn.Timeout)); s.Keypad.Typed != "7" {
			t.Errorf("after an outage of %v the keys are %s", outage, s.Keypad.Typed)
		}
	}
}

// asker gathers entries without end.
type asker struct{ entries string }

func (a *asker) Next(_ World, last Outcome) []Verb {
	a.entries += last.Keys
	return []Verb{Gather("", time.Minute)}
}

func (*asker) Complete(_ World, keys string) bool { return len(keys) == 2 }

func TestAnEntryByInfoThatAnOutageCutsIsCompletedOrNotTaken(t *testing.T) {
	for outage, want := range map[time.Duration]string{9 * time.Second: "43", time.Minute: ""} {
		s, program, w := New(0), &asker{}, World{Now: time.Unix(1e9, 0)}
		pass := func(d time.Duration) {
			for end := w.Now.Add(d); w.Now.Before(end); w.Now = w.Now.Add(100 * time.Millisecond) {
				s.Advance(w, program)
				s.Entry.checked = true
			}
		}
		s.Press("4", ByInfo, w.Now)
		pass(time.Second)
		w.Now = w.Now.Add(outage)
		s.Interrupted(w.Now.Add(-outage), w.Now)
		pass(txn.T2)
		if want != "" {
			s.Press("3", ByInfo, w.Now)
			pass(time.Second)
		} else {
			pass(20 * time.Second)
		}
		if program.entries != want {
			t.Errorf("after an outage of %v the entry is %q", outage, program.entries)
		}
	}
}

func TestAShortFaultCastsNoDoubtOnInfoHoweverOldTheLastKeyIs(t *testing.T) {
	s, now := New(0), time.Unix(1e9, 0)
	s.Press("1", ByInfo, now.Add(-time.Minute))
	s.Interrupted(now.Add(-time.Second), now)
	if s.Press("2", ByInfo, now.Add(time.Second)); s.Keypad.Typed != "12" {
		t.Error(s.Keypad.Typed)
	}
}

func TestAnEntrysPauseBeginsWhenItsKeyComesUp(t *testing.T) {
	s, program, w := New(0), &asker{}, World{Now: time.Unix(1e9, 0)}
	s.Press("4", ByAudio, w.Now)
	up := w.Now.Add(1500 * time.Millisecond)
	for ; w.Now.Sub(up) < 2500*time.Millisecond; w.Now = w.Now.Add(100 * time.Millisecond) {
		if s.Advance(w, program).Report {
			s.Report(&media.Report{SinceKey: w.Now.Sub(up)}, false, w.Now)
		}
	}
	s.Press("3", ByAudio, w.Now)
	if s.Advance(w, program); program.entries != "43" {
		t.Error(program.entries)
	}
}
