package leg

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// askAgain is when an allocation without an answer is taken for lost.
const askAgain = time.Second

// portPatience is how long each end of a new emergency call goes on asking for an anchor that is refused.
const portPatience = 4 * time.Second

// Audio is the end's anchor, and what that has reported.
type Audio struct {
	Anchor netip.AddrPort `cbor:"1,keyasint,omitzero"`
	Learnt media.Learnt   `cbor:"2,keyasint,omitzero"`
	// Onward replaces an anchor on a fixed address that a drain takes with it, or one that is cut from its carrier.
	// The end keeps the old one until it accepts, so that a slow phone loses no more audio than a quick one.
	Onward netip.AddrPort `cbor:"3,keyasint,omitzero"`
	// Forbidden says that no audio may be sent to the address in the end's description.
	Forbidden bool    `cbor:"4,keyasint,omitempty"`
	Quality   Quality `cbor:"5,keyasint,omitzero"`
	// Breaks are those of the last step, and Resumes counts their ends. The count is saved with the resume itself, and
	// so tells an heir that Learnt is from before it.
	Breaks  media.Breaks `cbor:"6,keyasint,omitempty"`
	Resumes uint32       `cbor:"7,keyasint,omitempty"`
	// Sending spans all the end's anchors, since our key does.
	Sending media.Sending `cbor:"8,keyasint,omitzero"`
	// Music is what a phone's peer hears while the phone holds: that of the phone's tenant, which need not be the call's.
	Music *string `cbor:"9,keyasint,omitempty"`
	// Codec is the one in which the end last sent speech.
	Codec *sdp.Codec `cbor:"20,keyasint,omitempty"`
	// Tone is what the end hears while somebody is rung for it.
	Tone        media.Tone  `cbor:"140,keyasint,omitempty" level:"1"`
	Destination Destination `cbor:"141,keyasint,omitzero" level:"1"`
	DTLS        DTLS        `cbor:"142,keyasint,omitzero" level:"2"`

	// Conversion is the mix that it shares with a peer whose codec it lacks.
	Conversion *media.Mix `cbor:"150,keyasint,omitempty" level:"2"`
	Former     former     `cbor:"120,keyasint,omitzero" level:"2"`
	Trial      Trial      `cbor:"230,keyasint,omitempty" level:"4"`

	trials     trials         // cut.go
	allocateAt time.Time      // When to ask for an anchor again.
	refusedAt  time.Time      // When one was first refused.
	lost       netip.AddrPort // The last one that was given up with its address.
}

// Lost reports whether the end had the anchor until its address went out of service.
func (a *Audio) Lost(anchor netip.AddrPort) bool { return a.lost == anchor }

// Uses reports whether the anchor is one of the end's.
func (a *Audio) Uses(anchor netip.AddrPort) bool { return a.Anchor == anchor || a.Onward == anchor }

// AskAgain has a missing anchor asked for at once.
func (a *Audio) AskAgain() { a.allocateAt = time.Time{} }

func (a *Audio) deadline() time.Time {
	return txn.Earliest(a.allocateAt, a.Former.AskAt, a.Destination.lookAt)
}

// Drop forgets an anchor that is gone.
func (a *Audio) Drop() {
	a.moveTo(netip.AddrPort{})
	a.AskAgain()
}

// moveTo keeps the position of the end's SRTP, whose key may stay, if that allows for an end that now counts afresh.
//
// Our key stays too, against RFC 4568 §7.1.4, because baresip keeps to a call's first. The reason for that rule does not
// hold here, since no two anchors use one index of one SSRC.
func (a *Audio) moveTo(anchor netip.AddrPort) {
	received := a.Learnt.Received
	a.trials.silenced, a.trials.stayed = false, false
	if a.Anchor, a.Onward, a.Learnt = anchor, (netip.AddrPort{}), (media.Learnt{}); received.Stamps.Known && !received.Stamps.Erratic {
		a.Learnt.Received = received
	}
}

// Report takes a report of the anchor.
func (a *Audio) Report(s Side, r media.Report) {
	if r.Parting {
		a.Quality.add(&r)
		s.Life.Report(r)
		return
	}
	if r.Learnt != a.Learnt {
		a.Learnt = r.Learnt
		s.Note(Learnt)
	}
	if before := a.Sending; s.State != Clearing {
		s.NoteIf(a.Sending.Take(r.Sent, ident.Epoch(s.Seq>>16)), Granted)
		s.NoteIf(a.Sending != before, Learnt)
	}
	offered := s.Session.Local.Codecs // The end sends under our numbers.
	if i := slices.IndexFunc(offered, func(c sdp.Codec) bool { return c.Type == r.PayloadType && c.Voice() }); i >= 0 && r.Packets > 0 {
		a.Codec = new(offered[i])
	}
	a.Quality.add(&r)
	s.Life.Report(r)
	s.NoteIf(r.Heard && s.Unconfirmed(), Learnt) // An heir would know of no other sign from it.
	a.DTLS.take(s, r.Handshake)
	a.reportTrial(s, &r)
	a.giveUpUnfound(s, min(r.Unfound, r.Listened))
}

// settle asks for a phone's anchor at its own server, and for a carrier's at the owner.
func (a *Audio) settle(s Side) {
	a.Former.settle(s)
	a.settleTrial(s)
	if !a.allocateAt.After(s.Now) {
		a.AskAgain()
	}
	if a.Anchor.IsValid() && !a.needsOnward(s) || s.State == Clearing || !a.allocateAt.IsZero() {
		return
	}
	allocation := Allocation{Leg: s.ID, IPv6: s.audioOverIPv6(), Onward: a.Anchor.IsValid(), Leaves: s.reserve()}
	if !s.IsPhone() {
		allocation.Trunk, allocation.Near = s.Trunk, a.refuge(s)
	} else if busy := !s.FaultAt.IsZero() || s.Backlog > 0; !busy || !s.Path.StaleContact {
		// One that has left a lost address is silent until it has an anchor, and so waits for no other server's work.
		allocation.Near = s.Path.Flow.Local.Addr()
	}
	s.Allocations, a.allocateAt = append(s.Allocations, allocation), s.Now.Add(askAgain)
}

func (s Side) reserve() Reserve {
	const smallGroup = 8
	legs := s.Call.Legs()
	ahead := 0
	for _, l := range legs {
		if l == s.Leg || ahead == smallGroup {
			break
		}
		if l.Calling() {
			ahead++
		}
	}
	switch {
	case s.State == Up || s.Place.Emergency || !s.Ours && s.Call.Status().Emergency:
		return NoReserve
	case ahead == smallGroup:
		return ForSmallGroups
	case ahead > 0 || legs[0].Calling(): // Nobody waits in a call that the cluster has placed.
		return ForCalls
	}
	return ForEmergencies
}

// countResumes follows everything else in a step that can change what the anchor does.
func (a *Audio) countResumes(s Side) {
	spec := s.Spec(s.far(), "")
	breaks := spec.Breaks()
	if !s.Session.Remote.Direction.Mirror().Receives() {
		breaks |= media.NotSending
	}
	if a.Breaks.EndIn(breaks) {
		a.Resumes++
	}
	a.Breaks = breaks
}

// Allocated takes the answer to an Allocation.
func (a *Audio) Allocated(s Side, anchor netip.AddrPort, err error) {
	switch {
	case a.Anchor.IsValid():
		if err == nil && a.needsOnward(s) && !s.View.Leaving(anchor.Addr()) && anchor.Addr() != a.Anchor.Addr() {
			a.Onward, a.allocateAt = anchor, time.Time{}
			a.beginTrial(s)
			s.Note(Granted)
		}
	case err == nil:
		a.Anchor, a.allocateAt = anchor, time.Time{}
		s.Note(Learnt)
	case s.State == Up || s.Call.Status().Answered && s.reserve() < ForSmallGroups, s.reserve() == NoReserve && a.bearsRefusal(s.Now):
		a.allocateAt = s.Now.Add(askAgain / 10)
	case s.Ours:
		s.Call.Failed(s.Leg, routing.Unavailable, false)
	default:
		s.Call.End(routing.Unavailable, s.Now)
	}
}

func (a *Audio) bearsRefusal(now time.Time) bool {
	a.refusedAt = cmp.Or(a.refusedAt, now)
	return now.Sub(a.refusedAt) < portPatience
}

func (a *Audio) needsOnward(s Side) bool {
	return !a.Onward.IsValid() && (s.View.Leaving(a.Anchor.Addr()) || a.refuge(s).IsValid()) && s.Route().mayLeave()
}

// offerOnward turns an offer into one of the onward anchor, if there is one.
func (a *Audio) offerOnward(s Side, offer *sdp.Description) {
	if a.Onward.IsValid() {
		offer.RTP = s.Advertised(a.Onward)
	}
}

// moveOnward follows an end that has accepted an offer, and reports whether that was of its onward anchor.
func (a *Audio) moveOnward(s Side, offer sdp.Description) bool {
	moved := a.Onward.IsValid() && offer.RTP == s.Advertised(a.Onward)
	if moved {
		if a.Former = leaving(a.Anchor, s.Now); a.Trial != NoTrial {
			a.Former.AskAt = time.Time{} // It stays.
		}
		a.moveTo(a.Onward)
		s.Reports = append(s.Reports, a.Anchor) // Its first may have come before it counted.
	}
	return moved
}

// hurryOnward replaces an anchor that is gone by the onward one, if there is one, since the end may be sending there already.
func (a *Audio) hurryOnward() {
	a.lost = a.Anchor
	a.moveTo(a.Onward)
	a.AskAgain()
}

// AwaitsAnswer reports whether audio passes ahead of the caller's answer to the offer in our 200, to where its own
// packets come from. An ACK that is lost comes again only for the next copy of the 200, or on the end's next connection.
func (l *Leg) AwaitsAnswer() bool {
	return !l.Session.Remote.Known() && l.Life.Answered() && !l.Ours && l.Session.Local.Crypto.Suite == ""
}

// OwesAnswer reports whether the end is a caller, other than a browser, whose ACK is to say where its audio is and under which key.
func (l *Leg) OwesAnswer() bool {
	return !l.Session.Remote.Known() && l.Unconfirmed() && l.Session.Local.WebRTC == nil
}

// Described reports whether the end's audio has somewhere to go.
func (l *Leg) Described() bool { return l.Session.Remote.Known() || l.AwaitsAnswer() }

// mayCarry is false until we know whether the end's audio is encrypted, and with which keys.
func (l *Leg) mayCarry() bool {
	remote := &l.Session.Remote
	keyed := l.Session.Key != "" && (remote.WebRTC == nil || l.Session.Local.WebRTC != nil)
	return remote.Known() && (remote.Crypto.Suite == "" || keyed) || l.AwaitsAnswer()
}

// ListensUnbilled reports whether the leg is a caller's that has had three copies of its 200, and given no sign of that.
// It is not billed until it does, so it hears nothing until then.
func (l *Leg) ListensUnbilled() bool {
	return l.Unconfirmed() && !l.Life.Confirmed() && l.In.Interval > 2*txn.T1 && !l.In.signMayWait
}

// Spec returns what the end's anchor is to do, but for the call's id and epoch.
func (l *Leg) Spec(far Far, music string) media.Spec {
	remote := &l.Session.Remote
	spec := media.Spec{
		Anchor: l.Audio.Anchor, SignalIP: l.Path.Flow.Remote.Addr(), Learnt: l.Audio.Learnt, Carrier: l.Trunk != "", Resumes: l.Audio.Resumes,
		Mute: l.State == Clearing || !l.mayCarry() || !remote.Direction.Receives() || l.ListensUnbilled(), Holds: l.Session.Holding,
		WebRTC: l.webRTC(), Fax: l.Faxing(), Trunk: l.Trunk, Awaited: l.awaited(),
	}
	if l.aim(&spec); !l.mayCarry() {
		return spec
	}
	if crypto := remote.Crypto; crypto.Suite != "" {
		spec.SRTP = media.SRTP{Suite: crypto.Suite, RemoteKey: crypto.Key, LocalKey: l.Session.Key}
		spec.Sending = l.Audio.Sending
	}
	if spec.WebRTC.On() {
		l.Audio.DTLS.key(&spec)
	}
	codecs := l.Session.Codecs()
	if len(codecs) > 0 {
		spec.ClockRate = codecs[0].ClockRate()
	}
	if spec.Peer, spec.PeerOnward = far.Anchor, far.Spare; !spec.Mute {
		spec.Music = l.sound(&far, music, codecs)
	}
	return spec
}

// spare is the end's onward anchor or else its former one, if it has either.
func (a *Audio) spare() netip.AddrPort { return cmp.Or(a.Onward, a.Former.Anchor) }

// SpareSpec returns what the end's spare anchor is to do, if it has one, given the Spec of its present anchor. The end
// may send to an onward one as soon as it has our offer (RFC 3264 §8.3.1), so it passes audio on. It sends none.
func (l *Leg) SpareSpec(present media.Spec) (media.Spec, bool) {
	spare, moved := present, l.Audio
	moved.moveTo(l.Audio.spare())
	spare.Anchor, spare.Learnt, spare.Mute, spare.Music = moved.Anchor, moved.Learnt, true, media.Music{}
	spare.Awaited = false
	return spare, l.State == Up && spare.Anchor.IsValid()
}
