// Package keypad finds the presses of keys in an end's RTP (RFC 4733), and where some may have been lost.
// It has no sockets or clock. Times are monotonic.
package keypad

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// keys are in the order of their events' codes (RFC 4733 §3.2).
	keys, otherEvent = "0123456789*#ABCD", '-'
	// hidingLoss is the fewest lost packets that may hide a press.
	hidingLoss = media.PressPackets
	// hidingTime is the shortest silence after a takeover in which a press may have gone to the last holder.
	hidingTime = 100 * time.Millisecond
	// maxMisorder is the furthest that a late packet is behind. Beyond it the sequence has started again (RFC 3550 §A.1).
	maxMisorder = 100
)

// Listener is one holder's time of collecting an end's digits.
type Listener struct {
	name    uint64
	follows uint64 // The listener before it.
	keys    media.Keys
	opened  time.Duration
	awaits  bool // It has yet to hear the end, which had another holder.
	count   uint32
	presses []media.Press // The last of the count.
	told    uint32        // How many of them have been reported.

	streams [2]stream // Newest first. Some ends send events under an SSRC of their own.
	recent  [4]event  // Newest first.
	line    line

	// began and opening are for media.Keyed. ended is what newest was at the last Leave.
	began, ended *media.Seam
	newest       media.Seam
	opening      uint32
}

type stream struct {
	known   bool
	ssrc    uint32
	highest uint16
}

// event is a press, and the newest packet of it.
type event struct {
	media.Press
	timestamp          uint32
	sequence, duration uint16
	endedAt            uint16 // The sequence number of its first end packet.
	marked, ended      bool
}

// New returns a Listener whose name is not 0, and is no other's. Reopened says that the end has had another holder.
func New(name uint64, keys media.Keys, reopened bool, now time.Duration) *Listener {
	l := &Listener{name: name, follows: keys.Listener, keys: keys, opened: now, awaits: reopened || keys.Listener != 0}
	if reopened {
		l.gap() // The last holder's first report may never have been saved.
	}
	l.opening = l.count
	return l
}

// Leave is for a listener whose address has been given away. It reports whether there is more for Keyed.
func (l *Listener) Leave() bool {
	news := l.newest != media.Seam{} && (l.ended == nil || *l.ended != l.newest)
	if news {
		l.ended = new(l.newest)
	}
	return news
}

func seamAt(p packet.RTP, isEvent bool) media.Seam {
	const firstDynamic, longestPacketMS = 96, 60
	seam := media.Seam{SSRC: p.SSRC(), Sequence: p.Sequence(), Timestamp: p.Timestamp(), Step: longestPacketMS * 8}
	if isEvent {
		seam.Step = math.MaxUint32
	} else if p.PayloadType() >= firstDynamic {
		seam.Step = longestPacketMS * 48
	}
	return seam
}

// Follow takes the Keys of a new Spec.
func (l *Listener) Follow(keys media.Keys) {
	// Keys that go back to its predecessor were not saved. Any other listener has come in between, after presses that the call has.
	replaced := keys.Listener != l.name && keys.Listener != l.follows
	if l.keys = keys; replaced {
		l.follows, l.presses, l.began, l.opening = keys.Listener, nil, nil, 0
		l.add(media.Press{Key: media.Gap})
	}
}

// Keyed returns what the call has yet to take, or nil.
func (l *Listener) Keyed() *media.Keyed {
	first := l.count - uint32(len(l.presses))
	if l.keys.Listener == l.name {
		if first = min(max(first, l.keys.Count), l.count); first >= l.count && l.ended == nil {
			return nil
		}
	}
	l.told = l.count
	return &media.Keyed{
		Listener: l.name, Follows: l.keys.Listener, First: first, Presses: slices.Clone(l.presses[len(l.presses)-int(l.count-first):]),
		Began: l.began, Opening: l.opening, Ended: l.ended,
	}
}

// Hear takes each of the end's packets, and reports whether there is more for Keyed.
func (l *Listener) Hear(p packet.RTP, isEvent bool, now time.Duration) bool {
	before, ahead := l.count, l.advance(p)
	e, isPress := parseEvent(p)
	isPress = isPress && isEvent && e.Key != otherEvent
	known := slices.IndexFunc(l.recent[:], func(r event) bool { return isPress && r.includes(e) })
	lost := ahead > hidingLoss
	if isPress && known < 0 && e.marked {
		lost = l.line.lostBeforePress(lost)
	}
	l.line.hear(p, isPress, ahead, now)
	hidden := lost || l.awaits && now-l.opened > hidingTime && !p.Marked()
	if hidden && (known != 0 || l.recent[0].ended) {
		l.gap()
	}
	if ahead > 0 {
		l.newest = seamAt(p, isEvent)
	}
	if l.awaits {
		l.awaits, l.began, l.opening = false, new(l.newest), l.count
	}
	switch last := &l.recent[0]; {
	case !isPress:
	case known >= 0:
		l.recent[known].extend(e)
	case ahead <= 0 && last.Key != 0 && last.SSRC == e.SSRC && int16(e.sequence-last.sequence) < 0:
		l.gap() // A later press has overtaken all of it.
	case ahead <= 0 && last.Key == 0 && l.began != nil && l.began.Sequence-e.sequence <= maxMisorder:
		l.gap() // The last holder may have heard it, and a later one.
	default:
		// The first may be the rest of one that the last holder heard, or a copy of its start.
		e.Fresh = !hidden && (last.Key != 0 || e.marked && now-l.opened > hidingTime)
		if !e.Fresh && last.Key == 0 {
			e.Marked, e.Midway = e.marked, !e.marked
		}
		copy(l.recent[1:], l.recent[:])
		*last = e
		l.add(e.Press)
	}
	return l.count != before
}

// Listen is Hear for the passing of time. It finds a loss that no packet has yet ended.
func (l *Listener) Listen(now time.Duration) bool {
	before := l.count
	if l.line.breaksOff(now) {
		l.gap()
	}
	return l.count != before
}

// SinceKey returns how long ago a key was last down, or 0 if none was.
func (l *Listener) SinceKey(now time.Duration) time.Duration {
	if !l.line.hasPressed {
		return 0
	}
	return max(now-l.line.pressed, 1)
}

// advance returns how far the packet is ahead of those before it.
func (l *Listener) advance(p packet.RTP) int16 {
	s := &l.streams[0]
	if !s.known || s.ssrc != p.SSRC() {
		l.streams[0], l.streams[1] = l.streams[1], l.streams[0]
	}
	ahead := int16(p.Sequence() - s.highest)
	if !s.known || s.ssrc != p.SSRC() || ahead < -maxMisorder {
		ahead = 1
	}
	if ahead > 0 {
		*s = stream{true, p.SSRC(), p.Sequence()}
	}
	return ahead
}

// parseEvent gives an event that is no key, such as a hook flash, the Key otherEvent.
func parseEvent(p packet.RTP) (e event, ok bool) {
	payload, key := p.Payload(), byte(otherEvent)
	if len(payload) < 4 {
		return e, false
	}
	if int(payload[0]) < len(keys) {
		key = keys[payload[0]]
	}
	return event{
		Press: media.Press{Key: key, SSRC: p.SSRC(), Timestamp: p.Timestamp()}, timestamp: p.Timestamp(),
		sequence: p.Sequence(), endedAt: p.Sequence(), duration: binary.BigEndian.Uint16(payload[2:]), marked: p.Marked(), ended: payload[1]&0x80 != 0,
	}, true
}

// extend takes a further packet of this press.
func (r *event) extend(e event) {
	if int16(e.sequence-r.sequence) > 0 {
		if e.Press = r.Press; r.ended {
			e.ended, e.endedAt, e.duration = true, r.endedAt, max(e.duration, r.duration)
		}
		*r = e
	}
}

// precedes reports whether a later packet begins another press of the key, whatever its timestamp. Some ends give all presses
// the same. An update that has only changed places with one of the end packets does not.
func (r *event) precedes(e event) bool {
	switch {
	case e.ended:
		return false
	case e.marked:
		return r.ended || e.duration < r.duration
	}
	return r.ended && e.sequence-r.endedAt >= hidingLoss && e.duration <= r.duration/2
}

// includes reports whether a packet is of this press. Some ends cut segments short, and some advance the timestamp in each packet.
func (r *event) includes(e event) bool {
	switch after := int16(e.sequence - r.sequence); {
	case e.Key != r.Key || e.SSRC != r.SSRC:
		return false
	case after > 0 && r.precedes(e):
		return false
	case e.Continues(r.Press) || e.timestamp-r.Timestamp <= r.timestamp-r.Timestamp:
		return true
	case e.marked || after <= 0 || after > hidingLoss:
		return false
	case r.ended:
		return e.ended && e.duration == r.duration && after < hidingLoss
	}
	return true
}

// gap leaves out one that follows another which has yet to be reported. The call dates each by its report, and may skip the
// opening ones.
func (l *Listener) gap() {
	if l.told == l.count || l.began != nil && l.count == l.opening || l.presses[len(l.presses)-1].Key != media.Gap {
		l.add(media.Press{Key: media.Gap})
	}
}

func (l *Listener) add(press media.Press) {
	if len(l.presses) == media.MaxPresses {
		l.presses = slices.Delete(l.presses, 0, 1)
	}
	l.presses, l.count = append(l.presses, press), l.count+1
}
