package sounds

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/trouble"
	"stayline/internal/media"
)

// SetAside is the trouble of a node that keeps sound which the ledger no longer knew.
const SetAside trouble.Kind = "sounds_aside"

// Stage is how far a recording has come, for one who still has some of its sound.
type Stage uint8

// The stages.
const (
	Drafted Stage = iota // Its file is still to be made of the chunks that the members have.
	Made                 // More sound must be merged.
	Gone                 // The ledger knows nothing of it.
)

// A message's first chunk comes within UsualStart, which includes the beep. A takeover may cost it 5 s and a chunk.
const (
	UsualStart   = 2 * time.Second
	longestBreak = 6 * time.Second
)

// Unaccounted returns how much of a message's time lies before its first chunk, and the longest stretch between two holders of
// which the first left no end mark. Sound from those times may wait on a server that is down.
func Unaccounted(chunks []Chunk) (start, between time.Duration) {
	chunks = slices.SortedFunc(slices.Values(chunks), func(a, b Chunk) int { return cmp.Compare(a.Offset, b.Offset) })
	var until, longest int64
	for i, c := range chunks {
		if i == 0 {
			start = File{Samples: int(c.Offset)}.Length()
		} else if last := chunks[i-1]; last.Holder != c.Holder && len(last.Audio) > 0 {
			longest = max(longest, c.Offset-until)
		}
		until = max(until, c.Offset+int64(len(c.Audio)))
	}
	return start, File{Samples: int(longest)}.Length()
}

// Broken reports whether a message lacks more than a takeover may cost, given the chunks of its media.SilencesPart.
// Under a call's first owner, a late start is only that of the beep.
func Broken(chunks, silences []Chunk) bool {
	chunks = slices.Clone(chunks)
	for _, mark := range silences {
		mark.Audio = []byte{media.Quiet}
		chunks = append(chunks, mark)
	}
	start, between := Unaccounted(chunks)
	return between > longestBreak || start > longestBreak && !slices.ContainsFunc(chunks, func(c Chunk) bool { return c.Epoch <= 1 })
}

// EndOf returns the offset at which the Join of some chunks ends.
func EndOf(chunks []Chunk) (until int64) {
	for _, c := range InOrder(chunks) {
		until = max(until, c.Offset+int64(len(c.Audio)))
	}
	return until
}

// Merge returns a message's sound with its late chunks, and the offset at which that ends. They go where it has nothing.
// If its own end is not known, those that it lacks go before it if they are its start, or into its first silence that is long
// enough, or else after it.
func Merge(audio []byte, end int64, late []Chunk) (merged []byte, mergedEnd int64) {
	if len(audio) > 0 && end == 0 {
		late = slices.DeleteFunc(InOrder(late), func(c Chunk) bool { return bytes.Contains(audio, c.Audio) })
		lacking := Join(late)
		start, _ := Unaccounted(late)
		switch at := bytes.Index(audio, bytes.Repeat([]byte{media.Quiet}, len(lacking))); {
		case at >= 0 && (start > UsualStart || File{Samples: at}.Length() <= UsualStart):
			merged = slices.Concat(audio[:at], lacking, audio[at+len(lacking):])
		case start <= UsualStart:
			merged = slices.Concat(lacking, audio)
		default:
			merged = slices.Concat(audio, lacking)
		}
		return merged[:min(len(merged), int(MaxSamples))], 0
	}
	all := append(InOrder(late), Chunk{Offset: end - int64(len(audio)), Audio: bytes.Repeat([]byte{media.Quiet}, len(audio))})
	merged, mergedEnd = Join(all), EndOf(all)
	if len(audio) == 0 {
		return merged, mergedEnd
	}
	// Speech has single samples of silence too.
	hole, to := bytes.Repeat([]byte{media.Quiet}, media.SampleRate/100), merged[len(merged)-int(mergedEnd-end)-len(audio):]
	for len(audio) > 0 {
		sound, _, _ := bytes.Cut(audio, hole)
		next := copy(to, sound)
		for next < len(audio) && audio[next] == media.Quiet {
			next++
		}
		audio, to = audio[next:], to[next:]
	}
	return merged, mergedEnd
}
