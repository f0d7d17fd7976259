package leg

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/coding"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// silentCopies is the longest wait between the copies of a re-INVITE without which its end has no audio.
const silentCopies = 2 * txn.T1

// Phase is how far a first INVITE of ours has come.
type Phase uint8

// It goes from Prepared to Sent, and from there to Cancelled if its leg leaves.
const (
	Sent Phase = iota
	Prepared
	Cancelled
	// CancelMissed says that the CANCEL found no INVITE, which may yet arrive.
	CancelMissed
)

// Outgoing is an INVITE of ours, until its final response. The methods that a leg calls at every step or for any
// message take a nil Outgoing for none.
type Outgoing struct {
	// Recordable has Prepare put first the codecs that can be recorded.
	Recordable bool `cbor:"-"`
	// Narrow has it offer only what the waiting end is known to have, since that can wait for another callee.
	Narrow bool `cbor:"-"`

	txn.Client `cbor:"1,keyasint"`
	// Offer is absent if the caller made none; the end's 200 then has one.
	Offer       sdp.Description `cbor:"2,keyasint,omitzero"`
	Version     uint32          `cbor:"3,keyasint,omitempty"`
	Credentials credentials     `cbor:"4,keyasint,omitzero"`
	Fields      txn.Fields      `cbor:"6,keyasint,omitempty"`
	// BeforeAck says that it was sent before the end's first ACK, so that a 481 may mean only that our 200 is late.
	BeforeAck bool `cbor:"16,keyasint,omitempty"`
	// Fresh is the dialog that it starts, if that is to replace the leg's.
	Fresh *dialog.Dialog `cbor:"17,keyasint,omitempty"`
	// withAck says that an earlier INVITE's ACK was sent along with it.
	withAck bool
	// ahead says that it is a Sustainer's, and renewed that one has restarted the session timer at its 2xx.
	ahead, renewed bool
	// turn is the carrier's that it has taken, if any. Its answer to a challenge is then inLine for another.
	turn   time.Time
	inLine bool
	// firstAt is when this owner first sent it under its present CSeq.
	firstAt time.Time

	// The rest is for a first INVITE, which is one with a URI.
	URI   string `cbor:"5,keyasint,omitempty"`
	Hops  int    `cbor:"7,keyasint,omitempty"`
	Phase Phase  `cbor:"18,keyasint,omitempty"`
	// GiveUp is when to try elsewhere, if there has been no response at all.
	GiveUp time.Time `cbor:"9,keyasint,omitzero"`
	// Patience is the time that GiveUp leaves each of its transactions; zero if there is nowhere else to try.
	Patience time.Duration `cbor:"41,keyasint,omitempty"`
	RSeq     uint32        `cbor:"10,keyasint,omitempty"`
	// Elsewhere says that another leg answered, so that the phone shows no missed call (RFC 3326).
	Elsewhere bool `cbor:"12,keyasint,omitempty"`
	// SentBy is the address in its Via, which names the transaction even when we send from another.
	SentBy netip.AddrPort `cbor:"13,keyasint,omitzero"`
	// ViaGone says that this address is gone, and with it the INVITE's responses.
	ViaGone bool `cbor:"14,keyasint,omitempty"`
	// Location goes beside the offer, in an emergency call.
	Location *Document `cbor:"31,keyasint,omitempty"`
	// Forks are its early dialogs other than the leg's own.
	Forks []fork `cbor:"30,keyasint,omitempty"`
	// Early is what has been negotiated in its early dialogs, beyond their present sessions.
	Early early `cbor:"40,keyasint,omitzero"`
	// AskOnly says that its copies must not make the end ring, unless it does already. If no end does, the call is over.
	AskOnly bool `cbor:"42,keyasint,omitempty" level:"2"`
	// Widened has Prepare offer all to which a mixer can convert.
	Widened bool `cbor:"-"`
	// Unheard is set by an heir. A 200 of that time may have died with the owner, after waiting behind a slow save.
	Unheard liveness.Outage `cbor:"-"`
	// quiet counts the calls of CountQuiet since the end's last sign of life.
	quiet     int
	oversize  oversize
	rejoining rejoining
}

func (o *Outgoing) first() bool     { return o != nil && o.URI != "" }
func (o *Outgoing) replacing() bool { return o != nil && o.Fresh != nil }

// Unsent reports whether it is a first INVITE that waits for Release.
func (o *Outgoing) Unsent() bool { return o != nil && o.Phase == Prepared }

func (o *Outgoing) deadline() time.Time {
	if o == nil {
		return time.Time{}
	}
	return txn.Earliest(o.Deadline(), o.GiveUp, o.rejoining.deadline())
}

// Prepare makes this the leg's first INVITE, for the given waiting end. The save that follows holds enough to repeat
// or cancel it.
func (o *Outgoing) Prepare(s Side, waiting *Leg) {
	s.State, s.Out = Ringing, o
	s.Note(LegsChanged)
	o.URI, o.Phase, o.SentBy, o.Method, o.Seq = s.Target, Prepared, s.Advertised(s.Path.Flow.Local), sipgo.INVITE, s.Next()
	if o.Offer = o.firstOffer(s, waiting); o.Offer.Known() {
		o.Version = s.Session.Number(&o.Offer, s.Rand)
	} else {
		s.CallID += noOffer
	}
}

// firstOffer is unknown if the INVITE is to have none.
func (o *Outgoing) firstOffer(s Side, waiting *Leg) sdp.Description {
	// Without an offer, the callee's audio would wait for two ACKs, and one that dies with its connection for the phone's return.
	// A callee that accepts SRTP need not offer it. And an emergency service is not to wait for the save before its ACK.
	mustOffer := !s.datagrams() || !waiting.datagrams() || s.EncryptionOf(s.Leg).offered || s.Place.Emergency
	needs := coding.Needs{Offer: mustOffer, Renegotiable: waiting.State == Up && !o.Narrow, Recordable: o.Recordable, Widest: o.Widened}
	codecs := coding.FirstOffer(&waiting.Session, s.asCallee(), needs)
	if len(codecs) == 0 {
		return sdp.Description{}
	}
	return s.Session.Describe(s.offers().site(), s.offers().firstFrame(), codecs, waiting.Session.Remote.Ptime)
}

// Release sends a prepared INVITE.
func (o *Outgoing) Release(s Side) {
	o.Phase = Sent
	o.start(s)
}

// Limit has the end passed over if it gives no response in the given time. Zero sets no limit.
func (o *Outgoing) Limit(s Side, patience time.Duration) {
	if patience > 0 {
		o.Patience, o.GiveUp = patience, s.Now.Add(patience)
	}
}

// CountQuiet is for a first INVITE that is watched at intervals. It returns how many in a row have had no response or audio.
func (o *Outgoing) CountQuiet(s Side) int {
	if o.quiet++; s.Life.Audible(s.Now) {
		o.quiet = 0
	}
	return o.quiet
}

// Ask repeats a first INVITE that has had a response. An end that has it repeats that (RFC 3261 §17.2.1), and one that has
// restarted takes the call anew.
func (o *Outgoing) Ask(s Side) {
	if o.Proceeding {
		o.send(s)
	}
}

// open numbers and sends an INVITE in an established dialog. It does not wait in the queue.
func (o *Outgoing) open(s Side) {
	s.Out = o
	s.Queue.withdraw()
	o.Seq, o.Version = s.Next(), s.Session.Number(&o.Offer, s.Rand)
	if !o.turn.IsZero() { // A challenge would cost it another turn.
		o.Credentials.anticipate(s, auth.Request{Method: sipgo.INVITE, URI: o.dialog(s.Leg).URI(), Body: o.content(s.Leg, "").Body})
	}
	o.start(s)
}

func (o *Outgoing) start(s Side) {
	o.Client, o.firstAt = s.wire().begin(sipgo.INVITE, o.Seq), time.Time{}
	o.send(s)
}

func (o *Outgoing) send(s Side) {
	if o.inLine {
		return
	}
	if o.firstAt = cmp.Or(o.firstAt, s.Now); !o.forgotten(s) {
		s.wire().sendCopy(o.dialog(s.Leg), o.request(s))
	}
}

// forgotten reports whether faults have prolonged a re-INVITE past the time for which its end keeps the transaction, so that
// a copy would be a new request with a used CSeq.
func (o *Outgoing) forgotten(s Side) bool {
	return s.State == Up && !o.first() && !o.replacing() && !o.firstAt.IsZero() && s.Now.Sub(o.firstAt) >= txn.Timeout
}

func (o *Outgoing) request(s Side) dialog.Request {
	supported := "timer, replaces"
	if o.first() && o.Offer.Known() {
		supported += ", 100rel"
	}
	fields := s.wire().introduction().With("Supported", supported) + s.Timer.RequestFields() + o.Fields + o.Credentials.Fields
	if s.State == Clearing && o.first() || o.AskOnly {
		// An end that has the INVITE takes this for a copy, and repeats its response. Any other refuses it without
		// ringing (RFC 3261 §8.2.2.3), and takes the original for a copy if that is still on its way.
		fields = fields.With("Require", "x-cancelled")
	}
	return dialog.Request{Method: sipgo.INVITE, Seq: o.Seq, MaxForwards: o.Hops, Content: o.content(s.Leg, fields)}
}

func (o *Outgoing) content(l *Leg, fields txn.Fields) txn.Content {
	return o.Location.attach(l.Session.Content(fields, &o.Offer, o.Version))
}

// dialog returns the leg's as the INVITE was sent in it, before any response changed it.
func (o *Outgoing) dialog(l *Leg) *dialog.Dialog {
	d := l.Dialog
	if o.first() {
		d.Target, d.RemoteTag, d.Routes = o.URI, "", nil
	} else if o.replacing() {
		d = *o.Fresh
	}
	return &d
}

// forget gives up a re-INVITE whose response cannot come. The end may have accepted it, so one that replaces the
// dialog is repeated instead.
func (o *Outgoing) forget(l *Leg) {
	if o.replacing() {
		o.Proceeding = false
		return
	}
	l.Ack.addUnseen(o.Seq)
	l.Out, l.crossed = nil, true
}

// response takes any response to any INVITE of ours, even to an earlier owner's.
func (o *Outgoing) response(s Side, res *sipgo.Response, flow sip.Flow) {
	seq, tag := res.CSeq().SeqNo, res.To().Params.GetOr("tag", "")
	if o != nil && (o.rejoining.takes(s, o, res) || o.Matches(res) && !o.oversize.takes(s, res, flow)) {
		return
	}
	if res.StatusCode >= 300 {
		d := o.dialog(s.Leg)
		d.CallID, d.RemoteTag = res.CallID().Value(), tag
		s.wire().send(d, dialog.Request{Method: sipgo.ACK, Seq: seq})
	}
	switch answered := s.Life.Answered(); {
	case o != nil && o.Matches(res):
		o.ownResponse(s, res)
	case res.IsProvisional() && s.Ours && o == nil && (!answered || tag != "" && tag != s.RemoteTag):
		s.dismiss(res, flow, s.Next) // A copy of the INVITE came after its CANCEL, or after the end had forgotten it.
	case res.StatusCode == sipgo.StatusRequestTerminated && !answered:
		s.Life.Declined()
	case !res.IsSuccess():
	case tag != s.RemoteTag || !answered:
		s.Unwanted.add(s, res, flow) // A second fork beyond a proxy answered.
	default:
		if seq == s.Ack.Seq {
			s.Route().followAnswer(flow)
		} else if seq > s.Ack.Seq {
			s.Timer.Confirm(res)
		}
		s.Ack.send(s, seq)
	}
}

func (o *Outgoing) ownResponse(s Side, res *sipgo.Response) {
	switch o.noteResponse(s); {
	case res.IsProvisional() && o.Phase == CancelMissed:
		// The end would only repeat its refusal of the CANCEL, so its early dialog gets BYE (RFC 3261 §15).
		if res.To().Params.GetOr("tag", "") != "" {
			s.Establish(res)
			o.Expires = s.Now
		}
	case res.IsProvisional():
		o.proceeding(s, res)
	case s.State != Clearing && !res.IsSuccess() &&
		(o.Credentials.answer(s, res, o.dialog(s.Leg).URI(), o.content(s.Leg, "").Body) || o.first() && s.Timer.Raise(res)):
		s.Queue.withdraw()
		o.Seq, o.RSeq, o.Forks, o.Early, o.AskOnly = s.Next(), 0, nil, early{}, false
		s.NoteIf(o.first() || o.replacing(), Requested)
		o.startInTurn(s)
		o.Limit(s, o.Patience)
	case o.replacing():
		s.Out = nil
		s.Replacement.answered(s, o, res)
	case !o.first():
		s.Out = nil
		s.offers().answered(o, res)
	case res.IsSuccess():
		s.establish(res)
		o.connect(s, res)
	default:
		mayRing := func(other *Leg) bool { return other != s.Leg && other.Calling() && other.Out != nil }
		s.Life.Declined()
		switch unknown := res.StatusCode == sipgo.StatusBadExtension; {
		case s.State != Clearing && o.AskOnly && unknown && !slices.ContainsFunc(s.Call.Legs(), mayRing):
			s.Call.End(routing.ServerLost, s.Now)
		case s.State != Clearing:
			s.Call.Refused(s.Leg, res)
		case o.Phase == CancelMissed && unknown:
			o.clearUnanswered(s) // It may have answered the original, and forgotten that transaction.
		}
		s.Out, s.Queue = nil, nil
	}
}

func (o *Outgoing) proceeding(s Side, res *sipgo.Response) {
	if o.first() && res.StatusCode != sipgo.StatusTrying {
		s.establish(res)
		defer s.keepEarlyMedia(res)
	}
	expires := o.Expires
	if o.Provisional(); !o.first() || o.Phase >= Cancelled {
		o.Expires = expires // Only a ringing phone may take its time.
		return
	}
	o.GiveUp, o.quiet = time.Time{}, 0
	if res.StatusCode == sipgo.StatusTrying || s.State == Clearing {
		return
	}
	reliable := sip.HasOption(res, "Require", "100rel")
	if reliable {
		rseq, err := strconv.ParseUint(sip.Value(res, "RSeq"), 10, 32)
		if err != nil || o.RSeq != 0 && uint32(rseq) != o.RSeq+1 {
			return // RFC 3262 §4.
		}
		o.RSeq = uint32(rseq)
		rack := strconv.FormatUint(rseq, 10) + " " + strconv.FormatUint(uint64(o.Seq), 10) + " INVITE"
		s.Queue.Add(sipgo.PRACK, txn.Content{Fields: txn.Fields("").With("RAck", rack)})
	}
	answer, _ := readDescription(&res.MessageData)
	status := res.StatusCode
	if answer.Known() && !o.Offer.Known() {
		status = sipgo.StatusRinging // Its early media cannot be passed on, so the caller must play its own tone.
	}
	s.Call.Progressed(s.Leg, Progress{Status: status, EarlyMedia: o.takeAnswer(s, answer), Reliable: reliable})
}

// connect takes the 200 that answers a first INVITE.
func (o *Outgoing) connect(s Side, res *sipgo.Response) {
	if !o.Proceeding && !o.Unheard.To.IsZero() {
		s.Life.Interrupt(o.Unheard, s.Now)
	}
	s.Life.CalleeAnswered(s.Now)
	s.Out, s.NeedsBye, s.Ack = nil, true, Ack{Seq: o.Seq, Credentials: o.Credentials.Fields, Overdue: s.answerOverdue, opens: true}
	s.Replacement.noteAbilities(res)
	s.Queue.drop(sipgo.CANCEL)
	s.Route().followDialog()
	d, _ := readDescription(&res.MessageData)
	switch {
	case o.Offer.Known():
		if d.Known() && !o.takeAnswer(s, d) {
			s.Session.Remote = sdp.Description{}
		}
	case d.Known():
		d.Codecs = d.Codecs.Only(s.TrunkOf(s.Leg).Codecs)
		s.offers().setRemote(d)
		s.Ack.Exchange = session.OfferReceived
		if s.EncryptionOf(s.Leg).offered && d.Crypto.Suite == "" && s.State != Clearing {
			s.Call.Failed(s.Leg, routing.Incompatible, false)
		}
	}
	s.Ack.send(s, o.Seq)
	switch {
	case s.State == Clearing:
		s.Note(LegsChanged)
	case !s.Session.Remote.Known():
		s.Call.Failed(s.Leg, routing.Incompatible, false)
	default:
		if s.Reinvite.Wanted && !s.Ack.Overdue {
			s.offers().want(0) // It rang through a fault, and takes its turn like any other end.
		}
		s.State, s.Reinvite.Wanted = Up, s.Reinvite.Wanted || s.Ack.Overdue
		s.Timer.Renew(session.GrantedTimer(res), s.Arrived.Earliest())
		s.Call.Answered(s.Leg)
	}
}

// cancel waits for a provisional response (RFC 3261 §9.1).
func (o *Outgoing) cancel(s Side) {
	if !o.Proceeding || o.Phase >= Cancelled {
		return
	}
	content := s.farewell()
	if o.Elsewhere {
		content.Fields = txn.Fields("").With("Reason", `SIP;cause=200;text="Call completed elsewhere"`)
	}
	o.Phase, o.Timer, s.Queue = Cancelled, txn.Timer{Expires: s.Now.Add(txn.Timeout)}, nil
	s.Queue.Add(sipgo.CANCEL, content)
	s.Life.CancelLeaves(s.Now)
}

// mayRingUnheard reports whether the end may ring since before a takeover, and ignore the heir's copies.
func (o *Outgoing) mayRingUnheard() bool { return o.Phase == Sent && !o.Unheard.To.IsZero() }

// cancelAnew has a first INVITE whose fate is unknown cancelled from the start. It may be ringing, so there is no
// wait for a provisional response.
func (o *Outgoing) cancelAnew() { o.Proceeding, o.Phase, o.Next = true, Sent, time.Time{} }

// cancelAnswered gives the INVITE's final response a last chance to come. It may have been sent already, to a
// server or on a connection that died.
func (o *Outgoing) cancelAnswered(s Side, res *sipgo.Response) {
	if !res.IsSuccess() {
		// If the first copy is merely late, only the response to another can tell us that it rings.
		o.start(s)
		o.Phase, o.Expires = CancelMissed, s.Now.Add(txn.Timeout)
		s.Note(Requested)
		return
	}
	if o.Phase, o.Expires = Cancelled, s.Now.Add(txn.T2+txn.T1); o.ViaGone {
		o.Expires = s.Now
	}
	s.RemoteTag = cmp.Or(s.RemoteTag, res.To().Params.GetOr("tag", "")) // It has the tag of the INVITE's responses (§9.2).
}

// clearUnanswered ends the dialog of a cancelled INVITE whose final response never came, in case that was a 200.
func (o *Outgoing) clearUnanswered(s Side) {
	s.Queue.drop(sipgo.CANCEL)
	s.Note(Requested) // An heir that repeated the INVITE could lose the end's tag.
	// If the INVITE had no offer, the ACK would need the answer to one that we never saw.
	if s.NeedsBye = s.RemoteTag != ""; s.NeedsBye && o.Offer.Known() {
		s.wire().send(&s.Dialog, dialog.Request{Method: sipgo.ACK, Seq: o.Seq})
	}
}

func (o *Outgoing) tick(s Side) {
	if o == nil || s.putsOff(o.Expires) {
		return
	}
	if o.inLine {
		o.askTurn(s)
		return
	}
	action := o.Tick(s.Now)
	if s.Calling() && o.Location != nil && (action == txn.Resend && o.oversize.blamed() && s.datagrams() || action == txn.TimedOut && o.oversize.copies > 0) {
		s.Call.TooLarge(s.Leg)
	}
	if overdue := txn.Expired(&o.GiveUp, s.TakenUntil()); s.Calling() && (action == txn.TimedOut || overdue && !s.Call.Spares(s.Leg)) {
		noResponse(s)
	}
	switch action {
	case txn.Resend:
		if o.forgotten(s) && o.Expires.Sub(s.Now) > txn.Timeout-2*txn.T2 { // It goes again under a new number, unless the end has had its tries.
			o.forget(s.Leg)
			s.Ack.Repeat = true
			s.offers().want(0)
			return
		}
		if s.State == Up && s.offers().outdated() && o.Interval > silentCopies {
			o.Interval, o.Next = silentCopies, s.Now.Add(silentCopies)
		}
		o.send(s)
		o.oversize.copied(s, o)
		s.Route().check()
	case txn.TimedOut:
		if o.Phase >= Cancelled && s.IsPhone() && s.Path.Retry() || o.mayRingUnheard() {
			o.cancelAnew()
			return
		}
		if o.first() {
			o.clearUnanswered(s)
		}
		if s.Replacement.dropReinvite(s); s.State == Up {
			s.offers().timedOut()
		}
	}
}

func noResponse(s Side) {
	if s.IsPhone() {
		s.Call.Failed(s.Leg, routing.Unreachable, true)
	} else {
		s.Call.Failed(s.Leg, routing.Unavailable, true)
	}
}
