package wav

import (
	"bytes"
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
