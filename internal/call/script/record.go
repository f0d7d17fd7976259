package script

import (
	"strings"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/media"
)

const (
	// quietTime is the silence that ends a recording, as when a caller has left the phone off the hook.
	quietTime = 15 * time.Second
	// mayLack is what a fault may cost a recording beyond its own length: the chunk that was being stored.
	mayLack = time.Second
	// mayLead is how far a message's speech may lie ahead of its tap's time.
	mayLead = 500 * time.Millisecond
	// closeTime is how long the anchor may take to store its last chunk.
	closeTime = media.StoreTime + 2*time.Second
)

// recording is the tap of one Record.
type recording struct {
	Tap  media.Tap `cbor:"1,keyasint,omitzero"`
	Lost bool      `cbor:"2,keyasint,omitempty"`

	// heard is when the caller last spoke, or could not have been heard. reported is when the anchor last told of that.
	heard, reported time.Time
	spoke           time.Duration
	done            bool
}

// report takes the anchor's, and reports whether the tap has changed.
func (r *recording) report(taped *media.Taped, now time.Time) bool {
	if taped == nil || taped.File != r.Tap.File {
		return false
	}
	if r.reported = now; taped.Spoke != r.spoke {
		r.heard, r.spoke = now, taped.Spoke
	}
	r.Lost, r.done = r.Lost || taped.Lost > mayLack, taped.Done
	// A stalled link's backlog puts a message ahead of its time, where the anchor's next holder would write over it.
	from := media.InstantOf(now.Add(-taped.Spoke))
	if r.Tap.From.Sub(from) < mayLead {
		return false
	}
	r.Tap.From = from
	return true
}

// order sets the tap, unless that is done. It goes to the anchor with the prompt before the Record, because the caller
// speaks when that ends, and the next step may have to wait for the store.
func (r *recording) order(w World, v *Verb) {
	if r.Tap.File == "" {
		r.Tap = media.Tap{File: v.File.String(), Tenant: w.Tenant, From: media.InstantOf(w.Now)}
	}
}

// Records reports whether the caller's anchor has a tap.
func (s *Script) Records() bool { return s.Recording.Tap.File != "" }

func (s *Script) record(w World, v *Verb) {
	r := &s.Recording
	if s.Phase == fresh {
		s.Keypad.Typed, r.heard = "", w.Now
		r.order(w, v)
		s.enter(waiting, w.Now.Add(v.For))
	}
	if r.heard.IsZero() || w.Line.Holding {
		r.heard = w.Now
	}
	switch due := s.ranOut(w); {
	case s.Phase == waiting:
		if due || r.Lost || strings.Contains(s.Keypad.Typed, "#") || r.reported.Sub(r.heard) >= quietTime {
			r.Tap.Until = media.InstantOf(w.Now)
			s.enter(closing, w.Now.Add(closeTime))
		}
		s.Keypad.Typed = ""
	case r.done && !r.Lost:
		s.finish(Outcome{})
	case r.done || due:
		s.finish(Outcome{Failure: routing.Unavailable})
	}
}
