package audio

import (
	"bytes"
	"testing"

	"stayline/internal/lab/trace"
)

func TestAMixLacksAVoiceOrHasOneTooMany(t *testing.T) {
	for _, c := range []struct {
		sent             Marks
		whole, overheard bool
	}{
		{Lead | Murmur(7), true, false}, {Lead, true, false}, {Murmur(7), false, false},
		{Lead | Murmur(58), true, true}, {Whispered, false, true}, {Lead | Unheard, true, true},
	} {
		overheard, payload := false, bytes.Repeat([]byte{pcmuSilence}, samples)
		s := &Stream{port: &port{}, ear: ear{attention: &attention{}}, engine: &Engine{config: Config{Log: func(trace.Event) { overheard = true }}}}
		s.Expect(Lead, Murmur(7))
		if c.sent.write(payload); s.hearMarks(payload, 0) != c.whole || overheard != c.overheard {
			t.Errorf("%+v: overheard is %t", c, overheard)
		}
	}
}
