package relay

import (
	"errors"
	"hash/crc32"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
	"stayline/internal/media/secure"
)

type state uint8

const (
	reserved  state = iota // Waits for an Install. What arrives is parked.
	installed              // Relays.
	resting                // Was removed, and remembers its end in case an Install follows.
	released               // Its address has left. The port stays open, and what arrives is passed on.
)

// anchor is one end's meeting point with the cluster. No goroutine holds two anchors' locks.
type anchor struct {
	at netip.AddrPort
	// partner is the anchor here, if any, to which its audio last went. It is only a hint for warm.
	partner atomic.Pointer[anchor]

	mu sync.Mutex
	// State and spec change under both Relay.mu and mu, so either is enough to read them.
	state    state
	announce bool // The end's next packet is news.
	hasNews  bool
	call     uint32        // A digest of spec.Call.
	opened   uint64        // The count of Relay.changes from which it relays.
	until    time.Duration // When it stops, if its address is being handed over; else 0.
	srtp     *keying       // Nil for plain RTP.
	quality  packet.Quality
	heard    time.Duration // When the end's last packet came; 0 for never.
	// The end's address as last checked against the cluster's own ports, and the routes used for that.
	cleared   netip.AddrPort
	clearedBy *routes
	latch     latch.Latch
	spec      media.Spec
	learnt    media.Learnt

	player   *music.Player
	reportAt time.Duration

	// Under Relay.mu.
	expires   time.Duration
	allocated bool // Its end has never sent to it at another holder.
}

type keying struct {
	in  secure.Receiver
	out secure.Sender
}

func (a *anchor) install(spec *media.Spec, now time.Duration, change uint64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.setKeys(spec.SRTP); err != nil {
		return err
	}
	old, first := &a.spec, a.state == reserved
	a.latch.Expect(spec)
	if first {
		a.inherit(spec.Learnt)
	}
	resumes := old.Mute && !spec.Mute || old.Music.On && !spec.Music.On || !old.Peer.IsValid() && spec.Peer.IsValid()
	if first && a.allocated || !first && resumes {
		a.latch.Loosen(now)
	}
	if a.srtp != nil && (spec.Mute || spec.Music.On || !first && spec.Peer != old.Peer) {
		a.srtp.out.Interrupt()
	}
	if a.state != installed {
		a.opened, a.reportAt = change, now+media.ReportEvery
	}
	a.announce = a.announce || a.state != installed || spec.Epoch != old.Epoch
	a.state, a.spec, a.call = installed, *spec, crc32.ChecksumIEEE([]byte(spec.Call))
	a.expires = now + reserveTime
	a.learn()
	return nil
}

// relays reports whether the anchor works in the worker's pass. One that opens in mid-pass waits for the
// next, in which the packets that its last holder passed on come before those that arrived here.
func (a *anchor) relays(w *worker) bool {
	return a.state == installed && a.opened <= w.changes && (a.until == 0 || w.now < a.until)
}

// setKeys changes nothing if it fails.
func (a *anchor) setKeys(keys media.SRTP) error {
	if keys.Suite == "" {
		a.srtp = nil
		return nil
	}
	remote, remoteErr := secure.ParseKey(keys.Suite, keys.RemoteKey)
	local, localErr := secure.ParseKey(keys.Suite, keys.LocalKey)
	if err := errors.Join(remoteErr, localErr); err != nil {
		return err
	}
	if a.srtp == nil {
		a.srtp = &keying{}
	}
	a.srtp.in.SetKey(remote)
	a.srtp.out.SetKey(local)
	return nil
}

func (a *anchor) inherit(learnt media.Learnt) {
	a.learnt = learnt
	a.latch.Inherit(learnt)
	if a.srtp != nil {
		a.srtp.in.Inherit(learnt.Received)
		a.srtp.out.Inherit(learnt.Sent)
	}
}

// learn brings Learnt up to date, and notes a change as news.
func (a *anchor) learn() {
	if source, ssrc := a.latch.Source(); source != a.learnt.Source || ssrc != a.learnt.SSRC {
		a.learnt.Source, a.learnt.SSRC, a.learnt.Remote = source, ssrc, a.spec.Remote
		a.hasNews = true
	}
	if a.srtp == nil {
		return
	}
	if received, sent := a.srtp.in.Position(), a.srtp.out.Run(); received != a.learnt.Received || sent != a.learnt.Sent {
		a.learnt.Received, a.learnt.Sent = received, sent
		a.hasNews = true
	}
}

// accept turns an Arrival from the end into Audio for its peer. It reports whether there is any.
func (a *anchor) accept(e *link.Entry, w *worker) bool {
	var plain []byte
	switch kind, onControlPort := packet.Classify(e.Data), e.To != a.at; {
	case !a.latch.Considers(e.From):
		strangers.Inc()
	case kind == packet.IsRTP && !onControlPort:
		plain = a.acceptRTP(e.From, e.Data, w)
	case kind == packet.IsRTCP && onControlPort == a.hasControlPort():
		plain = a.acceptRTCP(e.From, e.Data, w)
	default:
		notAudio.Inc()
	}
	if plain == nil {
		return false
	}
	a.heard, a.hasNews, a.announce = w.now, a.hasNews || a.announce, false
	a.learn()
	e.Kind, e.From, e.To, e.Call, e.Epoch, e.Data = link.Audio, a.at, a.spec.Peer, a.call, a.spec.Epoch, plain
	return e.To.IsValid()
}

func (a *anchor) acceptRTP(from netip.AddrPort, p packet.RTP, w *worker) packet.RTP {
	proven := false
	if a.srtp != nil {
		if p, proven = a.srtp.in.RTP(w.plain[:], p); p == nil {
			forged.Inc()
			return nil
		}
	}
	if !a.latch.AdmitRTP(from, p, proven, w.now) {
		strangers.Inc()
		return nil
	}
	a.quality.Add(p, w.now, a.spec.ClockRate)
	return p
}

func (a *anchor) acceptRTCP(from netip.AddrPort, p packet.RTCP, w *worker) packet.RTCP {
	if a.srtp != nil {
		if p = a.srtp.in.RTCP(w.plain[:], p); p == nil {
			forged.Inc()
			return nil
		}
		a.srtp.out.Restore(p)
	}
	if !a.latch.AdmitRTCP(from, p) {
		strangers.Inc()
		return nil
	}
	return p
}

// hasControlPort is false for an end that takes RTCP on its RTP port (RFC 5761).
func (a *anchor) hasControlPort() bool {
	return !a.spec.Remote.IsValid() || a.spec.RemoteRTCP != a.spec.Remote
}

// outdates reports whether Audio was accepted under an epoch of the call that is over.
func (a *anchor) outdates(e *link.Entry) bool {
	return e.Call == a.call && older(e.Epoch, a.spec.Epoch, a.spec.Planned)
}

// deliver makes w.out the peer's Audio as the end is to get it. It returns false if the end gets none.
func (a *anchor) deliver(e *link.Entry, w *worker) bool {
	switch kind := packet.Classify(e.Data); {
	case kind == packet.Other, kind == packet.IsRTP && (a.spec.Mute || a.spec.Music.On):
		return false
	case kind == packet.IsRTP:
		a.renumber(e.Data)
	}
	return a.prepare(e.Data, e.From, w)
}

func (a *anchor) renumber(p packet.RTP) {
	for _, r := range a.spec.Renumber {
		if r.From != r.To && r.From == p.PayloadType() {
			p.SetPayloadType(r.To)
			return
		}
	}
}

// fromMusic stands for the peer of a packet that the anchor made itself.
var fromMusic netip.AddrPort

// prepare addresses and encrypts a packet for the end, as w.out. It returns false if it cannot be sent.
func (a *anchor) prepare(data []byte, peer netip.AddrPort, w *worker) bool {
	kind := packet.Classify(data)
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
	if a.srtp != nil {
		origin := secure.Origin{Anchor: a.at, Peer: peer, Epoch: w.routes.ownEpoch(a.at.Addr())}
		if kind == packet.IsRTP {
			data = a.srtp.out.RTP(w.sealed[:], data, origin)
		} else {
			data = a.srtp.out.RTCP(w.sealed[:], data, origin)
		}
		a.learn()
	}
	w.out.Local, w.out.Remote, w.out.Data = from, to, data
	return data != nil
}
