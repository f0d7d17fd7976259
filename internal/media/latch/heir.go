package latch

import (
	"time"

	"stayline/internal/media"
)

// Learnt returns what a later holder should Inherit.
func (l *Latch) Learnt(now time.Duration) media.Learnt {
	if !l.source.IsValid() {
		return media.Learnt{}
	}
	learnt := media.Learnt{Source: l.source, SSRC: l.stream.ssrc, Remote: l.remote}
	if !l.guarded {
		return learnt // Each change costs a save, and the rest would tell its heir nothing.
	}
	learnt.Claim = media.Claim{Resumes: l.resumes, Loose: !l.Settled(), Doubted: l.vetting.doubts(now), Displaced: l.displaced}
	if l.former.known && (!l.final || l.former.ssrc != l.stream.ssrc) {
		learnt.Claim.Former = l.former.ssrc
	}
	return learnt
}

// Inherit takes the source that an earlier holder found, unless one is known or the SDP has changed since. It holds on
// to that source no more and no less than the earlier holder would have, had it been given the present Spec.
func (l *Latch) Inherit(learnt media.Learnt, now time.Duration) {
	if l.source.IsValid() || !l.Considers(learnt.Source) && (!l.ice || !learnt.Source.IsValid()) || learnt.Remote != l.remote && learnt.Remote.IsValid() {
		return
	}
	claim := learnt.Claim
	l.latch(learnt.Source, stream{known: true, ssrc: learnt.SSRC})
	l.final, l.changed, l.displaced = !claim.Loose, now, claim.Displaced
	l.former = stream{known: claim.Former != 0, ssrc: claim.Former}
	if claim.Doubted {
		l.vetting.doubted, l.vetting.connected = true, now
	}
	if l.guarded && claim.Resumes != l.resumes {
		l.Loosen(now)
	}
}
