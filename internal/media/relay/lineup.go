package relay

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/media/engine"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

// lineLength lets each port listen for the time between two packets, at up to 800 new anchors a second on one address.
const lineLength = 16

// lineup has the ports that are to be given out next, and keeps them open. No end has been told of them, so whatever arrives
// there is left from an earlier call, whichever holder had that. It changes under Relay.mu.
type lineup struct {
	ports    engine.Table[nextPort]
	lines    map[netip.Addr]*line
	sweepers sweepers
}

// line has one address's, oldest first, as they were drawn for an epoch.
type line struct {
	epoch ident.Epoch
	ports []*nextPort
}

type nextPort struct {
	at    netip.AddrPort
	stray atomic.Pointer[strayStream]
}

type strayStream struct {
	from netip.AddrPort
	ssrc uint32
}

func (p *nextPort) quiet() bool { return p.stray.Load() == nil }

// next returns the port that has been quiet longest, or else the first.
func (l *line) next() *nextPort { return l.ports[max(0, slices.IndexFunc(l.ports, (*nextPort).quiet))] }

// overhear takes a packet for a port without a call. It needs no lock.
func (u *lineup) overhear(e *link.Entry, now time.Duration) {
	p := u.ports.Get(e.To)
	if p == nil || e.Kind != link.Arrival || packet.Classify(e.Data) != packet.IsRTP {
		return
	}
	if u.sweepers.note(e.From.Addr(), e.To, now); p.quiet() {
		p.stray.Store(&strayStream{e.From, packet.RTP(e.Data).SSRC()})
	}
}

func (u *lineup) leave(at netip.AddrPort) {
	if p := u.ports.Get(at); p != nil {
		u.ports.Set(at, nil)
		l := u.lines[at.Addr()]
		l.ports = slices.DeleteFunc(l.ports, func(other *nextPort) bool { return other == p })
	}
}

// fillLine adds ports until an address's line is full of quiet ones, as far as it can.
func (r *Relay) fillLine(ip netip.Addr) (*line, error) {
	l, epoch := r.lineup.lines[ip], r.view.Addresses[ip].Epoch
	if l == nil || l.epoch != epoch {
		r.disband(ip)
		l = &line{epoch: epoch}
		r.lineup.lines[ip] = l
	}
	for at := range r.candidates(ip) {
		noisy := slices.IndexFunc(l.ports, func(p *nextPort) bool { return !p.quiet() })
		if len(l.ports) == lineLength && noisy < 0 {
			break
		}
		if r.lineup.ports.Get(at) != nil {
			continue
		}
		if err := r.engine.Open(at); errors.Is(err, unix.EADDRINUSE) {
			continue
		} else if err != nil {
			return l, err
		}
		if len(l.ports) == lineLength {
			r.dismiss(l.ports[noisy].at)
		}
		p := &nextPort{at: at}
		l.ports = append(l.ports, p)
		r.lineup.ports.Set(at, p)
	}
	return l, nil
}

func (r *Relay) dismiss(at netip.AddrPort) {
	r.lineup.leave(at)
	r.engine.Shut(at)
}

func (r *Relay) disband(ip netip.Addr) {
	for l := r.lineup.lines[ip]; l != nil && len(l.ports) > 0; {
		r.dismiss(l.ports[0].at)
	}
	delete(r.lineup.lines, ip)
}

// tendLines gives each address a line ahead of its first call, and takes it from one that has gone.
func (r *Relay) tendLines() {
	for ip := range r.lineup.lines {
		if !r.tenures[ip].held {
			r.disband(ip)
		}
	}
	for ip, t := range r.tenures {
		if t.held && r.routes.Load().ownEpoch(ip) != 0 {
			_, _ = r.fillLine(ip) // Allocate tries again, and returns the error.
		}
	}
}
