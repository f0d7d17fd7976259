package secure

const (
	windowSize = 64
	rollover   = 1 << 16
	// publishEvery is how far a stream goes before its position is stored again. A position tells the
	// rollover of the next 32,767 packets, so half of those remain for the store to catch up.
	publishEvery = rollover / 4
)

// window remembers which of a stream's latest indexes have been used (RFC 3711 §3.3.2).
type window struct {
	highest uint64
	used    uint64 // Bit n stands for highest-n. It is 0 until the first packet.
}

// nearest returns the index with that sequence number which is nearest to a known one (RFC 3711 §3.3.1).
// It is negative if that would be before the stream's first rollover.
func nearest(known uint64, sequence uint16) int64 {
	return int64(known) + int64(int16(sequence-uint16(known)))
}

func spentUpTo(index uint64) window { return window{highest: index, used: ^uint64(0)} }

func (w *window) started() bool { return w.used != 0 }

// tooOld reports whether the window no longer knows if the index has been used.
func (w *window) tooOld(index int64) bool { return index < 0 || index <= int64(w.highest)-windowSize }

func (w *window) unused(index int64) bool {
	return !w.tooOld(index) && (uint64(index) > w.highest || w.used&(1<<(w.highest-uint64(index))) == 0)
}

func (w *window) use(index uint64) {
	if index > w.highest {
		w.highest, w.used = index, w.used<<(index-w.highest)
	}
	w.used |= 1 << (w.highest - index)
}
