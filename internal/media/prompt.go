package media

import (
	"strings"
	"time"
)

// Instant is a time in milliseconds since 1970. Unlike a time.Time it can be compared with ==. 0 is no time.
type Instant int64

// InstantOf converts a time.
func InstantOf(t time.Time) Instant { return Instant(t.UnixMilli()) }

// Sub returns the time since an earlier Instant.
func (i Instant) Sub(earlier Instant) time.Duration {
	return time.Duration(i-earlier) * time.Millisecond
}

// Prompt is played once to the end, in place of its music and of its peer's audio. Another Prompt, or none, interrupts it.
// A sound that cannot be had is left out.
type Prompt struct {
	// Number is never 0, and differs from that of the end's prompt before. Report.Played has it when the prompt has ended.
	Number uint32 `cbor:"1,keyasint,omitempty"`
	// Tenant owns the files, and may have replaced the spoken prompts.
	Tenant string `cbor:"2,keyasint,omitempty"`
	Sounds Sounds `cbor:"3,keyasint,omitempty"`
	// At is when it was ordered. See Skipped.
	At Instant `cbor:"4,keyasint,omitempty"`
}

// youngPrompt is longer than an order takes to reach its anchor.
const youngPrompt = 500 * time.Millisecond

// Skipped is how much an anchor leaves out of the prompt with which it is opened, since the last holder has played that.
// An open anchor plays a new prompt from its start, however late the order comes.
func (p *Prompt) Skipped(now Instant) time.Duration {
	if age := now.Sub(p.At); age > youngPrompt {
		return age
	}
	return 0
}

// Sounds is a sequence of sounds. Two are joined with +.
type Sounds string

// SoundKind says where a sound comes from.
type SoundKind byte

// The kinds. The values are stored.
const (
	IsSpoken      SoundKind = 's'
	IsProvisioned SoundKind = 'p'
	IsFile        SoundKind = 'f'
)

const soundEnd = "\x00"

func sound(kind SoundKind, name string) Sounds {
	return Sounds(string(rune(kind)) + strings.ReplaceAll(name, soundEnd, "") + soundEnd)
}

// Spoken is a prompt that is in the program, or the tenant's replacement for it. Package spoken has the names.
func Spoken(name string) Sounds { return sound(IsSpoken, name) }

// Provisioned is audio in the directory, such as a menu's greeting. It is named as a tenant's music is.
func Provisioned(name string) Sounds { return sound(IsProvisioned, name) }

// File is what a Tap has recorded.
func File(name string) Sounds { return sound(IsFile, name) }

// All yields the sounds in order.
func (s Sounds) All(yield func(kind SoundKind, name string) bool) {
	for one := range strings.SplitSeq(string(s), soundEnd) {
		if one != "" && !yield(SoundKind(one[0]), one[1:]) {
			return
		}
	}
}

// String is for logs and tests.
func (s Sounds) String() string {
	var names []string
	for _, name := range s.All {
		names = append(names, name)
	}
	return strings.Join(names, " ")
}
