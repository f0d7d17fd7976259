package relay

import (
	"bytes"
	"testing"

	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

func TestAPlainEndsFirstPacketsDoNotStepBackAtANewSource(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	first, caller := s.call(x, x)
	s.clock.carries(first, caller)
	agent, _ := connect(s.end(x, 103), caller)
	agent.sequence = 0
	for n := uint16(1); n < stream.OpeningPackets; n++ {
		said := agent.speak()
		heard, _ := s.clock.receive(caller.port)
		if heard == nil || packet.RTP(heard).Sequence() != first.sequence+n || !bytes.Equal(heard[12:], said[12:]) {
			t.Fatalf("packet %d after number %#x is %.12x", n, first.sequence, heard)
		}
	}
	s.clock.carries(agent, caller)
}
