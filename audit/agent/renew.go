package agent

import (
	"cmp"
	"crypto/rand"
	"fmt"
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
	old := l.renew(dialog{callID: invite.Get("Call-ID"), local: invite.Get("To") + ";tag=" + rand.Text(), remote: invite.Get("From")}, from)
	l.theirs, _ = invite.CSeq()
	l.adopt(invite)
	l.accept(invite, from)
	go old.ask("BYE", nil)
}

// callBack carries out a REFER (RFC 3515 §2.4.3), and takes the call that it makes for the same leg. The caller holds mu.
func (l *Leg) callBack(refer *message.Message, from netip.AddrPort) {
	a, uri := l.agent, message.URI(refer.Get("Refer-To"))
	old := l.renew(dialog{callID: rand.Text(), local: tagged(a.User, a.Domain), remote: "<" + uri + ">", target: uri}, from)
	go func() {
		status := l.ask("INVITE", nil)
		old.ask("NOTIFY", func(m *message.Message) {
			m.Set("Event", "refer").Set("Subscription-State", "terminated;reason=noresource").Set("Content-Type", "message/sipfrag")
			m.Body = fmt.Sprintf("SIP/2.0 %d Audit\r\n", cmp.Or(status, 408))
		})
		a.mu.Lock()
		defer a.mu.Unlock()
		if status != 200 && l.seen.Ending == "" { // a REFER that fails leaves its dialog as it was
			l.renew(old.dialog, old.peer)
		}
	}()
}

// renew moves the leg to a new dialog, and returns what is left of the old one. A re-INVITE of ours that waits there is offered again.
func (l *Leg) renew(fresh dialog, peer netip.AddrPort) *Leg {
	a := l.agent
	old := &Leg{ID: l.ID, agent: a, dialog: l.dialog, peer: l.peer, seen: l.seen}
	old.offering, old.seen.Ending = false, history.HungUp
	for transaction, pending := range l.invites {
		select {
		case a.waiting[transaction] <- pending.Reply(491):
		default:
		}
	}
	if fresh.invites == nil {
		fresh.invites = map[string]*message.Message{}
	}
	l.dialog, l.peer, l.seen.Later = fresh, peer, append(l.seen.Later, history.Dialog{From: history.Now(), CallID: fresh.callID})
	a.legs[old.callID], a.legs[l.callID] = old, l
	return old
}

// renewing reports whether the leg's new dialog still waits for its answer.
func (l *Leg) renewing() bool { return len(l.seen.Later) > 0 && message.Param(l.remote, "tag") == "" }
