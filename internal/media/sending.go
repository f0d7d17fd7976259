package media

import (
	"cmp"
	"net/netip"

	"stayline/internal/base/ident"
)

// An end with SRTP must never get one index twice under one SSRC, and a new holder cannot know how far the last one went.
// So each holder sends it one stream, under another SSRC than the last. The first few make their own. Since some ends
// take only eight in a call, later ones take turns on two lanes, with indexes that the call has saved as theirs alone.

const (
	// Lanes is the number of SSRCs that senders share: one is the present sender's, and the other its heir's.
	Lanes = 2
	// ownSSRCs is how many an end gets before its senders share lanes, and mostSSRCs how many before a late lane is no
	// longer replaced. One of the eight is left for a count that a crash has cut short.
	ownSSRCs, mostSSRCs = 4, 7
	// GrantAhead is how few indexes a sender has left when it is granted more: 82 s of speech. It then has twice as many.
	// An end takes a jump of over 3,000 for a restart rather than for loss (RFC 3550 §A.1), and can tell the rollover
	// after one of up to 32,767 (RFC 3711 §3.3.1).
	GrantAhead = 4096
	// reserveSize is how many an heir starts with: 10 s of speech, which is more than a call waits to be claimed.
	reserveSize = 512
	// LateIndex is where a stream is too near its first rollover, or past it, for an end that starts to count afresh.
	LateIndex = 3 << 14
)

// Sending is what a call stores of the SRTP that its anchors have sent to one end.
type Sending struct {
	// Key is a digest of our key, for which all but Round and Turns hold.
	Key uint32 `cbor:"1,keyasint,omitempty"`
	// Round counts the offers and answers that changed the session. At each the end may forget our rollover counters.
	Round uint32 `cbor:"2,keyasint,omitempty"`
	// Forgets says that the end has been seen to start its SRTP afresh. It then needs no thrift.
	Forgets bool `cbor:"3,keyasint,omitempty"`
	// Sender is the last that reported, and has used Own SSRCs. Others counts the rest, and the lanes.
	Sender uint32 `cbor:"4,keyasint,omitempty"`
	Own    int    `cbor:"5,keyasint,omitempty"`
	Others int    `cbor:"6,keyasint,omitempty"`
	// Turns counts the changes of the lanes' Turn.
	Turns uint32       `cbor:"7,keyasint,omitempty"`
	Lanes [Lanes]Grant `cbor:"8,keyasint,omitzero"`
	// Playing is the SSRC that last carried RTP; 0 if that is not known.
	Playing uint32 `cbor:"9,keyasint,omitempty"`
}

// Grant gives the indexes above From and below To to one sender. No other has had any of them, or ever will.
type Grant struct {
	// Turn rises whenever the lane passes to another sender, or is given up. It also numbers that sender's SRTCP.
	Turn   uint32 `cbor:"1,keyasint,omitempty"`
	Sender uint32 `cbor:"2,keyasint,omitempty"` // 0 if the lane is not in use.
	SSRC   uint32 `cbor:"3,keyasint,omitempty"`
	From   uint64 `cbor:"4,keyasint,omitempty"`
	To     uint64 `cbor:"5,keyasint,omitempty"`
	// Heir is set in a reserve, which is for the first sender at that seat. Its Sender is its SSRC, which names no sender.
	// Stored calls may still have a field 6.
	Heir Seat `cbor:"140,keyasint,omitzero" level:"1"`
}

// Seat is an anchor under one epoch of its address, and so at one holder.
type Seat struct {
	Anchor netip.AddrPort `cbor:"1,keyasint"`
	Tenure ident.Epoch    `cbor:"2,keyasint"`
}

// Sent is what an anchor reports of its SRTP sender. The zero Sent says nothing.
type Sent struct {
	Key uint32 `cbor:"1,keyasint,omitempty"`
	// Sender is a name that no other sender under the key has.
	Sender  uint32      `cbor:"2,keyasint,omitempty"`
	Own     int         `cbor:"3,keyasint,omitempty"`
	Forgets bool        `cbor:"4,keyasint,omitempty"`
	Wants   [Lanes]Want `cbor:"5,keyasint,omitzero"`
	// Playing is the SSRC of its last RTP packet.
	Playing uint32 `cbor:"7,keyasint,omitempty"`
	// Heir is the seat that follows its own. It is unset once its address has left.
	Heir Seat `cbor:"140,keyasint,omitzero" level:"1"`
}

// Want asks for a lane. Indexes for RTP are given only to a sender that has RTP to send, since all that are given
// and not used add to the jump that the end sees.
type Want struct {
	Lane bool `cbor:"1,keyasint,omitempty"`
	RTP  bool `cbor:"2,keyasint,omitempty"`
	// Next is the sender's next index under the grant of that Turn, if it has one.
	Turn uint32 `cbor:"3,keyasint,omitempty"`
	Next uint64 `cbor:"4,keyasint,omitempty"`
}

// Thrifty reports whether a sender that has used so many SSRCs of its own should ask for a lane instead of another.
func (s *Sending) Thrifty(sender uint32, own int) bool {
	if sender != s.Sender {
		own += s.Own
	}
	return !s.Forgets && s.Others+own >= ownSSRCs
}

// Take answers a report, and reports whether it has granted anything. The Sending must then be saved before an anchor
// sees it. The epoch is the leg's.
func (s *Sending) Take(sent Sent, epoch ident.Epoch) (granted bool) {
	if sent.Sender == 0 || s.outdates(sent.Heir) {
		return false
	}
	if sent.Key != s.Key {
		*s = Sending{Key: sent.Key, Round: s.Round, Turns: s.Turns}
	}
	if sent.Sender != s.Sender {
		s.Sender, s.Own, s.Others = sent.Sender, 0, s.Others+s.Own
	}
	s.Own, s.Forgets = max(s.Own, sent.Own), s.Forgets || sent.Forgets
	s.Playing = cmp.Or(sent.Playing, s.Playing)
	before := s.Lanes
	for i, want := range sent.Wants {
		if want.Lane {
			s.grant(&s.Lanes[i], want, epoch)
		}
	}
	if idle := &s.Lanes[s.Idle()]; sent.Playing != 0 && sent.Heir != (Seat{}) && sent.Heir != idle.Heir && s.Thrifty(s.Sender, s.Own) {
		s.pass(idle, epoch)
		idle.Sender, idle.Heir, idle.To = idle.SSRC, sent.Heir, idle.From+reserveSize
	}
	return s.Lanes != before
}

// outdates reports whether a later holder of the same anchor has reported already.
func (s *Sending) outdates(heir Seat) bool {
	known := s.Lanes[s.Idle()].Heir
	return known.Anchor == heir.Anchor && known.Tenure > heir.Tenure
}

func (s *Sending) grant(lane *Grant, want Want, epoch ident.Epoch) {
	if lane.Sender != s.Sender {
		s.pass(lane, epoch)
	}
	next := lane.From
	if want.Turn == lane.Turn {
		next = min(want.Next, lane.To)
	}
	if want.RTP && lane.To < next+GrantAhead {
		lane.To = next + 2*GrantAhead
	}
}

// pass gives a lane to the present sender, as yet without indexes.
func (s *Sending) pass(lane *Grant, epoch ident.Epoch) {
	if s.Turns++; lane.Sender == 0 {
		lane.SSRC = LaneSSRC(s.Key, epoch, s.Turns)
		s.Others++
	}
	*lane = Grant{Turn: s.Turns, Sender: s.Sender, SSRC: lane.SSRC, From: lane.To, To: lane.To}
}

// Idle returns a lane to which the end is not listening. Only a change of SSRC tells it of a new holder's timestamps.
func (s *Sending) Idle() int {
	if s.Playing != 0 && s.Lanes[0].SSRC == s.Playing {
		return 1
	}
	return 0
}

// Renegotiated notes an offer and answer that changed the session.
func (s *Sending) Renegotiated() {
	s.Round++
	room := mostSSRCs - s.Others - s.Own
	for _, lane := range s.Lanes {
		if lane.Sender == 0 {
			room-- // It may be wanted at any time.
		}
	}
	for i, lane := range s.Lanes {
		if lane.To > LateIndex && room > 0 {
			s.Turns++
			s.Lanes[i], room = Grant{Turn: s.Turns}, room-1
		}
	}
}

// The SSRCs under one key differ by construction: each is a bit for its kind, the low 15 bits of a number that belongs
// to its maker alone, and 16 bits of that maker's count. The key's digest makes those of different calls unlike.

// LaneSSRC is an SSRC that a call's owner makes.
func LaneSSRC(key uint32, epoch ident.Epoch, count uint32) uint32 {
	return key ^ (1<<31 | uint32(epoch)<<16 | count&0xffff)
}

// OwnSSRC is an SSRC that a holder makes.
func OwnSSRC(key uint32, holder ident.Incarnation, count uint32) uint32 {
	return key ^ (uint32(holder)&0x7fff<<16 | count&0xffff)
}
