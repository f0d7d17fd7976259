package media

// Keys has an anchor collect the end's RFC 4733 digits, and acknowledges those that the call has taken. The call stores
// it, and starts with Keys{On: true}. An anchor keeps its last MaxPresses, so it reports again what an owner took and did not save.
type Keys struct {
	On bool `cbor:"1,keyasint,omitempty"`
	// Listener names one holder's time of collecting, of whose presses Count have been taken.
	Listener uint64 `cbor:"2,keyasint,omitempty"`
	Count    uint32 `cbor:"3,keyasint,omitempty"`
	// Last is the last digit taken. The next holder may hear the end of the same press.
	Last Press `cbor:"4,keyasint,omitzero"`
}

// Gap stands among digits where some may have been lost, as in a takeover or a burst of lost packets.
const Gap = '?'

// MaxPresses bounds the presses that an anchor keeps.
const MaxPresses = 64

// Press is one press of a key, or a Gap.
type Press struct {
	Key byte `cbor:"1,keyasint,omitempty"` // One of 0123456789*#ABCD.
	// SSRC and Timestamp are those of its first packet.
	SSRC      uint32 `cbor:"2,keyasint,omitempty"`
	Timestamp uint32 `cbor:"3,keyasint,omitempty"`
	// Fresh says that the listener has heard it follow another, so it is no part of an earlier press, whatever its timestamp.
	Fresh bool `cbor:"4,keyasint,omitempty" level:"3"`
	// Marked and Midway are for a listener's first, unless that is Fresh. They say whether it heard a press's start, or a copy of that.
	Marked bool `cbor:"5,keyasint,omitempty" level:"3"`
	Midway bool `cbor:"6,keyasint,omitempty" level:"3"`
}

const (
	segment, mostSegments = 0xffff, 32 // That many are also a whole number of packets.
	// segmentSlack is 80 ms at 48 kHz. Chromium begins the next segment with the first update that is past a segment's end.
	segmentSlack = 3840
)

// mayContinue is Continues for an end whose segments are a little too long.
func (p Press) mayContinue(earlier Press) bool {
	after := p.Timestamp - earlier.Timestamp
	return after/segment < mostSegments && after%segment <= after/segment*segmentSlack
}

// Continues reports whether it is the earlier press, or a later segment of that (RFC 4733 §2.5.1.3).
func (p Press) Continues(earlier Press) bool {
	after := p.Timestamp - earlier.Timestamp
	return p.Key == earlier.Key && p.SSRC == earlier.SSRC && after%segment == 0 && after/segment < mostSegments
}

// after reports whether it is another press than the last one taken, and whether that is in doubt.
func (p Press) after(last Press) (counts, doubtful bool) {
	switch {
	case p.Key == Gap:
		return false, true
	case p.Fresh || p.Key != last.Key:
		return true, false
	case p.Continues(last):
		return false, false
	case !p.Midway:
		return true, false
	}
	return p.SSRC != last.SSRC || !p.mayContinue(last), true // Some ends give each packet a timestamp of its own.
}

// Keyed has the presses that the Spec's Keys do not acknowledge.
type Keyed struct {
	Listener uint64 `cbor:"1,keyasint,omitempty"`
	// Follows is the Listener in the anchor's Spec. It tells the next holder's report from a late one of the last.
	Follows uint64 `cbor:"2,keyasint,omitempty"`
	// First is the number of the Listener's presses before these.
	First   uint32  `cbor:"3,keyasint,omitempty"`
	Presses []Press `cbor:"4,keyasint,omitempty"`
	// Began is the first packet of a Listener that had a forerunner, and Opening the number of its Gaps for the time before that.
	Began   *Seam  `cbor:"5,keyasint,omitempty" level:"3"`
	Opening uint32 `cbor:"6,keyasint,omitempty" level:"3"`
	// Ended is its newest packet, once its address has been given away.
	Ended *Seam `cbor:"7,keyasint,omitempty" level:"3"`
}

// Take returns the digits and Gaps that are new in a report of the end's present anchor, and acknowledges them.
// Reports may come twice, late or never. If k has changed, it must be saved with whatever the digits caused.
func (k *Keys) Take(report *Keyed) string {
	if !k.On || report == nil || report.Listener != k.Listener && report.Follows != k.Listener {
		return ""
	}
	var keys []byte
	add := func(key byte) {
		if key != Gap || len(keys) == 0 || keys[len(keys)-1] != Gap {
			keys = append(keys, key)
		}
	}
	if report.Listener != k.Listener {
		if k.Listener != 0 {
			add(Gap)
		}
		k.Listener, k.Count = report.Listener, 0
	}
	if report.First > k.Count {
		add(Gap)
		k.Count = report.First
	}
	for _, press := range report.Presses[min(int(k.Count-report.First), len(report.Presses)):] {
		k.Count++
		counts, doubtful := press.after(k.Last)
		if doubtful {
			add(Gap)
		}
		if counts {
			add(press.Key)
			k.Last = Press{Key: press.Key, SSRC: press.SSRC, Timestamp: press.Timestamp}
		}
	}
	return string(keys)
}

// RestartsKeys reports whether the owner has begun to collect afresh since an earlier Spec, after which it wants no older press.
// An heir with such Keys has only lost what was not saved.
func (s *Spec) RestartsKeys(earlier *Spec) bool {
	return s.Epoch == earlier.Epoch && !earlier.Unclaimed && s.Keys.Listener == 0 && earlier.Keys.Listener != 0
}
