package call

import (
	"cmp"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

// An end whose own re-INVITE went to a fixed address that is gone refuses ours with 491, and hangs up when its own
// times out. Nobody can answer that request, so an end that supports it is given a new dialog in place of the old
// (RFC 3891). The leg stays the same.

const (
	// maxReplacements allows for a carrier that takes no new dialog until its trunk has registered again.
	maxReplacements = 5
	// stuckTries take longer than the first retransmission of a request that was merely lost.
	stuckTries = 4
)

func (o *outgoing) replacing() bool { return o != nil && o.Fresh != nil }

// mayReplace reports whether an end's 491 is one that waiting will not cure, or not before a long silence: after an
// outage, the next copy of its request may be 16 s away.
func (s *step) mayReplace(l *leg) bool {
	stuck := l.Astray || s.displaced(l) && l.Tries >= stuckTries
	return stuck && l.TakesReplaces && (l.In == nil || l.In.Final()) && l.Replacements < maxReplacements
}

func (s *step) replace(l *leg) {
	if l.Trunk != "" { // A carrier takes a new dialog only from where the trunk is registered by now.
		s.takeTrunkFlow(l)
	}
	fresh := l.Dialog
	fresh.CallID, fresh.RemoteTag, fresh.NextRemote, fresh.Ours = s.newCallID(), "", 0, true
	if l.isPhone() { // linphone answers 486 to a party with whom it already has a call, so the host differs.
		fresh.Local = "<" + sipURI(l.LocalUser(), s.advertised(l.Flow.Local).Addr().String()) + ">"
	}
	fields := txn.Fields("").With("Require", "replaces").With("Replaces", l.CallID+";to-tag="+l.RemoteTag+";from-tag="+l.LocalTag)
	l.Out = &outgoing{Offer: s.reoffer(l), Fresh: &fresh, Fields: fields}
	l.Out.Seq, l.Out.Version = l.nextInvite(), s.version(l, &l.Out.Offer)
	l.Replacements++
	s.out.Save = true
	s.startInvite(l)
}

func (s *step) replacementAnswered(l *leg, out *outgoing, res *sipgo.Response) {
	if !res.IsSuccess() {
		if res.StatusCode != sipgo.StatusForbidden && res.StatusCode < sipgo.StatusInternalServerError {
			l.TakesReplaces = false
		}
		s.owe(l, s.glareWait(l))
		return
	}
	l.FirstCallID, out.Fresh.Seq = cmp.Or(l.FirstCallID, l.CallID), l.Seq
	l.Dialog, l.Queue, l.Replies, l.Referred, l.Replacements = *out.Fresh, nil, nil, false, 0
	l.Establish(res)
	if t := s.Transfer; t != nil && t.By == l.ID {
		t.Event = "" // The subscription was in the old dialog.
	}
	s.out.Save = true
	s.reinviteAccepted(l, out, res)
}

// dropReinvite gives up the leg's re-INVITE. One that would start a new dialog is cancelled, as a leg of its own.
func (s *step) dropReinvite(l *leg) {
	out := l.Out
	if l.Out = nil; !out.replacing() {
		return
	}
	orphan := s.addLeg(clearing, l.Party, l.Flow)
	orphan.Dialog, orphan.Trunk, orphan.Device, orphan.Dial, orphan.Out = *out.Fresh, l.Trunk, l.Device, l.Dial, out
	orphan.Seq, out.URI, out.Fresh, out.SentBy = l.Seq, out.Fresh.Target, nil, s.advertised(l.Flow.Local)
	orphan.Origin = l.Origin
	out.cancelAnew()
	l.Next() // The orphan's BYE, whose branch would be that of the leg's own.
}
