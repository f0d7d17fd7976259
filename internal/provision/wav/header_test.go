package wav

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAStreamWhoseLengthsAreZeroIsReadToItsEnd(t *testing.T) {
	file := bytes.Replace(tone(format{Tag: tagPCM, Channels: 1, Rate: 8000, Bits: 16}, 440), []byte("data\xff\xff\xff\xff"), []byte("data\x00\x00\x00\x00"), 1)
	if worst := misfit(t, file, 440, 0.5); worst > 0.01 {
		t.Errorf("it is off by %v", worst)
	}
}

func TestPaddedSamplesAreRefused(t *testing.T) {
	for _, f := range []format{{Tag: tagPCM, Channels: 2, Rate: 8000, Bits: 24, FrameSize: 8}, {Tag: tagPCM, Channels: 1, Rate: 8000, Bits: 16, FrameSize: 4, BytesPerSecond: 32000}} {
		if _, err := Decode(tone(f, 440), time.Minute); err == nil || !strings.Contains(err.Error(), "padded") {
			t.Errorf("%+v: got %v", f, err)
		}
	}
}

// declared is a tone whose header gives so many bytes of audio, with something after the audio.
func declared(length uint32, trailer string) []byte {
	file := tone(format{Tag: tagPCM, Channels: 1, Rate: 8000, Bits: 16}, 440)
	binary.LittleEndian.PutUint32(file[bytes.Index(file, []byte("data"))+4:], length)
	return append(file, trailer...)
}

func TestAudioIsReadToItsEndWhateverLengthItsHeaderGives(t *testing.T) {
	for name, trailer := range map[string]string{
		"nothing":                  "",
		"a line's end":             "\n",
		"sections":                 "LIST\x05\x00\x00\x00INFOx\x00id3 \x90\x01\x00\x00" + strings.Repeat("x", 400),
		"a section cut short":      "LIST\x00\x10\x00\x00INFO" + strings.Repeat("x", 400),
		"a tag of ID3's version 1": "TAG" + strings.Repeat(" ", 125),
		"a tag of ID3's version 2": "ID3\x04\x00\x00\x00\x00\x03\x10" + strings.Repeat("x", 400),
	} {
		for _, length := range []uint32{0, 2, 3200, 15000, 16000} {
			t.Run(fmt.Sprint(name, " after ", length), func(t *testing.T) {
				if worst := misfit(t, declared(length, trailer), 440, 0.5); worst > 0.01 {
					t.Errorf("it is off by %v", worst)
				}
			})
		}
	}
	misfit(t, declared(16000, strings.Repeat("\x00", 400)), 440, 0.5)
}

func TestFilesInARowAreRefused(t *testing.T) {
	if _, err := Decode(bytes.Repeat(declared(16000, ""), 2), time.Minute); err == nil || !strings.Contains(err.Error(), "several") {
		t.Errorf("got %v", err)
	}
}
