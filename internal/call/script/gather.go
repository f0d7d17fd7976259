package script

import (
	"time"

	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/sip/txn"
)

const (
	maxKeys = 32
	// longPress is the shortest that is worth a further save.
	longPress = 300 * time.Millisecond
	// spoiledPause is how long a caller whose entry is spoiled must pause before it is asked again.
	spoiledPause = time.Second
	urgentTime   = 5 * time.Second
	// maxChecks is how often an anchor is asked for its last keys, before they count as lost.
	maxChecks = 10
)

// entry is the keys of one Gather.
type entry struct {
	Keys string `cbor:"1,keyasint,omitempty"`
	// Missed says that a key may have been lost, so that a caller who seems to press none is asked once more. Repeated says
	// that this is that time.
	Missed   bool `cbor:"2,keyasint,omitempty"`
	Repeated bool `cbor:"3,keyasint,omitempty"`

	// A pause ends an entry only once the anchor has said that it has no more keys. It may be dead, or its report lost.
	checks  int
	checked bool
	// unplayed is for Outcome.Unplayed.
	unplayed bool
	receipt  receipt
	// unanswered says that the 200 to the last key's INFO may still wait for the save. A phone sends no further key until then.
	unanswered bool
}

func (s *Script) gather(w World, p Program, v *Verb) {
	if s.Phase == spoiled || s.Phase == apologising {
		if !s.apologise(w) {
			return
		}
	}
	if !s.takeKeys(w, p, v) {
		return
	}
	if s.Phase == fresh {
		s.play(w, v.News+v.Sounds, playing)
		if v.News = ""; v.Urgent {
			s.Until = w.Now.Add(urgentTime)
		}
	}
	if s.Phase == playing && s.played() {
		s.enter(waiting, txn.Earliest(s.Until, w.Now.Add(v.For)))
	}
	if c, is := p.(Confirming); is && c.Confirms() && s.Phase == waiting {
		s.confirm(w)
	} else if s.ranOut(w) && (v.Urgent || v.For == 0 && s.Entry.Keys == "" || s.checkAnchor(w)) {
		s.timeOut(w, p, v)
	}
}

// takeKeys reports whether the entry is still open after the keys that have been typed.
func (s *Script) takeKeys(w World, p Program, v *Verb) bool {
	for key, ok := s.Keypad.take(); ok; key, ok = s.Keypad.take() {
		marked := key == media.Gap || key == suspect
		switch e := &s.Entry; {
		case marked && v.Lenient, key == media.Gap && e.Keys == "":
			e.Missed = true
		case marked:
			s.spoil(w)
			return false
		default:
			if e.Keys += string(key); len(e.Keys) == maxKeys || p.Complete(w, e.Keys) {
				s.finish(Outcome{Keys: e.Keys})
				return false
			}
			s.enter(waiting, w.Now.Add(keyTime))
			e.unanswered = s.Keypad.Way == ByInfo
		}
	}
	return true
}

// Sent says when the effects of the last Advance were carried out.
func (s *Script) Sent(at time.Time) {
	if s.Entry.unanswered && s.Phase == waiting {
		s.Until = txn.Latest(s.Until, at.Add(keyTime))
	}
	if s.Entry.receipt.unsent {
		s.Until = txn.Latest(s.Until, at.Add(receiptTime))
	}
	s.Entry.unanswered, s.Entry.receipt.unsent = false, false
}

// heldUntil counts an entry's pause from when its last key came up, if that was held for long.
func (s *Script) heldUntil(ago time.Duration, now time.Time) {
	until := now.Add(keyTime - ago)
	if ago > 0 && s.Doing() == Gathers && s.Phase == waiting && s.Entry.Keys != "" && until.Sub(s.Until) > longPress {
		s.enter(waiting, until)
	}
}

func (s *Script) spoil(w World) {
	s.Keypad.Typed, s.Entry = "", entry{}
	s.enter(spoiled, w.Now.Add(spoiledPause))
}

// apologise reports whether the caller has been asked for the entry again. A key before the end of that may be the rest of
// the spoiled one, so it starts the pause anew.
func (s *Script) apologise(w World) bool {
	switch {
	case s.Keypad.Typed != "":
		s.spoil(w)
	case s.Phase == spoiled && s.ranOut(w):
		s.play(w, spoken.EnterAgain, apologising)
	case s.Phase == apologising && s.played():
		s.Keypad.Doubt = [2]time.Time{}
		s.enter(fresh, time.Time{})
		return true
	}
	return false
}

// checkAnchor reports whether the time-out may be believed.
func (s *Script) checkAnchor(w World) bool {
	switch e := &s.Entry; {
	case e.checks > 0 && e.checked:
		return true
	case e.checks > 0 && !txn.Due(s.sendAt, w.Now):
	case e.checks < maxChecks:
		e.checks, e.checked, s.sendAt, s.effects.Report = e.checks+1, false, w.Now.Add(askAgain), true
	case e.Keys != "" && s.Keypad.Way == ByAudio:
		s.spoil(w)
	default:
		return true
	}
	return false
}

func (s *Script) timeOut(w World, p Program, v *Verb) {
	if e := s.Entry; e.Keys != "" || !e.Missed || e.Repeated || v.For == 0 || v.Urgent {
		s.finish(Outcome{Keys: e.Keys, Unplayed: e.unplayed})
		return
	}
	s.Entry = entry{Repeated: true}
	s.enter(fresh, time.Time{})
	s.gather(w, p, v)
}
