package leg

// Change is a kind of thing that a step has done to its call, or a set of them. The parts of a call only say what they
// have done, and Saving decides what that needs.
type Change uint16

// An heir would contradict an end, or ask it the same again, if it lacked one of these.
const (
	// Admission is for a call whose next messages need it to be in the store, under one owner.
	Admission Change = 1 << iota
	// LegsChanged says that a leg was added, answered, connected or taken out, or that a transfer or the call ended.
	LegsChanged
	// Agreed is a description, target or session timer that an end now holds us to.
	Agreed
	// Requested is a request of ours whose CSeq, dialog or outcome an heir could not guess.
	Requested
	// Decided is a response that an heir must give again to a copy of the end's request.
	Decided
	// Granted is a range of SRTP indexes or an anchor that is about to be used.
	Granted
	// Witnessed is evidence for a bill that could not be had again.
	Witnessed
	// Scripted is a step of the call's script, or a key that it has taken.
	Scripted
)

// Learnt is anything that an heir could find out again, or do without.
const Learnt Change = 1 << 15

// Saving is how soon a step must be stored.
type Saving uint8

// The kinds of Saving.
const (
	NoSave    Saving = iota
	SaveSoon         // Nothing waits for it.
	SaveFirst        // No message leaves, and no anchor changes, before it.
)

// Note says that the step has made a change.
func (t *Turn) Note(change Change) { t.changes |= change }

// NoteIf is Note on a condition.
func (t *Turn) NoteIf(made bool, change Change) {
	if made {
		t.Note(change)
	}
}

// Grants reports whether the step gives an anchor something that it must not use before the save.
func (t *Turn) Grants() bool { return t.changes&Granted != 0 }

// OnlyWitnessed reports whether the step is to be saved for nothing but evidence.
func (t *Turn) OnlyWitnessed() bool { return t.changes&^Learnt == Witnessed }

// Saving returns what the step's changes so far need. A call that is not admitted has its first save still to come.
func (t *Turn) Saving() Saving {
	switch {
	case t.changes&^Learnt != 0:
		return SaveFirst
	case t.changes != 0 && t.Call.Status().Admitted:
		return SaveSoon
	}
	return NoSave
}
