package media

import (
	"cmp"

	"stayline/internal/base/ident"
)

// An end with SRTP must never get one index twice under one SSRC, and some ends take only eight SSRCs in a call. A new
// holder cannot know how far the last one went. So the first few holders use SSRCs of their own, which needs no save.
// Later ones share two lanes, and use only the indexes that the call's owner has granted them, and saved first.
// A call's owner may be lost together with its sender, so each sender leaves the last of its indexes to its heir.

const (
	// Lanes is the number of SSRCs that a sender has at one time. With two, each change of stream is one of SSRC.
	Lanes = 2
	// ownSSRCs is how many an end gets before its senders share lanes, and mostSSRCs how many before a late lane is no
	// longer replaced. One of the eight is left for a count that a crash has cut short.
	ownSSRCs, mostSSRCs = 4, 7
	// GrantAhead is how few indexes a sender has left when it is granted more: 41 s of speech. It then has twice as many,
	// and so the end sees a jump of 4,096 at most, where 32,767 would still tell it the rollover (RFC 3711 §3.3.1).
	GrantAhead = 2048
	// SpareIndexes is how many a sender leaves: 5 s of speech, which is more than a call waits to be claimed.
	SpareIndexes = 256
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
	// Playing is the SSRC of the lane that last carried RTP; 0 if that is not known.
	Playing uint32 `cbor:"9,keyasint,omitempty"`
}

// Grant gives the indexes from From up to To to one sender. No other has had any from From on.
type Grant struct {
	// Turn rises whenever the lane passes to another sender, or is given up. It also numbers that sender's SRTCP.
	Turn   uint32 `cbor:"1,keyasint,omitempty"`
	Sender uint32 `cbor:"2,keyasint,omitempty"` // 0 if the lane is not in use.
	SSRC   uint32 `cbor:"3,keyasint,omitempty"`
	From   uint64 `cbor:"4,keyasint,omitempty"`
	To     uint64 `cbor:"5,keyasint,omitempty"`
	// Tenure is that of the sender's Sent. If it is set, the sender uses no index from SpareFrom on.
	Tenure ident.Epoch `cbor:"6,keyasint,omitempty"`
}

// SpareFrom returns the first of the indexes that the sender leaves to its heir.
func (g Grant) SpareFrom() uint64 { return g.To - min(g.To-g.From, SpareIndexes) }

// Sent is what an anchor reports of its SRTP sender. The zero Sent says nothing.
type Sent struct {
	Key uint32 `cbor:"1,keyasint,omitempty"`
	// Sender is a name that no other sender under the key has.
	Sender  uint32      `cbor:"2,keyasint,omitempty"`
	Own     int         `cbor:"3,keyasint,omitempty"`
	Forgets bool        `cbor:"4,keyasint,omitempty"`
	Wants   [Lanes]Want `cbor:"5,keyasint,omitzero"`
	// Tenure is the epoch of the anchor's address. It is 0 from a release whose senders leave no spare indexes.
	Tenure ident.Epoch `cbor:"6,keyasint,omitempty"`
	// Playing is the SSRC of its last RTP packet, if that is a lane's.
	Playing uint32 `cbor:"7,keyasint,omitempty"`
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
	if sent.Sender == 0 {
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
			s.grant(&s.Lanes[i], want, sent.Tenure, epoch)
		}
	}
	// One that still has an SSRC of its own asks for nothing, and would have nothing to leave.
	if sent.Tenure != 0 && s.Own > 0 && s.Thrifty(s.Sender, s.Own) && s.Lanes[0].Sender != s.Sender && s.Lanes[1].Sender != s.Sender {
		s.grant(&s.Lanes[1], Want{RTP: true}, sent.Tenure, epoch)
	}
	return s.Lanes != before
}

func (s *Sending) grant(lane *Grant, want Want, tenure, epoch ident.Epoch) {
	if lane.Sender != s.Sender {
		if s.Turns++; lane.Sender == 0 {
			lane.SSRC = LaneSSRC(s.Key, epoch, s.Turns)
			s.Others++
		}
		lane.Turn, lane.Sender, lane.From, lane.Tenure = s.Turns, s.Sender, lane.To, 0
	}
	lane.Tenure = cmp.Or(lane.Tenure, tenure)
	next := lane.From
	if want.Turn == lane.Turn {
		next = min(want.Next, lane.To)
	}
	if want.RTP && lane.To < next+GrantAhead {
		lane.To = next + 2*GrantAhead
	}
}

// Heard returns the lane to which the end was most likely listening.
func (s *Sending) Heard() int {
	for i, lane := range s.Lanes {
		if lane.Sender != 0 && lane.SSRC == s.Playing {
			return i
		}
	}
	if s.Lanes[1].Turn > s.Lanes[0].Turn {
		return 1
	}
	return 0
}

// Spares returns the grants whose spare indexes go to the holder of that tenure, given the last save of a lost owner.
// They are those of that owner's own sender. Any other may live on, and be granted its spare indexes by the next owner.
func (s *Sending) Spares(lost ident.Incarnation, tenure ident.Epoch) (spares [Lanes]Grant) {
	for i, lane := range s.Lanes {
		if lane.Tenure != 0 && lane.Tenure+1 == tenure && lane.SpareFrom() < lane.To && lane.Sender == OwnSSRC(s.Key, lost, lane.Sender^s.Key) {
			spares[i] = lane
		}
	}
	return spares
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
