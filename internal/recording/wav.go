package recording

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/zaf/g711"

	"stayline/internal/media"
	"stayline/internal/sounds"
)

// wav reads a recording as one WAV file, and holds one part of it at a time.
type wav struct {
	header, cues     []byte
	samples, skipped int64 // Of both channels. Those that are skipped come first in the parts.
	load             func(part uint32) ([]byte, error)

	part  int64
	audio []byte
}

// WAV returns the recording as 16-bit stereo, with a labelled region for each gap. load returns nothing for a part
// that has no file. The result is not for concurrent use.
func (r Recording) WAV(load func(part uint32) ([]byte, error)) *io.SectionReader {
	r, waitMS := r.played()
	w := &wav{cues: cues(r.Gaps), samples: r.LengthMS * bytesPerMS, skipped: waitMS * bytesPerMS, load: load, part: -1}
	w.header = sounds.WAVHeader(media.Channels, w.samples, len(w.cues))
	return io.NewSectionReader(w, 0, int64(len(w.header)+len(w.cues))+2*w.samples)
}

func (w *wav) ReadAt(to []byte, at int64) (done int, err error) {
	for done < len(to) && err == nil {
		var next []byte
		next, err = w.from(at+int64(done), int64(len(to)-done))
		done += copy(to[done:], next)
	}
	return done, err
}

// from returns some of the bytes from an offset on, and not many more than are wanted.
func (w *wav) from(at, wanted int64) ([]byte, error) {
	if at < int64(len(w.header)) {
		return w.header[at:], nil
	}
	if at -= int64(len(w.header)); at >= 2*w.samples {
		return w.cues[at-2*w.samples:], nil
	}
	part, offset := (w.skipped+at/2)/media.PartBytes, (w.skipped+at/2)%media.PartBytes
	if part != w.part {
		audio, err := w.load(uint32(part))
		if err != nil {
			return nil, err
		}
		w.part, w.audio = part, audio
	}
	count := min(wanted/2+1, media.PartBytes-offset, w.samples-at/2)
	if stored := int64(len(w.audio)); offset < stored {
		return g711.DecodeUlaw(w.audio[offset:min(offset+count, stored)])[at%2:], nil
	}
	return make([]byte, 2*count-at%2), nil
}

// cues returns the chunks `cue ` and `LIST adtl`, which editors show as regions.
func cues(gaps []Gap) []byte {
	if len(gaps) == 0 {
		return nil
	}
	const perMS = media.SampleRate / 1000
	numbers := func(to []byte, all ...int64) []byte {
		for _, n := range all {
			to = binary.LittleEndian.AppendUint32(to, uint32(n))
		}
		return to
	}
	chunk := func(to []byte, name string, body []byte) []byte {
		return append(append(numbers(append(to, name...), int64(len(body))), body...), make([]byte, len(body)%2)...)
	}
	points, labels := numbers(nil, int64(len(gaps))), []byte("adtl")
	for i, gap := range gaps {
		id := int64(i + 1)
		points = numbers(append(numbers(points, id, gap.FromMS*perMS), "data"...), 0, 0, gap.FromMS*perMS)
		labels = chunk(labels, "ltxt", numbers(append(numbers(nil, id, (gap.UntilMS-gap.FromMS)*perMS), "rgn "...), 0, 0))
		labels = chunk(labels, "labl", fmt.Appendf(numbers(nil, id), "%s (%s)\x00", gap.Reason, gap.Sides))
	}
	return chunk(chunk(nil, "cue ", points), "LIST", labels)
}
