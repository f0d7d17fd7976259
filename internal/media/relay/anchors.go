package relay

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/media"
)

const (
	// reserveTime is how long an anchor waits for an Install, and outlives its owner's fence.
	reserveTime = time.Minute
	// restTime keeps a freed port from new calls while its last end may still send to it.
	restTime = 10 * time.Second
	// lingerTime is how long what arrives for a released address is passed on.
	lingerTime = 5 * time.Second
)

func firstAnchor(m config.Media) int { return (int(m.FirstPort) + 1) &^ 1 }

func anchorsIn(m config.Media) int { return (int(m.LastPort) + 1 - firstAnchor(m)) / 2 }

// overlaps reports whether any of count ports from first is an audio port.
func overlaps(m config.Media, first uint16, count int) bool {
	return first <= m.LastPort && int(first)+count > int(m.FirstPort)
}

func (r *Relay) isAnchor(at netip.AddrPort) bool {
	m := r.config.Media
	return at.IsValid() && at.Port()%2 == 0 && at.Port() >= m.FirstPort && at.Port() < m.LastPort
}

// Reserve implements media.Relay.
func (r *Relay) Reserve(anchors []netip.AddrPort) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, at := range anchors {
		if !r.isAnchor(at) || r.closed {
			continue
		}
		if a := r.anchors.Get(at); a == nil || a.state != installed {
			r.openSoon(r.reserve(at))
		}
	}
}

func (r *Relay) reserve(at netip.AddrPort) *anchor {
	if old := r.anchors.Get(at); old != nil && old.state == released {
		r.discard(old)
	}
	a := &anchor{at: at, state: reserved, expires: r.now() + reserveTime}
	r.anchors.Set(at, a)
	r.lineup.leave(at)
	r.busy.set(at, true)
	r.taken.set(at, true)
	return a
}

// openSoon has a reserved anchor's port opened while its call is still being claimed.
func (r *Relay) openSoon(a *anchor) {
	if r.tenures[a.at.Addr()].held {
		r.unopened = append(r.unopened, a)
		select {
		case r.reserved <- struct{}{}:
		default:
		}
	}
}

func (r *Relay) openReserved(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.reserved:
			for r.openNextReserved() {
			}
		}
	}
}

func (r *Relay) openNextReserved() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unopened) == 0 {
		r.unopened = nil
		return false
	}
	a := r.unopened[0]
	r.unopened = r.unopened[1:]
	if a.state == reserved && r.anchors.Get(a.at) == a {
		_ = r.engine.Open(a.at) // Install tries again, and returns the error.
	}
	return true
}

// Install implements media.Relay.
func (r *Relay) Install(spec media.Spec) error {
	if !r.isAnchor(spec.Anchor) {
		return fmt.Errorf("anchor %s: not an even port from %d to %d", spec.Anchor, r.config.Media.FirstPort, r.config.Media.LastPort)
	}
	if spec.Music.On {
		r.samplesOf(spec.Music) // Its first use decodes it, which under the lock would hold up all other music.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.tenures[spec.Anchor.Addr()].held {
		return fmt.Errorf("%s: %w", spec.Anchor, media.ErrNotHeld)
	}
	a := r.anchors.Get(spec.Anchor)
	switch {
	case a == nil:
		a = r.reserve(spec.Anchor)
	case a.spec.Call == spec.Call && a.spec.Outranks(&spec):
		staleInstalls.Inc()
		return media.ErrStale
	case a.spec.Call != spec.Call && a.state == installed:
		return media.ErrTaken
	}
	return r.open(a, &spec)
}

// open gives an anchor its orders. It is called under the relay's lock.
func (r *Relay) open(a *anchor, spec *media.Spec) error {
	if err := r.engine.Open(spec.Anchor); err != nil {
		return err
	}
	opens, music := a.state != installed, a.spec.Music
	if err := a.install(spec, r.now(), r.changes.Load()+1, r.names); err != nil {
		return fmt.Errorf("anchor %s: %w", spec.Anchor, err)
	}
	if t := r.tenures[a.at.Addr()]; t.held {
		r.passReserve(a)
		r.noteOrder(a)
	} else if span := r.permitTime(); span > 0 {
		a.release(t.unmovedAt() + span)
	}
	if opens {
		r.recall(a)
		openAnchors.Inc()
		r.relaying.Add(1)
		r.busy.set(a.at, true)
	}
	r.followHandshake(a)
	r.answer(a, opens)
	r.followTrack(a)
	r.cue(a, music)
	if !opens {
		r.announce(a)
	}
	r.changes.Add(1)
	return nil
}

// passReserve lets a reopened anchor send SRTP without waiting for its call's owner. An order may be repeated after the
// anchor has been made anew, so each port gets a reserve once in a tenure.
func (r *Relay) passReserve(a *anchor) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.srtp == nil {
		return
	}
	seat := media.Seat{Anchor: a.at, Tenure: r.routes.Load().ownEpoch(a.at.Addr())}
	if r.inherited[a.at] < seat.Tenure && a.srtp.out.Inherit(seat) {
		r.inherited[a.at] = seat.Tenure
	}
}

// Remove implements media.Relay.
func (r *Relay) Remove(at netip.AddrPort, call ident.CallID, epoch ident.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch a := r.anchors.Get(at); {
	case a == nil && r.isAnchor(at) && r.tenures[at.Addr()].held:
		r.remove(r.reserve(at)) // It may be open at the last holder, to which its packets must not be handed back.
	case a == nil:
	case a.state == installed && a.spec.Call == call && a.spec.Epoch <= epoch, a.state == reserved && a.allocated && a.promisedTo == call:
		r.remove(a)
	}
}

func (r *Relay) remove(a *anchor) {
	r.retire(a, resting, restTime)
	if r.lineup.ports.Get(a.at) == nil {
		r.engine.Shut(a.at)
	}
}

// retire ends an anchor's work. It keeps its place for a time.
func (r *Relay) retire(a *anchor, next state, keep time.Duration) {
	if a.state == installed {
		openAnchors.Dec()
		r.relaying.Add(-1)
	}
	delete(r.playing, a)
	r.busy.set(a.at, next != resting)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stopAnswering()
	a.stopTrack()
	a.state, a.expires = next, r.now()+keep
	if source, _ := a.latch.Source(); source.IsValid() {
		r.speakers.Set(a.at, new(a.latch.Speakers()))
	}
}

func (r *Relay) discard(a *anchor) {
	r.remove(a)
	r.anchors.Set(a.at, nil)
	r.taken.set(a.at, false)
}

func (r *Relay) discardReleased(ip netip.Addr) {
	for a := range r.anchors.On(ip) {
		if a.state == released {
			r.discard(a)
		}
	}
}
