package leg

import (
	"math"
	"math/rand/v2"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/path"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const allowed = "INVITE, ACK, CANCEL, BYE, OPTIONS, INFO, PRACK, UPDATE, REFER, NOTIFY"

// noOffer ends the Call-ID of a dialog whose first INVITE had no offer. Any server can so tell that the ACK of a 200
// must have an answer, even when the call is long gone.
const noOffer = ".n"

// wire writes a leg's messages. It is the only part that adds to the turn's Messages.
type wire struct{ Side }

func (w wire) origin(flow sip.Flow) dialog.Origin {
	return dialog.Origin{Transport: flow.Transport, Address: w.Advertised(flow.Local)}
}

// begin starts the transaction of a request that is being sent now.
func (w wire) begin(method sipgo.RequestMethod, seq uint32) txn.Client {
	w.Life.Asked(seq, w.Now)
	return w.start(method, seq)
}

// start is begin for one whose response cannot prove that the end is there.
func (w wire) start(method sipgo.RequestMethod, seq uint32) txn.Client {
	client := txn.Start(w.Now, method, seq, w.Path.Flow.Transport)
	client.Insist(w.Now, w.Path.Flow.Transport)
	return client
}

// send is for a request that has no transaction, and so is sent once.
func (w wire) send(d *dialog.Dialog, r dialog.Request) {
	w.Messages = append(w.Messages, w.write(d, r))
}

// sendCopy is for the request of a transaction.
func (w wire) sendCopy(d *dialog.Dialog, r dialog.Request) {
	if w.Path.Guessed {
		w.Route().lose()
	}
	m := w.write(d, r)
	if w.Path.Lookup.Pending && d.RemoteTag != "" {
		return // A proxy that is not in the dialog would refuse it. It is sent once the next hop is known.
	}
	m.Repeated = true
	w.Messages = append(w.Messages, m)
}

func (w wire) write(d *dialog.Dialog, r dialog.Request) Message {
	way := w.Route().way()
	if w.Out.first() && d.RemoteTag != "" && r.Method != sipgo.ACK {
		way = w.Route().earlyWay(d)
	}
	flow := way.Flow
	if w.Path.Lost() && !w.View.Reachable(flow.Local.Addr()) {
		w.Route().lose() // No failure is reported from an address that is gone.
	}
	if by := w.answeredBy; r.Method == sipgo.ACK && w.Path.Guessed && by.Remote == flow.Remote && w.View.Reachable(by.Local.Addr()) {
		flow = by // A NAT admits that, and the guess only once the phone has followed our Contact.
	}
	via := w.origin(flow)
	if w.Out.first() && r.Seq == w.Out.Seq {
		via.Address = w.Out.SentBy
	}
	if digit := w.Queue.digitAt(r.Seq); digit.inDoubt() {
		way.Dial = "" // A new connection would say nothing of what the old one carried.
	} else if digit != nil && digit.Flow.Transport == sip.UDP && flow.Transport == sip.UDP {
		via = w.origin(digit.Flow) // It names the transaction (RFC 3261 §17.2.3).
	}
	return w.message(sip.Packet{Flow: flow, Data: d.Write(via, r), Dial: way.Dial})
}

func (w wire) message(packet sip.Packet) Message {
	packet.Spare = w.Route().hasSpare(packet.Flow)
	packet.Tagged, _ = CallOfTag(w.LocalTag)
	return Message{Packet: packet, Anchor: w.Audio.Anchor, Leg: w.ID}
}

// accept begins the transaction of an end's request.
func (w wire) accept(req *sipgo.Request, flow sip.Flow) txn.Server {
	server := txn.Accept(req, flow, w.LocalTag)
	if !w.IsPhone() {
		server.Flow = sip.ByVia(req, flow)
	}
	return server
}

func (w wire) respond(server *txn.Server, content txn.Content) {
	if server.Status == sipgo.StatusNotAcceptableHere { // RFC 3261 §14.2.
		content.Fields = content.Fields.With("Warning", `399 stayline "The offer has no codec or encryption that can be used"`)
	}
	packet := sip.Packet{Flow: server.Flow, Data: server.Response(content)}
	if server.Flow == w.Path.Flow {
		packet.Dial = w.Path.Dial // RFC 3261 §18.2.2.
	}
	w.Messages = append(w.Messages, w.message(packet))
}

// introduction returns the headers of a message that sets up or refreshes the dialog.
func (w wire) introduction() txn.Fields { return w.contact().With("Allow", allowed) }

func (w wire) contact() txn.Fields {
	flow := w.Path.Flow
	if w.Route().redirected() {
		if flow.Local = w.home(); w.Path.Naming == path.Named {
			w.Route().dropName()
		}
		w.Life.Reroute() // Its requests may go there from now on, and nothing watches that address for it.
	}
	origin := w.origin(flow)
	if w.Path.Naming != path.Unnamed {
		origin.Name = w.TrunkOf(w.Leg).ContactHost
	}
	return txn.Fields("").With("Contact", w.Contact(origin))
}

// Stray returns what to send for a message of a dialog that is over: for a response to an INVITE, whatever
// ends the dialog at the other side too (RFC 3261 §13.2.2.4); 200 for a repeated BYE; 481 for other requests. A first
// INVITE gets 503, since it may be a proxy's second try, which 481 would make its last. Nobody knows
// any more which numbers the dialog has used, so its BYE has the highest CSeq that there is.
func Stray(view *cluster.View, m sipgo.Message, flow sip.Flow) []Message {
	t := Turn{View: view}
	switch m := m.(type) {
	case *sipgo.Request:
		server := txn.Accept(m, flow, "gone")
		if server.Status = sipgo.StatusCallTransactionDoesNotExists; m.Method == sipgo.BYE {
			server.Status = sipgo.StatusOK
		}
		if m.IsInvite() && !m.To().Params.Has("tag") && CallbackIn(m) == "" {
			server.Status = sipgo.StatusServiceUnavailable
		}
		if !m.IsAck() {
			t.On(&Leg{}).wire().respond(&server, txn.Content{})
		}
	case *sipgo.Response:
		if m.CSeq().MethodName == sipgo.INVITE {
			t.dismiss(m, flow, func() uint32 { return ident.MaxEpoch.Sequence(math.MaxUint16) })
		}
	}
	return t.Messages
}

// dismiss ends the dialog of a response to an INVITE that we no longer want answered. next numbers its BYE.
func (t *Turn) dismiss(res *sipgo.Response, flow sip.Flow, next func() uint32) {
	l := &Leg{Dialog: dialog.Answered(res)}
	l.Path.Flow = flow
	w := t.On(l).wire()
	if res.IsProvisional() {
		invite := l.Dialog
		invite.RemoteTag, invite.Routes = "", nil
		w.send(&invite, dialog.Request{Method: sipgo.CANCEL, Seq: l.Seq})
	} else {
		w.send(&l.Dialog, dialog.Request{Method: sipgo.ACK, Seq: l.Seq, OwnBranch: res.IsSuccess(), Content: t.declining(res, flow)})
	}
	// An end that has refused one CANCEL repeats that refusal, so its early dialog gets BYE too (§15).
	if res.StatusCode < 300 && l.RemoteTag != "" {
		w.send(&l.Dialog, dialog.Request{Method: sipgo.BYE, Seq: next(), OwnBranch: true})
	}
}

// declining returns the answer to the offer in an unwanted 200, if that made one (RFC 3261 §13.2.2.4). It lets no audio
// pass, so its address and key are never used, and every copy is the same.
func (t *Turn) declining(res *sipgo.Response, flow sip.Flow) txn.Content {
	offer, _ := readDescription(&res.MessageData)
	if !res.IsSuccess() || !strings.HasSuffix(res.CallID().Value(), noOffer) {
		return txn.Content{}
	}
	var s session.Session
	site := session.Site{RTP: t.Advertised(flow.Local), Rand: rand.New(rand.NewPCG(0, 0))}
	if answer, ok := s.Answer(site, offer, session.Peer{}); ok {
		answer.Direction = sdp.Inactive
		s.SetLocal(answer, site.Rand)
	}
	return s.LocalContent("")
}
