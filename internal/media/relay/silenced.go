package relay

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// A firewall or a route can lose the audio of one carrier alone. The anchors cannot be sure of that, since its ends may
// have been muted. They report that its host is silenced, and the calls try another server.
const (
	// A stream has broken off if it had run for steadyFor, and its end is not known to pause. Of ends that do pause,
	// togetherEnds must stop within togetherTime, or else all be silent for longPause.
	steadyFor, togetherEnds, togetherTime, longPause = time.Second, 3, 100 * time.Millisecond, 10 * time.Second

	// An end is taken to pause if another of its trunk has within habitFor, unless it has talked for longer than longSpurt.
	habitFor, longSpurt = 10 * time.Minute, 15 * time.Second

	comfortNoise = 13 // The payload type (RFC 3389).
)

// awaited follows the stream of a carrier that should be sending.
type awaited struct {
	since, runFrom time.Duration
	pauses         bool          // It suppresses silence.
	silenced       time.Duration // For the next report.
}

// notePacket comes before the anchor counts the packet as heard. A marker begins a talkspurt (RFC 3551 §4.1).
func (a *anchor) notePacket(p packet.RTP, now time.Duration) {
	if now-a.heard >= media.StoppedAfter {
		a.awaited.runFrom, a.awaited.pauses = now, a.awaited.pauses || p.Marked() && a.heard > a.awaited.since
	}
	if p.PayloadType() == comfortNoise {
		a.awaited.pauses = true
	}
}

// carrierPath is from one of a carrier's hosts to one service address.
type carrierPath struct{ host, address netip.Addr }

type pathAnchor struct {
	*anchor
	heard, since    time.Duration
	steady, pausing bool
	found           bool // This holder or the last has heard it.
	confirmedAt     time.Duration
}

// findSilenced is a part of each sweep.
func (r *Relay) findSilenced(now time.Duration) {
	if r.hunger.misses(now) {
		return
	}
	if r.pausingUntil == nil {
		r.pausingUntil, r.confirming = map[string]time.Duration{}, map[string]bool{}
	}
	maps.DeleteFunc(r.pausingUntil, func(_ string, until time.Duration) bool { return until < now })
	paths := map[carrierPath][]pathAnchor{}
	for a := range r.anchors.All() {
		a.mu.Lock()
		if source, _ := a.latch.Source(); a.state == installed && a.spec.Carrier && !a.orders.direct {
			path := carrierPath{cmp.Or(source, a.spec.Remote).Addr(), a.at.Addr()}
			steady := a.spec.Awaited && a.heard > a.awaited.since && a.heard-a.awaited.runFrom >= steadyFor && a.awaited.runFrom != 0
			if a.awaited.pauses {
				r.pausingUntil[a.spec.Trunk] = now + habitFor
			}
			pausing := a.awaited.pauses || r.pausingUntil[a.spec.Trunk] > 0 && a.heard-a.awaited.runFrom < longSpurt
			paths[path] = append(paths[path], pathAnchor{a, a.heard, a.awaited.since, steady, pausing, source.IsValid(), a.receipts.confirmedAt})
			if a.receipts.advanced {
				r.confirming[a.spec.Trunk] = true
			}
		}
		a.mu.Unlock()
	}
	for _, anchors := range paths {
		last, brokeOff := lastHeard(anchors)
		open := slices.ContainsFunc(anchors, func(a pathAnchor) bool { return a.confirmedAt != 0 && now-a.confirmedAt < confirmedFor })
		for _, a := range anchors {
			silence := now - max(last, a.since)
			unheard := a.heard == 0 && (!a.found || !a.pausing) // Its address may have moved in a pause.
			if silence < media.SilencedAfter || !brokeOff && !unheard && silence < longPause {
				silence = 0
			}
			a.noteSilenced(silence, func(trunk string) bool { return !open && r.confirming[trunk] })
		}
	}
}

// lastHeard returns when any of the anchors last had a packet, and whether the audio broke off then.
func lastHeard(anchors []pathAnchor) (last time.Duration, brokeOff bool) {
	for _, a := range anchors {
		last = max(last, a.heard)
	}
	stopped := 0
	for _, a := range anchors {
		if a.steady && last-a.heard < togetherTime {
			stopped, brokeOff = stopped+1, brokeOff || !a.pausing
		}
	}
	return last, brokeOff || stopped >= togetherEnds
}

func (a *anchor) noteSilenced(silence time.Duration, mayBeCut func(trunk string) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.spec.Awaited {
		silence = 0
	}
	a.hasNews, a.awaited.silenced = a.hasNews || silence > 0 && a.awaited.silenced == 0, silence
	unreceived := a.spec.Awaited && a.receipts.denied && mayBeCut(a.spec.Trunk)
	a.hasNews, a.receipts.unreceived = a.hasNews || unreceived && !a.receipts.unreceived, unreceived
}
