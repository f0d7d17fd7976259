package relay

import (
	"time"

	"stayline/internal/media"
	"stayline/internal/media/mixer"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
)

// followTrack has an installed anchor record its conversation, or stop. No packet is copied once that has returned.
func (r *Relay) followTrack(a *anchor) {
	track := a.spec.Track
	if a.conversation == nil && !track.Listens() || a.conversation.Records(track) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stopTrack(); track.Listens() {
		a.conversation = r.recorder.Converse(&a.spec, r.config.Incarnation)
		if ssrc, sequence, heard := a.quality.Newest(); heard {
			a.conversation.Follows(true, ssrc, sequence)
		}
		if a.order.at != 0 {
			a.conversation.Follows(false, a.order.ssrc, a.order.sequence)
		}
	}
}

// stopTrack runs under both Relay.mu and the anchor's lock.
func (a *anchor) stopTrack() {
	a.conversation.Stop()
	a.conversation = nil
}

// recordSaid runs under the anchor's lock. What a muted party says in a room is heard by nobody.
func (a *anchor) recordSaid(p packet.RTP) {
	if a.seat != nil && a.spec.Mix.Speaks == 0 {
		a.conversation.Withheld(p)
	} else {
		a.conversation.Said(p)
	}
}

// recordHeard runs under the anchor's lock. It takes the peer's speech even while the end is played something in its place.
// Tones, music and silence of the anchor's own are never recorded, since they would hide a loss.
func (a *anchor) recordHeard(p packet.RTP) {
	if a.conversation != nil {
		a.conversation.Heard(p)
	}
}

// recordReport runs under the anchor's lock, for RTCP from the end or for it.
func (a *anchor) recordReport(fromEnd bool) {
	if a.conversation != nil {
		a.conversation.Reported(fromEnd)
	}
}

// recordsMix is false for an end that may hear whispers, since a customer may be given its recording. That has its peer's speech instead.
func (a *anchor) recordsMix() bool {
	return a.conversation != nil && a.spec.Mix.Hears&media.Whisper == 0
}

// recordMixed is recordHeard for a mixer's frame. It keeps the mixer's numbers, which show the frames that never came.
func (a *anchor) recordMixed(f *mixer.Frame, w *worker) {
	const mixersSSRC = 1
	if !a.recordsMix() || a.orders.deaf {
		return
	}
	if from, until := f.Lack(); until == f.Timestamp {
		a.conversation.Lacks(time.Duration(until-from) * music.FrameTime)
	} else if a.seat.lack != [2]uint32{from, until} {
		a.seat.lack = [2]uint32{from, until}
		a.conversation.Lacked(time.Duration(f.Timestamp-from)*music.FrameTime, time.Duration(f.Timestamp-until)*music.FrameTime)
	}
	if f.Speaks&media.Unrecorded != 0 {
		return
	}
	payloadType := uint8(media.TypePCMU)
	switch f.Codec {
	case media.PCMA:
		payloadType = media.TypePCMA
	case media.Opus:
		payloadType = a.spec.Codecs.Opus
	default:
	}
	timestamp := f.Timestamp * (f.Codec.ClockRate() / uint32(time.Second/music.FrameTime))
	a.conversation.Mixed(append(packet.NewRTP(w.plain[:], payloadType, false, uint16(f.Timestamp), timestamp, mixersSSRC), f.Payload...))
}
