package audio

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/lab/trace"
)

// Recorded returns how many distinct packets a recording in µ-law has of each call.
// The calls are as CallID.Recorded gives them.
func Recorded(audio []byte) map[trace.CallID]int {
	counts, seen := map[trace.CallID]int{}, map[stamp]bool{}
	for _, found := range stampsIn(audio) {
		if !seen[found] {
			seen[found] = true
			counts[found.call]++
		}
	}
	return counts
}

// fewPackets may be missing within a run.
const fewPackets = 3

// leastClick is above the first sample of a stamp, which is all that a hold or a pause may leave of one.
const leastClick = loudClick * 3 / 4

// MarkedRuns returns the stretches of a recording that have a loud mark in each packet. They have only their times.
func MarkedRuns(audio []byte, began trace.Time) (runs []trace.Run) {
	quiet := 0
	for offset, code := range audio {
		sample := g711.DecodeUlawFrame(code)
		if sample == 0 {
			quiet++
			continue
		}
		if quiet >= firstMarkAt && sample > leastClick && offset+1 < len(audio) && g711.DecodeUlawFrame(audio[offset+1]) == 0 {
			at := began.Add(time.Duration(offset-firstMarkAt) * PacketTime / samples)
			if len(runs) == 0 || at.Sub(runs[len(runs)-1].To) > fewPackets*PacketTime {
				runs = append(runs, trace.Run{From: at})
			}
			runs[len(runs)-1].To = at.Add(PacketTime)
		}
		quiet = 0
	}
	return runs
}

// Runs returns the packets in a recording that began at the given time.
func Runs(audio []byte, began trace.Time) (runs []trace.Run) {
	for offset, found := range stampsIn(audio) {
		if byte(found.counter) == pcmuSilence { // It may have been sent as the other zero.
			continue
		}
		at := began.Add(time.Duration(offset) * PacketTime / samples)
		if len(runs) == 0 || runs[len(runs)-1].Speaker != found.speaker || at.Sub(runs[len(runs)-1].To) > fewPackets*PacketTime {
			runs = append(runs, trace.Run{Speaker: found.speaker, From: at, First: found.counter})
		}
		runs[len(runs)-1].To, runs[len(runs)-1].Last = at.Add(PacketTime), found.counter
	}
	return runs
}

// stampsIn yields each stamp in µ-law with its offset.
func stampsIn(audio []byte) iter.Seq2[int, stamp] {
	const stampBytes = 24
	return func(yield func(int, stamp) bool) {
		audio, start := bytes.ReplaceAll(audio, []byte{0x7f}, []byte{pcmuSilence}), binary.BigEndian.AppendUint32(nil, magic)
		for offset := 0; ; offset += stampBytes {
			at := bytes.Index(audio[offset:], start)
			if offset += at; at < 0 || len(audio)-offset < stampBytes {
				return
			}
			var payload [samples]byte
			rest := payload[stampBytes:min(copy(payload[:], audio[offset:]), 2*stampBytes)]
			// A stamp that another packet has overwritten is not followed by its silence.
			if found, _ := readStamp(payload[:]); len(bytes.Trim(rest, "\xff")) == 0 && !yield(offset, found) {
				return
			}
		}
	}
}
