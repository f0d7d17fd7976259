// Package pairing holds the rules between two legs that hear each other: what each sees of the other, how a change of
// codecs or a digit passes from one to the other, and whether two legs can be put together at all.
package pairing

import (
	"slices"
	"time"

	"stayline/internal/call/coding"
	"stayline/internal/call/leg"
)

// Pair names the legs that hear each other; 0 is nobody.
type Pair [2]leg.ID

// Connect returns the pair of two legs, each of which may now be asked to suit the other.
func Connect(a, b *leg.Leg) Pair {
	a.Session.RefusesChange, b.Session.RefusesChange = false, false
	return Pair{a.ID, b.ID}
}

// Other returns the one of the legs that l hears, or nil.
func (p *Pair) Other(l *leg.Leg, legs []*leg.Leg) *leg.Leg {
	side := slices.Index(p[:], l.ID)
	if side < 0 {
		return nil
	}
	if i := slices.IndexFunc(legs, func(other *leg.Leg) bool { return other.ID == p[1-side] }); i >= 0 {
		return legs[i]
	}
	return nil
}

// Remove takes a leg out, and reports whether it was in the pair.
func (p *Pair) Remove(l *leg.Leg) bool {
	side := slices.Index(p[:], l.ID)
	if side >= 0 {
		p[side] = 0
	}
	return side >= 0
}

// Tell gives a leg the news of the one that it hears.
func Tell(l *leg.Leg, news leg.News) {
	l.Session.RefusesChange = false
	l.Session.Leads = l.Session.Leads && news != leg.TakesLead
}

// MayShareCodec is false if a leg that waits uses none of the codecs of one that would pick it up.
func MayShareCodec(waiting, picker *leg.Leg) bool {
	a, b := &waiting.Session, &picker.Session
	return !a.Remote.Known() || !b.Remote.Known() || a.Codecs().Shared(b.Codecs()) != nil
}

// MayHearEarly reports whether a waiting leg can be given a callee's early media. One that has been answered already has its
// codecs, and is not asked to change them for that.
func MayHearEarly(waiting, callee *leg.Leg) bool {
	return waiting.Session.Remote.Known() && (waiting.State != leg.Up || waiting.Session.Codecs().Understands(callee.Session.Codecs()))
}

// Match is how far two answered legs are from sharing a codec.
type Match uint8

// The outcomes of MatchCodecs.
const (
	Matching Match = iota
	Matched
	Unmatchable
)

// MatchCodecs has the waiting leg asked to take a codec of the target's, and then the target to take any that the
// waiting one may have. If that is one which the waiting leg does not use, it is asked once more. What an end has named so
// far does not tell, since most answers name only the codec in use. The asking lapses at until.
func MatchCodecs(waiting, target *leg.Leg, now, until time.Time) Match {
	a, b, result := &waiting.Session, &target.Session, Matched
	if a.Remote.Known() && b.Remote.Known() && a.Codecs().Shared(b.Codecs()) == nil {
		if !a.Try(b.Wants(), now, until) {
			return Matching
		}
		if b.Tried(now) == nil && !target.Ack.Waiting() { // An end whose 200 has an offer can take no other before our ACK.
			b.Try(a.Wants().With(a.Named().With(coding.G711).Without(b.Wants())), now, until)
		}
		if b.Mismatches(b.Tried(now)) {
			return Matching
		}
		result = Unmatchable
	}
	a.EndTrial()
	b.EndTrial()
	return result
}

// MatchPlayer is MatchCodecs for a leg that is to hear the cluster itself. Only one that has been answered can be asked.
func MatchPlayer(l *leg.Leg, now, until time.Time) Match {
	result := Matched
	if l.State == leg.Up && l.Session.Remote.Known() && coding.Playable(l.Session.Codecs()) == nil {
		if !l.Session.Try(coding.Own, now, until) {
			return Matching
		}
		result = Unmatchable
	} else if l.Deaf() {
		result = Unmatchable
	}
	l.Session.EndTrial()
	return result
}
