package wav

import (
	"bytes"
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"strings"
)

const (
	sectionHeader = 8
	// id3v1Size is that of the tag which some editors append to a file.
	id3v1Size = 128
)

// tags matches the beginnings of what may follow the audio, and is too long to occur in it by chance.
var tags = regexp.MustCompile(`^(?s:LIST.{1,4}(INFO|adtl)|RIFF.{1,4}WAVE|ID3[\x02-\x04]\x00\x00|APETAGEX)`)

// audioIn returns the audio with which rest begins. A recorder that streams may have written the header when it had none,
// or only its first piece. So the audio goes on past its declared length until something else begins.
func audioIn(rest []byte, declared int) ([]byte, error) {
	end := declared
	if after := rest[declared:]; !beginsSection(after) && !beginsSection(after[min(declared%2, len(after)):]) && len(bytes.Trim(after, "\x00")) > 0 {
		for end < len(rest) && !isTrailer(rest[end:]) {
			end++
		}
	}
	if bytes.HasPrefix(rest[end:], []byte("RIFF")) || bytes.HasPrefix(rest[end:], []byte("\x00RIFF")) {
		return nil, errors.New("it is several WAV files in a row; open them in a sound editor, and save them as one")
	}
	return rest[:end], nil
}

// beginsSection reports whether there is a section's name, and a length that fits.
func beginsSection(b []byte) bool {
	return len(b) >= sectionHeader && int(binary.LittleEndian.Uint32(b[4:])) <= len(b)-sectionHeader &&
		!slices.ContainsFunc(b[:4], func(c byte) bool { return c < ' ' || c > '~' })
}

// isTrailer reports whether the rest of a file, which is not empty, begins with a tag or is one whole section.
func isTrailer(b []byte) bool {
	return beginsSection(b) && len(b)-sectionHeader-int(binary.LittleEndian.Uint32(b[4:])) <= 1 ||
		len(b) == id3v1Size && bytes.HasPrefix(b, []byte("TAG")) ||
		strings.IndexByte("LRIA", b[0]) >= 0 && tags.Match(b[:min(len(b), 2*sectionHeader)])
}
