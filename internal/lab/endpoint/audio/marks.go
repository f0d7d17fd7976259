package audio

import (
	"github.com/zaf/g711"

	"stayline/internal/lab/trace"
)

// Marks is a set of voices that can be told apart in a mix, where stamps cannot. Each is a click at its own sample of every packet.
type Marks uint64

// The first marks are loud, so that a mixer of the loudest voices takes them. The rest are for Murmur.
const (
	Lead Marks = 1 << iota
	Second
	Third
	Whispered
	Unheard
	loudMarks = iota
)

const (
	allMarks, firstMarkAt       = 64, 32
	loudClick, murmur, faintest = 16000, 1000, 500
)

// Murmur returns a faint mark, of which there are 59.
func Murmur(n int) Marks { return 1 << (loudMarks + n%(allMarks-loudMarks)) }

// write fills a payload of silence.
func (m Marks) write(payload []byte) {
	for i := range allMarks {
		switch at := firstMarkAt + 2*i; {
		case m&(1<<i) == 0:
			payload[at] = pcmuSilence
		case i < loudMarks:
			payload[at] = g711.EncodeUlawFrame(loudClick)
		default:
			payload[at] = g711.EncodeUlawFrame(murmur)
		}
	}
}

// marksIn returns none for a payload with any other sound.
func marksIn(payload []byte) (m Marks) {
	for at, code := range payload {
		switch {
		case code == pcmuSilence:
		case at < firstMarkAt || at%2 != 0:
			return 0
		case g711.DecodeUlawFrame(code) > faintest:
			m |= 1 << ((at - firstMarkAt) / 2)
		}
	}
	return m
}

// Say has the stream send the marks from now on, without pauses and in place of its stamps.
func (s *Stream) Say(marks Marks) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	s.voice.marks = marks
}

// Expect follows ListenToCluster. A packet that lacks a wanted mark then counts as silence, unless it has a cue, and one with a
// mark that is neither wanted nor allowed is logged as overheard.
func (s *Stream) Expect(wanted, allowed Marks) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	if a := s.ear.attention; a != nil {
		a.wanted, a.forbidden = wanted, ^(wanted | allowed)
	}
}

func (s *Stream) sendMarks(l *lane, now trace.Time) {
	payload := l.packet[headerBytes:]
	for i := range firstMarkAt {
		payload[i] = pcmuSilence
	}
	s.voice.marks.write(payload)
	s.counts.Sent++
	s.send(l, l.packet, 0, !s.voice.spoke, s.voice.timestamp, now)
	s.voice.spoke = true
	Marks(0).write(payload)
}

// hearMarks reports whether a payload has all that is wanted.
func (s *Stream) hearMarks(payload []byte, at trace.Time) bool {
	a := s.ear.attention
	if a.forbidden == 0 {
		return true
	}
	heard := marksIn(payload)
	if heard&a.forbidden != 0 && !a.overheard {
		a.overheard = true
		s.engine.config.Log(trace.Event{At: at, OddAudio: &trace.OddAudio{End: s.owner.End, Call: s.owner.Call, Kind: trace.OverheardAudio}})
	}
	return a.wanted&^heard == 0
}
