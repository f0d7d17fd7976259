package relay

import (
	"net/netip"

	"stayline/internal/media/packet"
)

// A fax's UDPTL is passed on unread. It begins with a sequence number, and so can look like RTP, RTCP or neither.

// kindOf takes it for RTP, whose ports it uses.
func (a *anchor) kindOf(data []byte) packet.Kind {
	if a.orders.fax {
		return packet.IsRTP
	}
	return packet.Classify(data)
}

func (a *anchor) acceptFax(from netip.AddrPort, data []byte, w *worker) []byte {
	source, _ := a.latch.Source()
	switch {
	case a.latch.IsLeftOver(from, data):
		return nil
	case !a.latch.AdmitFax(from, data, w.now):
		strangers.Inc()
		return nil
	case from != source:
		a.learn(w.now)
	}
	return data
}
