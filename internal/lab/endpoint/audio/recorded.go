package audio

import (
	"bytes"
	"encoding/binary"

	"stayline/internal/lab/trace"
)

// Recorded returns how many distinct packets a recording in µ-law has of each call.
// The calls are as CallID.Recorded gives them.
func Recorded(audio []byte) map[trace.CallID]int {
	const stampBytes = 24
	counts, seen := map[trace.CallID]int{}, map[string]bool{}
	for start := binary.BigEndian.AppendUint32(nil, magic); ; audio = audio[stampBytes:] {
		at := bytes.Index(audio, start)
		if at < 0 || len(audio)-at < stampBytes {
			return counts
		}
		audio = audio[at:]
		// A stamp that another packet has overwritten is not followed by its silence.
		rest := audio[stampBytes:min(len(audio), 2*stampBytes)]
		if found := string(audio[:stampBytes]); !seen[found] && len(bytes.Trim(rest, "\xff")) == 0 {
			seen[found] = true
			counts[trace.CallID(binary.BigEndian.Uint32(audio[4:])).Recorded()]++
		}
	}
}
