package packet

const (
	// RTPIndexes is how many one SSRC has under an SRTP key (RFC 3711 §9.2).
	RTPIndexes = 1 << 48
	// RTCPIndexes is the same for SRTCP.
	RTCPIndexes = 1 << 31
	// WindowSize is how many a Window remembers.
	WindowSize = 64
)

// Window remembers which of a stream's latest indexes have been used (RFC 3711 §3.3.2).
type Window struct {
	Highest uint64
	used    uint64 // Bit n stands for Highest-n. It is 0 until the first packet.
}

// Nearest returns the index with that sequence number which is nearest to a known one (RFC 3711 §3.3.1).
// It is negative if that would be before the stream's first rollover.
func Nearest(known uint64, sequence uint16) int64 {
	return int64(known) + int64(int16(sequence-uint16(known)))
}

// SpentUpTo returns a Window in which every index up to that one is used.
func SpentUpTo(index uint64) Window { return Window{Highest: index, used: ^uint64(0)} }

// Started reports whether any index is used.
func (w *Window) Started() bool { return w.used != 0 }

// TooOld reports whether the window no longer knows if the index has been used.
func (w *Window) TooOld(index int64) bool { return index < 0 || index <= int64(w.Highest)-WindowSize }

// Unused reports whether the index is known not to have been used.
func (w *Window) Unused(index int64) bool {
	return !w.TooOld(index) && (uint64(index) > w.Highest || w.used&(1<<(w.Highest-uint64(index))) == 0)
}

// Use notes an Unused index.
func (w *Window) Use(index uint64) {
	if index > w.Highest {
		w.Highest, w.used = index, w.used<<(index-w.Highest)
	}
	w.used |= 1 << (w.Highest - index)
}
