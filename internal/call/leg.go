package call

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// maxPerEpoch keeps the CSeq and SDP version of one epoch from running into the next.
const maxPerEpoch = 0xff00

type legState uint8

const (
	up        legState = iota // Answered.
	ringing                   // Its first INVITE, ours or the end's, has no final response.
	preparing                 // We will call it once it has an anchor.
	clearing                  // It has left the call, and its last transactions are finishing.
)

// leg is one end of a call: its dialog, the way to it, and its audio.
type leg struct {
	dialog.Dialog `cbor:"1,keyasint"`
	ID            LegID         `cbor:"2,keyasint"`
	State         legState      `cbor:"3,keyasint,omitempty"`
	Party         routing.Party `cbor:"4,keyasint"`
	Trunk         string        `cbor:"5,keyasint,omitempty"`
	// Branch is the index in the hunt of a leg that we are calling.
	Branch int `cbor:"6,keyasint,omitempty"`
	// OwesBye is set while the end believes in the dialog and we have not yet sent it BYE.
	OwesBye bool `cbor:"8,keyasint,omitempty"`

	Flow sip.Flow `cbor:"9,keyasint"`
	// Spare flows are tried when Flow fails. Device finds new ones, once the phone has reconnected.
	Spare  []sip.Flow `cbor:"10,keyasint,omitempty"`
	Device string     `cbor:"11,keyasint,omitempty"`
	Dial   string     `cbor:"12,keyasint,omitempty"`

	Anchor netip.AddrPort `cbor:"13,keyasint,omitzero"`
	// Key is our SRTP key at Anchor.
	Key    string       `cbor:"14,keyasint,omitempty"`
	Learnt media.Learnt `cbor:"15,keyasint,omitzero"`
	// Told and Heard are the last descriptions that were accepted: ours and the end's.
	Told  sdp.Description `cbor:"16,keyasint,omitzero"`
	Heard sdp.Description `cbor:"17,keyasint,omitzero"`
	// Origin goes with Told. Version is the highest ever used, which a refused offer leaves ahead of Origin's.
	Origin  sdp.Origin `cbor:"18,keyasint,omitzero"`
	Version uint32     `cbor:"19,keyasint"`
	Holding bool       `cbor:"20,keyasint,omitempty"`
	// Stubborn says that the end refused other codecs, and is not asked again until something changes.
	Stubborn bool `cbor:"21,keyasint,omitempty"`

	In  *incoming `cbor:"22,keyasint,omitempty"`
	Out *outgoing `cbor:"23,keyasint,omitempty"`
	Ack ack       `cbor:"24,keyasint,omitzero"`
	// Queue holds our other requests. Only the first is in flight, so that they arrive in order.
	Queue []*request `cbor:"25,keyasint,omitempty"`
	// Replies holds our answers to the end's last few other requests, for their retransmissions.
	Replies []reply `cbor:"26,keyasint,omitempty"`

	// Owed says that the end must get a re-INVITE even if nothing changes. None is sent before OfferAt.
	Owed    bool         `cbor:"27,keyasint,omitempty"`
	OfferAt time.Time    `cbor:"28,keyasint,omitzero"`
	Tries   int          `cbor:"29,keyasint,omitempty"`
	Session sessionTimer `cbor:"30,keyasint,omitzero"`
	// Checked says that the leg has passed the limits on concurrent calls.
	Checked  bool    `cbor:"31,keyasint,omitempty"`
	Referred bool    `cbor:"32,keyasint,omitempty"`
	Quality  quality `cbor:"34,keyasint,omitzero"`
	// Misaimed says that no audio may be sent to the address in Heard.
	Misaimed bool `cbor:"35,keyasint,omitempty"`
	// Onward is the anchor that replaces one on a leaving address, once the end accepts it.
	Onward netip.AddrPort `cbor:"36,keyasint,omitzero"`
	// Unpaced says that the re-INVITE has still to take its carrier's turn, at OfferAt.
	Unpaced bool `cbor:"38,keyasint,omitempty"`
	// Astray says that the end still sends its requests to an address that is gone.
	Astray bool `cbor:"41,keyasint,omitempty"`
	// TakesReplaces says that the end supports RFC 3891. Replacements counts the tries at a new dialog.
	TakesReplaces bool `cbor:"42,keyasint,omitempty"`
	Replacements  int  `cbor:"43,keyasint,omitempty"`
	// FirstCallID names the leg in the record, once its dialog has been replaced.
	FirstCallID string `cbor:"44,keyasint,omitempty"`
	// TakesRefer says that the end allows REFER. Callback is the user that it has been asked to call.
	TakesRefer bool   `cbor:"46,keyasint,omitempty"`
	Callback   string `cbor:"47,keyasint,omitempty"`
	// Guessed says that the phone never used Flow, and has answered nothing on it. A NAT would not admit it.
	Guessed bool  `cbor:"48,keyasint,omitempty"`
	Proxy   proxy `cbor:"49,keyasint,omitzero"`
	// Life is what is known of the end. Entry goes with its open bill.
	Life  liveness.End `cbor:"64,keyasint"`
	Entry entry        `cbor:"65,keyasint,omitzero"`

	refusal  int       // The status of its first INVITE, for its line in the record.
	savedSeq uint32    // Seq, as of the last save that anything waited for.
	probeAt  time.Time // When the end is next asked whether it is there.
	// replied is our last answer to a request over a connection, which the end will not repeat.
	replied    sentReply
	allocateAt time.Time // When to ask for an anchor again.
	search     search
	repaired   [2]addressEpoch // The moves that the last takeover's re-INVITE covered.
}

type addressEpoch struct {
	ip    netip.Addr
	epoch ident.Epoch
}

func (s *step) addLeg(state legState, party routing.Party, flow sip.Flow) *leg {
	s.LastLeg++
	l := &leg{ID: s.LastLeg, State: state, Party: party, Flow: flow, Version: s.Epoch.Sequence(0), Life: liveness.End{Seen: s.Now}}
	l.LocalTag, l.Seq = legTag(s.Record.ID, l.ID), s.Epoch.Sequence(0)
	s.Legs = append(s.Legs, l)
	return l
}

func (l *leg) isPhone() bool { return l.Party.Extension != "" }

func (l *leg) phone() Phone { return Phone{l.Party.Tenant, l.Party.Extension} }

// calling reports whether our first INVITE to the end is still to be sent or answered.
func (l *leg) calling() bool { return l.Ours && (l.State == preparing || l.State == ringing) }

// idle reports whether we have no request for the end, in flight or to come.
func (l *leg) idle() bool { return l.Out == nil && !l.Owed && len(l.Queue) == 0 }

func (l *leg) cleared() bool {
	return l.State == clearing && l.In == nil && l.Out == nil && len(l.Queue) == 0 && !l.OwesBye && l.Life.Bill == nil
}

func (l *leg) deadline() time.Time {
	next := txn.Earliest(l.OfferAt, l.Session.Due, l.allocateAt, l.search.at, l.probeAt, l.Life.Deadline(), l.Proxy.Due)
	if l.In != nil {
		next = txn.Earliest(next, l.In.Deadline(), l.In.grace, l.In.crossed, l.In.remindAt, l.In.Lapses)
	}
	if l.Out != nil {
		next = txn.Earliest(next, l.Out.Deadline(), l.Out.GiveUp)
	}
	if len(l.Queue) > 0 {
		next = txn.Earliest(next, l.Queue[0].Deadline())
	}
	return next
}

func (s *step) runTimers(l *leg) {
	if s.stranded(l) {
		s.repair(l, false)
	}
	s.tickIncoming(l)
	s.tickOutgoing(l)
	s.tickQueue(l)
	s.tickSession(l)
	s.tickProxy(l)
	s.tickSearch(l)
	s.tickOffer(l)
	if l.State == up && max(uint16(l.Seq), uint16(l.Version)) > maxPerEpoch {
		s.end(tooLong, s.Now)
	}
}
