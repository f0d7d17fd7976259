package call

import (
	"cmp"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// An end whose own re-INVITE went to a fixed address that is gone refuses ours with 491, and hangs up when its own
// times out. Nobody can answer that request, so the end is given a new dialog in place of the old: by an INVITE with
// Replaces (RFC 3891) or, failing that, by a REFER that has it call back (RFC 3515). The leg stays the same.

const (
	// maxReplacements allows for a carrier that takes no new dialog until its trunk has registered again.
	maxReplacements = 5
	// stuckTries take longer than the first retransmission of a request that was merely lost.
	stuckTries = 4
)

func (o *outgoing) replacing() bool { return o != nil && o.Fresh != nil }

// noteAbilities reads what an end says of itself in its first INVITE, or in its 200 to ours.
func (l *leg) noteAbilities(m sipgo.Message) {
	l.TakesReplaces, l.TakesRefer = sip.HasOption(m, "Supported", "replaces"), sip.HasOption(m, "Allow", "REFER")
}

// unstick handles a 491 that waiting will not cure, or not before a long silence: after an outage, the next copy of the
// end's request may be 16 s away. It reports whether it had a remedy.
func (s *step) unstick(l *leg) bool {
	stuck := l.Astray || s.proxyGone(l) || s.displaced(l) && l.Tries >= stuckTries
	switch {
	case !stuck || l.In != nil && !l.In.Final():
		return false
	case l.TakesReplaces && l.Replacements < maxReplacements:
		s.replace(l)
	case l.TakesRefer && l.Callback == "" && (l.In == nil && l.Tries > 1 || l.Tries >= stuckTries):
		// The new call is not on hold, so one 491, which may only have crossed our 200 to a hold, is not enough.
		s.askCallback(l)
	default:
		return false
	}
	return true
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
	fields = fields.With("Referred-By", l.Local) // The only authority that an end which never challenged us can check (§3).
	s.renewKey(l)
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
	s.changeDialog(l, *out.Fresh)
	l.Establish(res)
	s.reinviteAccepted(l, out, res)
}

func (s *step) changeDialog(l *leg, fresh dialog.Dialog) {
	l.FirstCallID, fresh.Seq = cmp.Or(l.FirstCallID, l.CallID), l.Seq
	l.Dialog, l.Queue, l.Replies, l.Referred, l.Replacements = fresh, nil, nil, false, 0
	if t := s.Transfer; t != nil && t.By == l.ID {
		t.Event = "" // The subscription was in the old dialog.
	}
	s.out.Save = true
}

// orphan returns a leg that clears a dialog which l no longer uses.
func (s *step) orphan(l *leg, d dialog.Dialog) *leg {
	orphan := s.addLeg(clearing, l.Party, l.Flow)
	orphan.Dialog, orphan.Trunk, orphan.Device, orphan.Dial, orphan.Origin = d, l.Trunk, l.Device, l.Dial, l.Origin
	orphan.Seq = l.Seq
	l.Next() // The orphan's BYE, whose branch would be that of the leg's own.
	return orphan
}

// dropReinvite gives up the leg's re-INVITE. One that would start a new dialog is cancelled, as a leg of its own.
func (s *step) dropReinvite(l *leg) {
	out := l.Out
	if l.Out = nil; !out.replacing() {
		return
	}
	s.orphan(l, *out.Fresh).Out = out
	out.URI, out.Fresh, out.SentBy = out.Fresh.Target, nil, s.advertised(l.Flow.Local)
	out.cancelAnew()
}
