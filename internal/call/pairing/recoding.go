package pairing

import (
	"time"

	"stayline/internal/call/coding"
	"stayline/internal/call/leg"
)

// Recoding moves two legs to a codec that can be recorded. One is asked, once, for those that the other has named, and the
// other follows only if it agrees. So they never lose the codec that they share.
type Recoding struct {
	Asked leg.ID `cbor:"1,keyasint,omitempty"`
	Over  bool   `cbor:"2,keyasint,omitempty"`
}

// Settle is for each step in which the legs talk. The asking lapses at until.
func (r *Recoding) Settle(a, b *leg.Leg, now, until time.Time) {
	if r.Over || a.Faxing() || b.Faxing() || r.Asked == 0 && !a.Undecodable() && !b.Undecodable() {
		return
	}
	if r.Asked == a.ID || r.Asked == 0 && a.Deaf() {
		a, b = b, a
	}
	switch tried := b.Session.Tried(now); {
	case r.Asked == 0:
		if wanted := coding.Playable(a.Session.Named()); wanted != nil && a.Session.Codecs().Shared(b.Session.Codecs()) != nil {
			r.Asked = b.ID
			b.Session.Try(wanted, now, until)
		}
	case b.Session.Mismatches(tried):
	case tried != nil && b.Session.RefusesChange && a.Ours && len(tried.With(coding.G711)) > len(tried): // An answer often names one law of two.
		b.Session.Try(tried.With(coding.G711), now, until)
	case tried != nil && !b.Session.RefusesChange && !a.Session.Try(b.Session.Wants(), now, until) && a.Session.Mismatches(b.Session.Wants()):
	default:
		r.Over = true
		a.Session.EndTrial()
		b.Session.EndTrial()
	}
}
