package relay

import (
	"testing"

	"stayline/internal/media/engine"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

// heardBy is a sender that notes sequence numbers.
type heardBy struct{ sequences []uint16 }

func (h *heardBy) Send(p engine.Packet) {
	h.sequences = append(h.sequences, packet.RTP(p.Data).Sequence())
}

func (*heardBy) Flush() {}

// A router keeps what it could not deliver while an address had no holder, and sends it all at once.
func TestOnlyTheEndOfABacklogIsPlayed(t *testing.T) {
	for _, burst := range []int{1, 4, 150} {
		s := newSite(t)
		x, heir := s.server(), s.server()
		a, b := s.call(x, x)
		x.Close()
		s.change(move(x.ip, heir, false), heir)
		a.reopenAt(heir)
		b.reopenAt(heir)

		w, heard, queue := newWorker(heir.Relay), &heardBy{}, &lot{}
		w.ends = heard
		w.begin()
		for range burst {
			w.route(&link.Entry{Kind: link.Arrival, To: a.spec.Anchor, From: a.at(), Data: a.next()}, queue)
		}
		w.began += gatherTime
		w.now = w.began
		w.retry(queue)
		w.finish(false)
		want := min(burst, maxBacklog)
		if got := heard.sequences; len(got) != want || got[0] != a.sequence+1-uint16(want) || got[want-1] != a.sequence {
			t.Errorf("of %d packets up to %d, the end got %v", burst, a.sequence, got)
		}
	}
}
