package secure

import (
	"time"

	"stayline/internal/media"
)

const (
	// A Sender that needs a grant asks every askEvery. After maxAsks it makes do with an SSRC of its own.
	askEvery = 125 * time.Millisecond
	maxAsks  = 16
	// rtcpPerTurn is the SRTCP indexes of one grant: a report every 5 s for nearly four days.
	rtcpPerTurn = 1 << 16
)

// asking is a lane's dealings with the call's owner.
type asking struct {
	// turn is that of the last grant seen. None is taken up twice, however orders are repeated or reordered.
	turn uint32
	// asks counts those since the lane could last send, of which the last was at askedAt.
	asks    int
	askedAt time.Duration
	rtp     bool
}

// Follow takes what the call has stored. It follows SetKey.
func (s *Sender) Follow(sending media.Sending) {
	renegotiated, first := sending.Round != s.sending.Round, s.report.Own == 0 && s.asking == [media.Lanes]asking{}
	if sending.Key != s.report.Key {
		sending = media.Sending{Round: sending.Round}
	}
	if s.sending = sending; first {
		s.newest = sending.Heard()
	}
	for i, grant := range sending.Lanes {
		s.takeGrant(i, grant)
		s.news = s.news || s.asking[i].asks > 0 || s.lanes[i].onSpare() // The last ask may have gone to an owner that is gone.
	}
	if renegotiated {
		s.closeLateLanes()
		for i := range s.lanes {
			s.lanes[i].shifted = false // What the end missed on hold must not take a lane past its rollover.
		}
	}
}

func (s *Sender) takeGrant(i int, grant media.Grant) {
	l, a := &s.lanes[i], &s.asking[i]
	switch mine := grant.Sender == s.report.Sender; {
	case grant.Turn < a.turn || l.open && !l.granted || grant.Turn >= maxRTCP/rtcpPerTurn:
		return
	case mine && grant.Turn > a.turn:
		if !l.granted || l.ssrc != grant.SSRC || l.limit != grant.From { // Otherwise it goes on from spare indexes, without a jump.
			*l = lane{source: l.source, open: true, granted: true, ssrc: grant.SSRC, window: spentUpTo(grant.From)}
		}
		l.limit, l.rtcp, l.rtcpLimit = grant.SpareFrom(), grant.Turn*rtcpPerTurn, (grant.Turn+1)*rtcpPerTurn
		a.turn = grant.Turn
	case mine && l.granted && grant.SSRC == l.ssrc:
		l.limit = max(l.limit, grant.SpareFrom())
	case grant.Turn > a.turn && grant.SSRC != l.ssrc:
		*l = lane{source: l.source} // The owner has given it up.
	}
	if l.open && (!a.rtp || l.next() < l.limit) {
		*a = asking{turn: a.turn}
	}
}

// obtain is for a lane that cannot take a packet. It reports whether it now can.
func (s *Sender) obtain(i int, rtp bool, now time.Duration) bool {
	a := &s.asking[i]
	if !s.report.Forgets && s.sending.Thrifty(s.report.Sender, s.report.Own) {
		if a.asks > 0 && now-a.askedAt < askEvery && (a.rtp || !rtp) {
			return false
		}
		if a.asks < maxAsks {
			a.asks, a.askedAt, a.rtp, s.news = a.asks+1, now, a.rtp || rtp, true
			return false
		}
	}
	s.lanes[i] = lane{source: s.lanes[i].source, open: true, ssrc: s.names.next(s.report.Key), limit: maxRTP, rtcpLimit: maxRTCP}
	*a, s.news = asking{turn: a.turn}, true
	s.report.Own++
	s.streams++
	return true
}

// Inherit gives the Sender the spare indexes of those grants. No other Sender may ever be given them.
func (s *Sender) Inherit(spares [media.Lanes]media.Grant) { s.spares = spares }

// useSpare is for a lane whose first ask has had no answer. It returns a lane that now carries its stream, if there is one.
func (s *Sender) useSpare(waiting int) (i int, found bool) {
	if s.asking[waiting].asks < 2 {
		return 0, false
	}
	for _, i := range [...]int{waiting, 1 - waiting} {
		// A peer's stream goes on where the end last heard it. Music starts afresh, and so needs the other SSRC.
		from := s.lanes[waiting].source
		if spare := s.spares[i]; spare.Sender != 0 && spare == s.sending.Lanes[i] && !s.lanes[i].open && (from.peer.IsValid() || spare.SSRC != s.sending.Playing) {
			s.lanes[waiting].source, s.asking[waiting] = source{}, asking{turn: s.asking[waiting].turn}
			s.lanes[i] = lane{source: from, open: true, granted: true, ssrc: spare.SSRC, window: spentUpTo(spare.SpareFrom()), limit: spare.To}
			s.spares[i], s.asking[i] = media.Grant{}, asking{turn: spare.Turn}
			return i, true
		}
	}
	return 0, false
}

// HasNews reports, once, that the call's owner should have Sent at once.
func (s *Sender) HasNews() bool {
	news := s.news
	s.news = false
	return news
}

// Switched reports, once, that the end's RTP has gone to another lane. No audio waits for the owner to learn of that.
func (s *Sender) Switched() bool {
	switched := s.switched
	s.switched = false
	return switched
}

// Sent returns what the call's owner should know, and what it is asked for.
func (s *Sender) Sent() media.Sent {
	sent := s.report
	for i, l := range s.lanes {
		a := s.asking[i]
		if low := l.low(); low || a.asks > 0 {
			sent.Wants[i] = media.Want{Lane: true, RTP: low || a.rtp}
			if l.granted {
				sent.Wants[i].Turn, sent.Wants[i].Next = a.turn, l.next()
			}
		}
	}
	return sent
}

// low reports whether the owner would now extend the lane's grant.
func (l *lane) low() bool {
	return l.granted && l.shifted && l.limit+media.SpareIndexes < l.next()+media.GrantAhead
}

// onSpare reports whether the lane has only inherited indexes, with which come none for SRTCP.
func (l *lane) onSpare() bool { return l.granted && l.rtcpLimit == 0 }
