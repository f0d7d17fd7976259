package secure

import (
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// maxKnown bounds the streams of one end: a new SSRC or key every second for an hour fits. Further ones are
// refused, since the packets of a forgotten stream would be new again.
const maxKnown = 4096

// streamID is an SSRC under a key, which is named by its digest.
type streamID struct{ key, ssrc uint32 }

// history is what has been received of one stream.
type history struct {
	id        streamID
	rtp, rtcp packet.Window
	stamps    stamps
	published uint64 // The index that was last given as the Position.
	nextTurn  int    // See NextTurns. It is 0 before the first.
}

func (s *history) position() media.Position {
	return media.Position{SSRC: s.id.ssrc, Index: s.rtp.Highest, Key: s.id.key, Stamps: media.Stamps(s.stamps), RTCP: uint32(s.rtcp.Highest)}
}

// streams remembers every stream of which an authentic packet has come.
type streams struct {
	latest  history // Nearly every packet is of it. Its id is zero at first, which no digest is.
	earlier map[streamID]history
}

// get returns a stream as it was last kept, and reports whether there is room to keep it.
func (s *streams) get(id streamID) (_ history, room bool) {
	if id == s.latest.id {
		return s.latest, true
	}
	if known, found := s.earlier[id]; found {
		return known, true
	}
	return history{id: id}, len(s.earlier) < maxKnown
}

func (s *streams) keep(next history) {
	if next.id != s.latest.id && s.latest.id != (streamID{}) {
		if s.earlier == nil {
			s.earlier = map[streamID]history{}
		}
		delete(s.earlier, next.id)
		s.earlier[s.latest.id] = s.latest
	}
	s.latest = next
}
