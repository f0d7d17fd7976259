package relay

import "stayline/internal/media/packet"

// followTrack has an installed anchor record its conversation, or stop. No packet is copied once that has returned.
func (r *Relay) followTrack(a *anchor) {
	track := a.spec.Track
	if a.conversation == nil && !track.Runs() || a.conversation.Records(track) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stopTrack(); track.Runs() {
		a.conversation = r.recorder.Converse(&a.spec, r.config.Incarnation)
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

// recordHeard runs under the anchor's lock, for a packet of the peer's or one that the anchor has made.
func (a *anchor) recordHeard(p packet.RTP, made bool) {
	if made && a.seat != nil {
		a.conversation.Mixed(p)
	} else {
		a.conversation.Heard(p)
	}
}
