// Package cue has the sounds that the lab provisions as greetings and prompts. Any one packet of a cue says which it is.
package cue

import (
	"encoding/base64"
	"time"

	"github.com/zaf/g711"
)

// Cue is a square wave whose µ-law code is its number.
type Cue uint8

// The cues. Those of menus count on from FirstMenu.
const (
	None Cue = 0

	Beep Cue = 0x1f + iota
	Saved
	Welcome
	Muted
	Whispering
	Joined
	FirstMenu
)

const (
	sampleTime = time.Second / 8000
	halfWave   = 10 // Samples.
	sign       = 0x80
	quietest   = 0x5f // Speech has stretches of the few codes around zero.
)

// Audio returns a cue as provisioning takes it: 16-bit samples in base64.
func (c Cue) Audio(length time.Duration) string {
	codes := make([]byte, length/sampleTime)
	for i := range codes {
		codes[i] = byte(c) | byte(i/halfWave%2*sign)
	}
	return base64.StdEncoding.EncodeToString(g711.DecodeUlaw(codes))
}

// In returns the cue in a payload of PCMU, or None.
func In(payload []byte) Cue {
	if len(payload) <= halfWave || payload[0] != payload[halfWave]^sign || payload[0]&^sign > quietest {
		return None
	}
	for _, code := range payload {
		if code|sign != payload[0]|sign {
			return None
		}
	}
	return Cue(payload[0] &^ sign)
}
