package call

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// Stray returns what to send for a message of a dialog that is over: for a response to an INVITE, whatever
// ends the dialog at the other side too (RFC 3261 §13.2.2.4); 200 for a repeated BYE; 481 for other requests.
func Stray(view *cluster.View, m sipgo.Message, flow sip.Flow) []Message {
	s := step{Env: &Env{View: view}}
	switch m := m.(type) {
	case *sipgo.Request:
		server := txn.Accept(m, flow, "gone")
		if server.Status = sipgo.StatusCallTransactionDoesNotExists; m.Method == sipgo.BYE {
			server.Status = sipgo.StatusOK
		}
		if !m.IsAck() {
			s.respond(&leg{}, &server, txn.Content{})
		}
	case *sipgo.Response:
		if m.CSeq().MethodName == sipgo.INVITE {
			s.dismiss(m, flow, func() uint32 { return m.CSeq().SeqNo + 1 })
		}
	}
	return s.out.Send
}

// dismiss ends the dialog of a response to an INVITE that we no longer want answered. next numbers its BYE.
func (s *step) dismiss(res *sipgo.Response, flow sip.Flow, next func() uint32) {
	l := &leg{Dialog: dialog.Answered(res), Flow: flow}
	if res.IsProvisional() {
		invite := l.Dialog
		invite.RemoteTag, invite.Routes = "", nil
		s.send(l, &invite, dialog.Request{Method: sipgo.CANCEL, Seq: l.Seq})
	} else {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.ACK, Seq: l.Seq, OwnBranch: res.IsSuccess()})
	}
	// An end that has refused one CANCEL repeats that refusal, so its early dialog gets BYE too (§15).
	if res.StatusCode < 300 && l.RemoteTag != "" {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.BYE, Seq: next(), OwnBranch: true})
	}
}
