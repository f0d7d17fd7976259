package spoken

import (
	"embed"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pion/opus/pkg/oggreader"
)

// frameTime is the audio in each packet of the voice.
const frameTime = 20 * time.Millisecond

//go:embed voice/*.opus
var voice embed.FS

// Packets returns a prompt as Opus, in packets of 20 ms.
func Packets(name string) (packets [][]byte, err error) {
	file, err := voice.Open("voice/" + name + ".opus")
	if err != nil {
		return nil, fmt.Errorf("no prompt is named %q", name)
	}
	defer file.Close()
	ogg, _, err := oggreader.NewWith(file)
	for err == nil {
		var packet []byte
		if packet, _, err = ogg.ParseNextPacket(); err == nil {
			packets = append(packets, packet)
		}
	}
	if !errors.Is(err, io.EOF) || len(packets) == 0 {
		return nil, fmt.Errorf("prompt %s: %w", name, err)
	}
	return packets[1:], nil // The first has the comments (RFC 7845 §3).
}

// Length returns how long a prompt takes, or 0 if there is none of that name.
func Length(name string) time.Duration {
	packets, _ := Packets(name)
	return time.Duration(len(packets)) * frameTime
}
