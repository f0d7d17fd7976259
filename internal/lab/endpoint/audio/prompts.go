package audio

import (
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/trace"
)

// attention is what an ear has while the cluster itself is to talk to it, and so to send a packet every PacketTime.
type attention struct {
	cue   cue.Cue // In the last packet.
	onCue func(cue.Cue)

	wanted, forbidden Marks
	overheard         bool
}

// ListenToCluster is Listen for prompts and music. It calls onCue, which must not block, as each cue begins.
func (s *Stream) ListenToCluster(patience time.Duration, impatient func(), onCue func(cue.Cue)) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	e := &s.ear
	e.attention, e.at, e.patience, e.impatient = &attention{onCue: onCue}, trace.At(time.Now()), patience, impatient
}

func (s *Stream) hearCluster(payload []byte, at trace.Time) {
	a, heard := s.ear.attention, cue.In(payload)
	if heard != cue.None || s.hearMarks(payload, at) {
		s.noteSilence(at, false)
	}
	if heard != a.cue {
		if a.cue = heard; heard != cue.None {
			a.onCue(heard)
		}
	}
}

func (s *Stream) noteSilence(until trace.Time, open bool) {
	if silence := until.Sub(s.ear.at); silence > s.engine.threshold {
		s.logGap(trace.Gap{To: until, Silence: silence, Lost: uint32(silence/PacketTime) - 1, Open: open})
	}
	s.ear.at = max(s.ear.at, until)
}

func (s *Stream) checkCluster(now trace.Time) {
	if e := &s.ear; e.impatient != nil && now.Sub(e.at) > e.patience {
		e.impatient()
		e.impatient = nil
	}
}
