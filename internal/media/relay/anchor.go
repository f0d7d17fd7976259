package relay

import (
	"hash/crc32"
	"net/netip"
	"sync"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

type state uint8

const (
	reserved  state = iota // Waits for an Install. What arrives is parked.
	installed              // Relays.
	resting                // Was removed, and remembers its call in case an Install follows.
	released               // Its address has left. The port stays open, and what arrives is passed on.
)

// anchor is one end's meeting point with the cluster. No goroutine holds two anchors' locks.
type anchor struct {
	at netip.AddrPort

	// Under Relay.mu.
	expires   time.Duration
	allocated bool // Its end has never sent to it at another holder.

	mu sync.Mutex
	// State and spec change under both locks, so either is enough to read them.
	state state
	call  uint32 // A digest of spec.Call.
	spec  media.Spec

	latch   latch.Latch
	quality packet.Quality
	heard   time.Duration // When the end's last packet came; 0 for never.
	// The end's RTP address as last checked against the cluster's own ports, and the routes used for that.
	cleared   netip.AddrPort
	clearedBy *routes

	learnt   media.Learnt
	announce bool // The end's next packet is news.
	hasNews  bool
	reportAt time.Duration
}

func (a *anchor) install(spec *media.Spec, now time.Duration) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	old := &a.spec
	a.latch.Expect(spec)
	if a.state == reserved {
		a.latch.Inherit(spec.Learnt)
		a.learnt = spec.Learnt
	}
	resumes := old.Mute && !spec.Mute || old.Music.On && !spec.Music.On || !old.Peer.IsValid() && spec.Peer.IsValid()
	if a.state == reserved && a.allocated || a.state != reserved && resumes {
		a.latch.Loosen(now)
	}
	if a.state != installed {
		a.reportAt = now + media.ReportEvery
	}
	a.announce = a.announce || a.state != installed || spec.Epoch != old.Epoch
	a.state, a.spec, a.call = installed, *spec, crc32.ChecksumIEEE([]byte(spec.Call))
	a.expires = now + reserveTime
	a.learn()
	return nil
}

// learn brings Learnt up to date, and notes a change as news.
func (a *anchor) learn() {
	if source, ssrc := a.latch.Source(); source != a.learnt.Source || ssrc != a.learnt.SSRC {
		a.learnt.Source, a.learnt.SSRC, a.learnt.Remote = source, ssrc, a.spec.Remote
		a.hasNews = true
	}
}

// accept turns an Arrival from the end into Audio for its peer. It reports whether there is any.
func (a *anchor) accept(e *link.Entry, w *worker) bool {
	kind := packet.Classify(e.Data)
	onControlPort := e.To != a.at
	if kind == packet.Other || kind == packet.IsRTP && onControlPort {
		notAudio.Inc()
		return false
	}
	var admitted bool
	if kind == packet.IsRTP {
		admitted = a.latch.AdmitRTP(e.From, e.Data, false, w.now)
	} else {
		admitted = onControlPort == a.hasControlPort() && a.latch.AdmitRTCP(e.From, e.Data, false)
	}
	if !admitted {
		strangers.Inc()
		return false
	}
	if kind == packet.IsRTP {
		a.quality.Add(e.Data, w.now, a.spec.ClockRate)
	}
	a.heard, a.hasNews, a.announce = w.now, a.hasNews || a.announce, false
	a.learn()
	e.Kind, e.From, e.To, e.Call, e.Epoch = link.Audio, a.at, a.spec.Peer, a.call, a.spec.Epoch
	return e.To.IsValid()
}

// hasControlPort is false for an end that takes RTCP on its RTP port (RFC 5761).
func (a *anchor) hasControlPort() bool {
	return !a.spec.Remote.IsValid() || a.spec.RemoteRTCP != a.spec.Remote
}

// outdates reports whether Audio was accepted under an epoch of the call that is over.
func (a *anchor) outdates(e *link.Entry) bool {
	return e.Call == a.call && older(e.Epoch, a.spec.Epoch, a.spec.Planned)
}

// deliver prepares the peer's Audio for the end. It returns false if the end gets none.
func (a *anchor) deliver(e *link.Entry, w *worker) bool {
	kind := packet.Classify(e.Data)
	switch {
	case kind == packet.Other, kind == packet.IsRTP && (a.spec.Mute || a.spec.Music.On):
		return false
	case kind == packet.IsRTP:
		a.renumber(e.Data)
	}
	return a.address(kind, e.Data, w)
}

func (a *anchor) renumber(p packet.RTP) {
	for _, r := range a.spec.Renumber {
		if r.From != r.To && r.From == p.PayloadType() {
			p.SetPayloadType(r.To)
			return
		}
	}
}

// address makes w.out a packet from the anchor to its end, if there is a place to send it.
func (a *anchor) address(kind packet.Kind, data []byte, w *worker) bool {
	from, to := a.at, a.latch.Target(kind)
	if kind == packet.IsRTCP && a.hasControlPort() {
		from = netip.AddrPortFrom(from.Addr(), from.Port()+1)
	}
	if !to.IsValid() {
		return false
	}
	if to != a.cleared || w.routes != a.clearedBy {
		if w.routes.isOurs(to) {
			ownPorts.Inc()
			return false
		}
		a.cleared, a.clearedBy = to, w.routes
	}
	w.out.Local, w.out.Remote, w.out.Data = from, to, data
	return true
}
