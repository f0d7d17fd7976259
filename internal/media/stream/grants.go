package stream

import (
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// A Stream that needs a grant asks every askEvery. After maxAsks it makes do with an SSRC of its own.
	askEvery = 125 * time.Millisecond
	maxAsks  = 16
	// rtcpPerTurn is the SRTCP indexes of one grant: a report every 5 s for nearly four days.
	rtcpPerTurn = 1 << 16
)

// asking is a Stream's dealings with the call's owner.
type asking struct {
	lane int
	// turn is that of the last grant seen. None is taken up twice, however orders are repeated or reordered.
	turn uint32
	// asks counts those since the Stream could last send, of which the last was at askedAt.
	asks    int
	askedAt time.Duration
	rtp     bool
}

// Follow takes what the call has stored.
func (s *Stream) Follow(sending media.Sending) {
	renegotiated := sending.Round != s.sending.Round
	if sending.Key != s.report.Key {
		sending = media.Sending{Round: sending.Round}
	}
	l, a := &s.lane, &s.asking
	if s.sending = sending; a.turn == 0 && a.asks == 0 {
		a.lane = sending.Idle()
	}
	switch grant := sending.Lanes[a.lane]; {
	case grant.Turn < a.turn || l.rtcpLimit != 0 && !l.granted:
	case grant.Sender == s.report.Sender:
		s.take(grant)
	case grant.Turn > a.turn && grant.SSRC != l.ssrc:
		*l = lane{} // The owner has given it up.
	}
	s.news = s.news || a.asks > 0 || l.low() // The last ask may have gone to an owner that is gone.
	if renegotiated {
		s.closeLateLane()
	}
}

// Inherit takes up the reserve that the call has stored for that seat, and reports whether it has. No other Stream may
// then be given the same seat. It follows Follow.
func (s *Stream) Inherit(seat media.Seat) bool {
	for i, grant := range s.sending.Lanes {
		if grant.Heir == seat && seat.Tenure != 0 && s.lane.rtcpLimit == 0 && grant.Turn > s.asking.turn && !s.forgets() {
			s.asking.lane = i
			s.take(grant)
			return true
		}
	}
	return false
}

func (s *Stream) take(grant media.Grant) {
	l, a := &s.lane, &s.asking
	if grant.Turn > a.turn && grant.Turn < packet.RTCPIndexes/rtcpPerTurn {
		if l.ssrc != grant.SSRC || l.limit != grant.From { // Otherwise it goes on from its reserve, without a jump.
			*l = lane{granted: true, ssrc: grant.SSRC, window: packet.SpentUpTo(grant.From)}
		}
		a.turn, l.rtcp, l.rtcpLimit = grant.Turn, grant.Turn*rtcpPerTurn, (grant.Turn+1)*rtcpPerTurn
	}
	if !l.granted || grant.Turn != a.turn || grant.SSRC != l.ssrc {
		return
	}
	if l.limit = max(l.limit, grant.To); !a.rtp || l.next() < l.limit {
		a.asks, a.rtp = 0, false
	}
}

// obtain is for a lane that cannot take a packet. It reports whether it now can.
func (s *Stream) obtain(rtp bool, now time.Duration) bool {
	a := &s.asking
	if !s.report.Forgets && s.sending.Thrifty(s.report.Sender, s.report.Own) {
		if a.asks > 0 && now-a.askedAt < askEvery && (a.rtp || !rtp) {
			return false
		}
		if a.asks < maxAsks {
			a.asks, a.askedAt, a.rtp, s.news = a.asks+1, now, a.rtp || rtp, true
			return false
		}
	}
	s.lane = lane{ssrc: s.names.next(s.report.Key), limit: packet.RTPIndexes, rtcpLimit: packet.RTCPIndexes}
	a.asks, a.rtp, s.news = 0, false, true
	s.report.Own++
	return true
}

// HasNews reports, once, that the call's owner should have Sent at once.
func (s *Stream) HasNews() bool {
	news := s.news
	s.news = false
	return news
}

// Sent returns what the call's owner should know, but for the Heir, and what it is asked for.
func (s *Stream) Sent() media.Sent {
	sent, l, a := s.report, &s.lane, &s.asking
	if l.played {
		sent.Playing = l.ssrc
	}
	if want := &sent.Wants[a.lane]; l.low() || a.asks > 0 {
		if want.Lane, want.RTP = true, l.low() || a.rtp; l.granted {
			want.Turn, want.Next = a.turn, l.next()
		}
	}
	return sent
}

// low reports whether the owner would now extend the lane's grant.
func (l *lane) low() bool { return l.granted && l.played && l.limit < l.next()+media.GrantAhead }

// Forgotten says that the end has been seen to start its SRTP afresh, and so has lost our rollover counters too.
func (s *Stream) Forgotten() {
	s.news = s.news || !s.forgets()
	s.report.Forgets = true
	s.closeLateLane()
}

func (s *Stream) forgets() bool { return s.report.Forgets || s.sending.Forgets }

// closeLateLane has the stream go on under an SSRC that is in its first rollover, which suits an end whether or not it
// has forgotten. Whether a thrifty end can afford that for a granted lane is for the call's owner to say.
func (s *Stream) closeLateLane() {
	if s.lane.window.Highest >= media.LateIndex && (!s.lane.granted || s.forgets()) {
		s.lane = lane{}
	}
}
