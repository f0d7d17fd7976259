package audio

import "testing"

func TestOnlyTheSilenceBeforeAnyPacketIsFirstAudio(t *testing.T) {
	b := newBench(Habits{})
	b.deliver(anchor, 2, packet{25, 500, 500})
	b.deliver(anchor, 2, packet{50, 1000, 1000})
	var first []bool
	for _, e := range b.events {
		if e.Gap != nil {
			first = append(first, e.Gap.First)
		}
	}
	if len(first) != 2 || !first[0] || first[1] {
		t.Errorf("the gaps are first audio: %v", first)
	}
}
