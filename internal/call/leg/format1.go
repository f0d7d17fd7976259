package leg

import (
	"net/netip"
	"time"

	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// Format1 has the fields of a leg that format 1 stored under other keys than a Leg has today. Those keys must not be
// used again. It leaves out what a takeover resets anyway, since such a leg is read only by an heir.
type Format1 struct {
	Branch        int             `cbor:"6,keyasint"`
	AnsweredAt    time.Time       `cbor:"7,keyasint"`
	Flow          sip.Flow        `cbor:"9,keyasint"`
	Spare         []sip.Flow      `cbor:"10,keyasint"`
	Device        string          `cbor:"11,keyasint"`
	Dial          string          `cbor:"12,keyasint"`
	Anchor        netip.AddrPort  `cbor:"13,keyasint"`
	Key           string          `cbor:"14,keyasint"`
	Learnt        media.Learnt    `cbor:"15,keyasint"`
	Local         sdp.Description `cbor:"16,keyasint"`
	Remote        sdp.Description `cbor:"17,keyasint"`
	Origin        sdp.Origin      `cbor:"18,keyasint"`
	Version       uint32          `cbor:"19,keyasint"`
	Holding       bool            `cbor:"20,keyasint"`
	RefusesChange bool            `cbor:"21,keyasint"`
	In            incoming1       `cbor:"22,keyasint"`
	Out           outgoing1       `cbor:"23,keyasint"`
	Ack           ack1            `cbor:"24,keyasint"`
	Replies       []Reply         `cbor:"26,keyasint"`
	Referred      bool            `cbor:"32,keyasint"`
	Seen          time.Time       `cbor:"33,keyasint"`
	Quality       Quality         `cbor:"34,keyasint"`
	Forbidden     bool            `cbor:"35,keyasint"`
	Onward        netip.AddrPort  `cbor:"36,keyasint"`
	Rerouted      bool            `cbor:"37,keyasint"`
	MissingSince  time.Time       `cbor:"39,keyasint"`
	StaleContact  bool            `cbor:"41,keyasint"`
	ByInvite      bool            `cbor:"42,keyasint"`
	FirstCallID   string          `cbor:"44,keyasint"`
	OutOfTouch    bool            `cbor:"45,keyasint"`
	ByRefer       bool            `cbor:"46,keyasint"`
	Callback      string          `cbor:"47,keyasint"`
	Guessed       bool            `cbor:"48,keyasint"`
	Proxy         path.Proxy      `cbor:"49,keyasint"`
	Flowing       bool            `cbor:"60,keyasint"`
	Unconfirmed   bool            `cbor:"61,keyasint"`
	EarlyMedia    bool            `cbor:"62,keyasint"`
	Bill          *bill1          `cbor:"63,keyasint"`
}

type incoming1 struct {
	First     bool `cbor:"2,keyasint"`
	Delayed   bool `cbor:"3,keyasint"`
	Described bool `cbor:"5,keyasint"`
	Reliable  bool `cbor:"7,keyasint"`
	Severed   bool `cbor:"11,keyasint"`
	Callback  bool `cbor:"16,keyasint"`
}

type outgoing1 struct {
	Unsent bool `cbor:"8,keyasint"`
}

type ack1 struct {
	Answers bool `cbor:"2,keyasint"`
	Waiting bool `cbor:"3,keyasint"`
}

type bill1 struct {
	Line     int       `cbor:"1,keyasint"`
	Until    time.Time `cbor:"2,keyasint"`
	Gone     bool      `cbor:"4,keyasint"`
	EndsCall bool      `cbor:"5,keyasint"`
	Due      time.Time `cbor:"6,keyasint"`
}

// Fill completes a leg that was decoded from the same bytes.
func (f *Format1) Fill(l *Leg) {
	l.Place = Place{Branch: f.Branch, Referred: f.Referred}
	l.Path = path.Path{Flow: f.Flow, Spare: f.Spare, Device: f.Device, Dial: f.Dial, Guessed: f.Guessed, StaleContact: f.StaleContact, Proxy: f.Proxy}
	l.Session = session.Session{
		Local: f.Local, Remote: f.Remote, Origin: f.Origin, Version: f.Version, Key: f.Key, Holding: f.Holding, RefusesChange: f.RefusesChange,
	}
	l.Audio = Audio{Anchor: f.Anchor, Learnt: f.Learnt, Onward: f.Onward, Forbidden: f.Forbidden, Quality: f.Quality}
	l.Replacement = Replacement{ByInvite: f.ByInvite, ByRefer: f.ByRefer, Callback: f.Callback, FirstCallID: f.FirstCallID}
	l.Replies.Kept, l.Life = f.Replies, f.life()
	if b := f.Bill; b != nil {
		l.Place.Line, l.Place.EndsCall = b.Line, b.EndsCall
	}
	if l.In != nil {
		f.In.fill(l.In)
	}
	if f.Out.Unsent {
		l.Out.Phase = Prepared
	}
	if f.Ack.Waiting {
		l.Ack.Exchange = session.OfferReceived
	} else if f.Ack.Answers {
		l.Ack.Exchange = session.AnswerSent
	}
}

func (f *Format1) life() liveness.Watch {
	e := liveness.Stored{
		Seen: f.Seen, Back: f.MissingSince, Missing: !f.MissingSince.IsZero(), Flowing: f.Flowing, Rerouted: f.Rerouted,
		Answer: liveness.Answer{Given: f.AnsweredAt, EarlyMedia: f.EarlyMedia},
	}
	if !f.Unconfirmed {
		e.Answer.Shown = f.AnsweredAt
	}
	if f.OutOfTouch || e.Missing { // What could be presumed of it is in Seen.
		e.Touch, e.LostAt = liveness.Interrupted, f.Seen
	}
	if b := f.Bill; b != nil {
		e.Inquiry = liveness.OpenBill(b.Until, b.Due, b.Gone)
	}
	return e.Watch()
}

func (f incoming1) fill(in *Incoming) {
	if f.First {
		in.Kind = Initial
	} else if f.Callback {
		in.Kind = Callback
	}
	if in.Exchange = session.OfferReceived; f.Delayed {
		in.Exchange = session.OfferRequested
	}
	if f.Described {
		in.Exchange = in.Exchange.Sent()
	}
	if f.Reliable {
		in.Provisional = Reliable
	}
	if f.Severed {
		in.Connection = Severed
	}
}
