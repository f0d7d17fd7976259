package script

import (
	"strings"
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// keyTime is the longest pause between two keys of one entry.
	keyTime = 3 * time.Second
	// echoTime is how long a key may take to come by its second way: while it is held, and while its INFO is repeated.
	echoTime = 5*time.Second + txn.Timeout
	maxTyped = 64

	// suspect stands before a key that came so soon after a media.Gap that it may belong with keys lost there.
	suspect = '!'
)

// Way is how a key reaches the cluster.
type Way uint8

// The ways. The values are stored.
const (
	ByAudio Way = iota // RFC 4733.
	ByInfo
)

// keypad joins the two ways into one sequence of keys. Some phones send each key by both.
type keypad struct {
	Anchor media.Keys `cbor:"1,keyasint,omitzero"`
	// Typed has the keys that no verb has taken yet, with their marks.
	Typed string `cbor:"2,keyasint,omitempty"`
	// Way and At are those of the last key. Unechoed are the recent keys of that way that have not come by the other.
	Way      Way       `cbor:"3,keyasint,omitempty"`
	At       time.Time `cbor:"4,keyasint,omitzero"`
	Unechoed string    `cbor:"5,keyasint,omitempty"`
	// Doubt is, for each way, until when its keys are suspect.
	Doubt [2]time.Time `cbor:"6,keyasint,omitzero"`

	handover handover
}

func (k *keypad) press(key byte, way Way, now time.Time) {
	if key == media.Gap {
		if k.Doubt[way] = now.Add(keyTime); way == k.Way {
			k.add(key)
		}
		return
	}
	if now.Sub(k.At) > echoTime {
		k.Unechoed = ""
	}
	if way != k.Way {
		if i := strings.IndexByte(k.Unechoed, key); i >= 0 {
			k.Unechoed = k.Unechoed[i+1:]
			return
		}
		k.Way, k.Unechoed = way, ""
	}
	if now.Before(k.Doubt[way]) {
		k.add(suspect)
	}
	k.add(key)
	k.At, k.Unechoed = now, k.Unechoed[max(0, len(k.Unechoed)-maxTyped):]+string(key)
}

// interrupted keeps the time of a fault from counting against the keys that it held up. It returns how long those may take.
func (k *keypad) interrupted(since, now time.Time) time.Duration {
	abandoned := now.Sub(txn.Latest(since, k.At)) > txn.Timeout-txn.T2 // The phone may have sent an INFO's last copy.
	if k.Unechoed != "" {
		k.At = now
	}
	if k.Way != ByInfo {
		return keyTime
	}
	if abandoned {
		k.press(media.Gap, ByInfo, now.Add(txn.T2))
	}
	return txn.T2 + keyTime
}

// add ends a full buffer with a mark, so that no entry is taken without the keys that did not fit.
func (k *keypad) add(key byte) {
	if k.Typed += string(key); len(k.Typed) > maxTyped {
		k.Typed = k.Typed[:maxTyped-1] + string(suspect)
	}
}

func (k *keypad) take() (key byte, ok bool) {
	if k.Typed == "" {
		return 0, false
	}
	key, k.Typed = k.Typed[0], k.Typed[1:]
	return key, true
}
