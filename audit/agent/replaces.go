package agent

import (
	"crypto/rand"
	"net/netip"
	"strings"

	"stayline/audit/history"
	"stayline/audit/message"
)

// replace handles an INVITE with Replaces (RFC 3891 §3): the leg and its audio go on in the new dialog, and the old one gets BYE.
// The caller holds mu.
func (a *Agent) replace(invite *message.Message, from netip.AddrPort) {
	header := invite.Get("Replaces")
	callID, _, _ := strings.Cut(header, ";")
	l := a.legs[callID]
	switch {
	case !a.Replaces:
		a.reply(invite.Reply(420).Set("Unsupported", "replaces"), from)
		return
	case l == nil || l.seen.Answered == 0 ||
		message.Param(header, "to-tag") != message.Param(l.local, "tag") || message.Param(header, "from-tag") != message.Param(l.remote, "tag"):
		a.reply(invite.Reply(481), from)
		return
	case l.seen.Ending != "":
		a.reply(invite.Reply(603), from)
		return
	}
	old := &Leg{ID: l.ID, agent: a, dialog: l.dialog, peer: l.peer, seen: l.seen}
	old.offering, old.seen.Ending = false, history.HungUp
	for transaction, pending := range l.invites { // our own re-INVITE is then offered again, in the new dialog
		select {
		case a.waiting[transaction] <- pending.Reply(491):
		default:
		}
	}
	l.dialog = dialog{callID: invite.Get("Call-ID"), local: invite.Get("To") + ";tag=" + rand.Text(), remote: invite.Get("From"), invites: map[string]*message.Message{}}
	l.theirs, _ = invite.CSeq()
	l.peer, l.seen.Later = from, append(l.seen.Later, history.Dialog{From: history.Now(), CallID: l.callID})
	a.legs[callID], a.legs[l.callID] = old, l
	l.adopt(invite)
	l.accept(invite, from)
	go old.ask("BYE", nil)
}
