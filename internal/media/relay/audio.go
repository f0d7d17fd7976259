package relay

import (
	"cmp"
	"net/netip"

	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

// What an anchor does to packets. All of it runs under the anchor's lock.

// accept turns an Arrival from the end into Audio for its peer. It reports whether there is any.
func (a *anchor) accept(e *link.Entry, w *worker) bool {
	var plain []byte
	switch kind, onControlPort := a.kindOf(e.Data), e.To != a.at; {
	case !a.considers(e.From, w):
		strangers.Inc()
	case a.lacksKeys():
		forged.Inc()
	case a.orders.fax && !onControlPort:
		plain = a.acceptFax(e.From, e.Data, w)
	case kind == packet.IsRTP && !onControlPort:
		plain = a.acceptRTP(e.From, e.Data, w)
	case kind == packet.IsRTCP && onControlPort != a.orders.muxed:
		plain = a.acceptRTCP(e.From, e.Data, w)
	default:
		notAudio.Inc()
	}
	if plain == nil {
		return false
	}
	if a.heard == 0 {
		a.began = w.now
	}
	a.heard, a.hasNews, a.announce = w.now, a.hasNews || a.announce, false
	e.Kind, e.From, e.To, e.Call, e.Epoch, e.Data = link.Audio, a.at, a.orders.peer, a.orders.call, a.orders.epoch, plain
	return e.To.IsValid() && (!a.orders.holds || packet.Classify(plain) == packet.IsRTCP)
}

// considers reports whether the address could be the end's. Of our own ports, only those that its SDP names can. A sweeper
// needs to be named too, or to have the key.
func (a *anchor) considers(from netip.AddrPort, w *worker) bool {
	if source, _ := a.latch.Source(); from == source && from.IsValid() {
		return true
	}
	return a.latch.Considers(from) && (a.names(from) || !w.routes.own.has(from)) &&
		(a.latch.Expects(from) || a.srtp != nil || !w.relay.lineup.sweepers.has(from.Addr(), w.now))
}

// acceptStale takes an Arrival that only the cluster itself may hear.
func (a *anchor) acceptStale(e *link.Entry, w *worker) {
	if e.To != a.at || !a.considers(e.From, w) || a.lacksKeys() || a.orders.fax || a.kindOf(e.Data) != packet.IsRTP {
		return
	}
	if p := a.admitRTP(e.From, e.Data, w); p != nil {
		a.overhear(p, w.now)
	}
}

// admitRTP returns a packet in the clear, or nil if it is not the end's.
func (a *anchor) admitRTP(from netip.AddrPort, p packet.RTP, w *worker) packet.RTP {
	proven := false
	if a.srtp != nil {
		if p, proven = a.srtp.in.RTP(w.plain[:], p); p == nil {
			forged.Inc()
			return nil
		}
		a.heedRestart()
		a.tellWitnesses(w)
	}
	source, ssrc := a.latch.Source()
	settled := a.latch.Settled()
	if !a.latch.AdmitRTP(from, p, proven || a.names(from), w.now) {
		strangers.Inc()
		return nil
	}
	if from != source || p.SSRC() != ssrc || settled != a.latch.Settled() || a.srtp != nil && a.srtp.in.Position() != a.learnt.Received {
		a.learn(w.now)
	}
	return p
}

func (a *anchor) acceptRTP(from netip.AddrPort, p packet.RTP, w *worker) packet.RTP {
	if p = a.admitRTP(from, p, w); p == nil {
		return nil
	}
	if a.quality.Add(p, w.now, a.orders.clockRate); a.answering != nil {
		a.overhear(p, w.now)
	}
	if a.orders.carrier {
		a.notePacket(p, w.now)
	}
	if a.conversation != nil {
		a.recordSaid(p)
	}
	if a.seat != nil {
		a.speak(p, w)
	}
	return p
}

func (a *anchor) acceptRTCP(from netip.AddrPort, p packet.RTCP, w *worker) packet.RTCP {
	if a.srtp != nil {
		p = a.srtp.in.RTCP(w.plain[:], p)
		if a.heedRestart(); p == nil {
			forged.Inc()
			return nil
		}
		a.tellWitnesses(w)
	}
	if !a.latch.AdmitRTCP(from, p) {
		strangers.Inc()
		return nil
	}
	a.recordReport(true)
	if a.noteReception(p, w.now); a.srtp != nil {
		a.srtp.out.Restore(p)
	}
	return p
}

// outdates reports whether Audio was accepted under an epoch of the call that is over.
func (a *anchor) outdates(e *link.Entry) bool {
	// Until a reopened call is claimed, the epoch before is still its own.
	return e.Call == a.orders.call && e.Epoch < a.orders.epoch && older(e.Epoch, a.orders.epoch, a.orders.planned || a.spec.Unclaimed)
}

// deliver makes w.out the peer's Audio as the end is to get it. It returns false if the end gets none.
func (a *anchor) deliver(e *link.Entry, w *worker) bool {
	if a.orders.fax {
		return !a.orders.deaf && a.prepare(e.Data, a.peerName, w)
	}
	if a.seat != nil {
		if ready, taken := a.deliverBesideMix(e.Data, w); taken {
			return ready
		}
	}
	switch kind := packet.Classify(e.Data); {
	case kind == packet.IsRTCP:
		a.recordReport(false)
	case kind == packet.Other, a.orders.deaf:
		return false
	case a.prompting() || a.ringing.insists(w.now):
		a.recordHeard(e.Data)
		return false
	case a.order.overtaken(e.Data, a.orders.clockRate, w.now), !a.order.admits(e.Data, w.now):
		stale.Inc()
		return false
	default:
		a.recordHeard(e.Data)
	}
	return a.prepare(e.Data, a.peerName, w)
}

// fromMusic stands for the peer of a packet that the anchor made itself.
var fromMusic netip.AddrPort

// prepare addresses and encrypts a packet for the end, as w.out. It returns false if it cannot be sent.
func (a *anchor) prepare(data []byte, peer netip.AddrPort, w *worker) bool {
	if a.orders.fax && peer == fromMusic {
		return false
	}
	kind := a.kindOf(data)
	from, to := a.at, a.latch.Target(kind)
	if kind == packet.IsRTCP && !a.orders.muxed {
		from = netip.AddrPortFrom(from.Addr(), from.Port()+1)
	}
	if !to.IsValid() && !a.orders.direct {
		if kind == packet.IsRTP && a.browser == nil {
			a.unfoundAt = cmp.Or(a.unfoundAt, w.now)
		}
		return false
	}
	if a.lacksKeys() || a.orders.unsaved && w.routes.view.Fenced(a.spec.Owner) || a.orders.absent && w.now-max(a.heard, a.absentAt) >= media.AbsentAfter {
		return false
	}
	if kind == packet.IsRTCP {
		a.roundTrips.Sent(data, w.now)
	} else {
		a.receipts.sent++
	}
	if a.srtp != nil {
		if origin := (stream.Origin{Peer: peer, ClockRate: a.orders.clockRate}); kind == packet.IsRTP {
			data = a.srtp.out.RTP(w.sealed[:], data, origin, w.now)
		} else {
			data = a.srtp.out.RTCP(w.sealed[:], data, origin, w.now)
		}
		a.heedSender()
	} else if kind == packet.IsRTP && !a.orders.fax && !a.orders.direct {
		data = a.opening.RTP(w.sealed[:], data)
	}
	if data == nil {
		return false
	}
	w.out.Local, w.out.Data = from, data
	w.out.Remote, w.copyTo = a.outside(to, w), a.outside(a.latch.SecondTarget(kind), w)
	if a.orders.direct {
		a.turnInward(w)
	}
	return true
}

// outside returns the target, unless it is the cluster's own.
func (a *anchor) outside(to netip.AddrPort, w *worker) netip.AddrPort {
	switch {
	case !to.IsValid() || a.names(to):
	case w.routes.own.has(to):
		toOwnPort.Inc()
	default:
		return to
	}
	return netip.AddrPort{}
}
