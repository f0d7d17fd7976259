package stream

import (
	"sync/atomic"

	"stayline/internal/base/ident"
	"stayline/internal/media"
)

// Names makes the SSRCs of one holder's Streams. Under one key it repeats none until 65,536 have been made for that
// key and the few that share its count, and it makes none that another of 32,767 successive incarnations does.
type Names struct {
	Holder ident.Incarnation
	counts [1 << 12]atomic.Uint32
}

// next is never 0, so that it can also name a Stream.
func (n *Names) next(key uint32) uint32 {
	for {
		if ssrc := media.OwnSSRC(key, n.Holder, n.counts[key>>20].Add(1)); ssrc != 0 {
			return ssrc
		}
	}
}
