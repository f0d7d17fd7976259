package secure

import (
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// Some ends start their SRTP afresh at a hold or a new address: linphone goes on with its key, SSRC and sequence numbers,
// but in rollover 0. Its packets then have indexes that are spent, and only their timestamps tell them from replays.

const (
	// maxAhead is how far a timestamp may be ahead of the newest: six hours of Opus.
	maxAhead = 1 << 30
	// maxBehind is how far reordering and DTMF can put one behind it.
	maxBehind = 1 << 20
)

// stamps is what a stream's timestamps have shown.
type stamps media.Stamps

// newer reports whether no packet that was accepted can have had the timestamp.
func (s *stamps) newer(timestamp uint32) bool {
	return s.Known && !s.Erratic && timestamp-s.Newest-1 < maxAhead
}

// replays reports whether a packet is from before the stream's last restart.
func (s *stamps) replays(index uint64, timestamp uint32) bool {
	return index < s.Spent && int32(timestamp-s.Floor) <= 0
}

func (s *stamps) note(timestamp uint32) {
	switch {
	case !s.Known || s.newer(timestamp):
		s.Known, s.Newest = true, timestamp
	case s.Newest-timestamp > maxBehind:
		s.Erratic = true
	}
}

// restart has the stream's indexes used anew, by packets from the given timestamp on. An earlier holder may have seen more
// of them than this one knows.
func (s *history) restart(timestamp uint32) {
	s.stamps.Floor, s.stamps.Spent, s.rtp = timestamp-1, max(s.stamps.Spent, s.rtp.Highest+rollover), packet.Window{}
}
