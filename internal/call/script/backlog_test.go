package script

import (
	"testing"
	"time"
)

func TestKeyThatWaitedComesBeforeTheEndOfItsEntry(t *testing.T) {
	s, program, w := New(0), &asker{}, World{Now: time.Unix(1e9, 0)}
	s.Press("4", ByInfo, w.Now)
	s.Advance(w, program)
	w.Now, w.Backlog = w.Now.Add(2*keyTime), 2*keyTime
	for range 3 {
		s.Advance(w, program)
		s.Entry.checked = true
	}
	if program.entries != "" {
		t.Fatalf("the entry was closed as %q", program.entries)
	}
	s.Press("3", ByInfo, w.Now)
	if s.Advance(w, program); program.entries != "43" {
		t.Error(program.entries)
	}
}
