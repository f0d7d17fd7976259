package call

import (
	"net/netip"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

func (s *step) advertised(local netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(s.View.Advertised(local.Addr()), local.Port())
}

func (s *step) origin(flow sip.Flow) dialog.Origin {
	return dialog.Origin{Transport: flow.Transport, Address: s.advertised(flow.Local)}
}

// send is for a request that has no transaction, and so is sent once.
func (s *step) send(l *leg, d *dialog.Dialog, r dialog.Request) {
	s.out.Send = append(s.out.Send, s.write(l, d, r))
}

// sendCopy is for the request of a transaction.
func (s *step) sendCopy(l *leg, d *dialog.Dialog, r dialog.Request) {
	if l.Guessed {
		s.lose(l)
	}
	m := s.write(l, d, r)
	m.Repeated = true
	s.out.Send = append(s.out.Send, m)
}

func (s *step) write(l *leg, d *dialog.Dialog, r dialog.Request) Message {
	if l.search.lost && !s.View.Reachable(l.Flow.Local.Addr()) {
		s.lose(l) // No FlowFailed comes from an address that is gone.
	}
	flow := l.Flow
	if by := s.answeredBy; r.Method == sipgo.ACK && l.Guessed && by.Remote == flow.Remote && s.View.Reachable(by.Local.Addr()) {
		flow = by // A NAT admits that, and the guess only once the phone has followed our Contact.
	}
	via := s.origin(flow)
	if l.Out.first() && r.Seq == l.Out.Seq {
		via.Address = l.Out.SentBy
	}
	return Message{Packet: sip.Packet{Flow: flow, Data: d.Write(via, r), Dial: l.Dial}, Anchor: l.Anchor}
}

func (s *step) begin(l *leg, method sipgo.RequestMethod, seq uint32) txn.Client {
	l.Life.Asked(seq, s.Now)
	client := txn.Start(s.Now, method, seq, l.Flow.Transport)
	client.Insist(s.Now, l.Flow.Transport)
	return client
}

func (s *step) respond(l *leg, server *txn.Server, content txn.Content) {
	s.out.Send = append(s.out.Send, Message{Packet: sip.Packet{Flow: server.Flow, Data: server.Response(content)}, Anchor: l.Anchor})
}

const allowed = "INVITE, ACK, CANCEL, BYE, OPTIONS, INFO, PRACK, UPDATE, REFER, NOTIFY"

// introduction returns the headers of a message that sets up or refreshes the dialog.
func (s *step) introduction(l *leg) txn.Fields {
	return s.contact(l).With("Allow", allowed)
}

func (s *step) contact(l *leg) txn.Fields {
	flow := l.Flow
	if s.redirected(l) {
		flow.Local = s.Home
	}
	return txn.Fields("").With("Contact", l.Contact(s.origin(flow)))
}
