package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/inet"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
)

// A phone does not notice that the server at the other end of its connection has died. So an heir that cannot
// adopt it sends a segment that does not belong. The phone answers with its true numbers, the heir's kernel knows no such
// connection and resets it with those, and the phone reconnects and registers.
const (
	resetTick = 20 * time.Millisecond
	// idlePerTick paces the phones that nobody is waiting for: 250 a second.
	idlePerTick = 5
	// idleDelay lets the takeover's calls go first.
	idleDelay = 500 * time.Millisecond
	// announceTime lets the network learn where the address is, or the phone's answer would go to the dead server.
	announceTime = 20 * time.Millisecond
	// Any of the three packets may be lost, or the address may not have moved yet. A phone's kernel answers at
	// most one stray segment in 500 ms.
	resetRetry = 550 * time.Millisecond
	resetTries = 5
	// maxUrgent is more than a server's calls have ends. Past it, a flow waits until it is needed again.
	maxUrgent = 1 << 16
	// behind is how far before the stored number the segment claims to be, in case the last bytes never arrived.
	behind = 512
)

// TCP's flags.
const flagSYN, flagACK = 0x02, 0x10

type reset struct {
	flow  sip.Flow
	at    sip.Sequence
	due   time.Time
	tries int // How many are left.
}

type resets struct {
	t *Transport
	// sockets has a raw one for each address family. It is empty without CAP_NET_RAW, and once they are closed.
	sockets map[int]int
	// sending is held alone to close them.
	sending sync.RWMutex

	mu sync.Mutex
	// known has an entry for each binding without a connection, and urgent for each flow that a call has needed.
	known, urgent map[sip.Flow]*reset
	idle          [resetTries][]*reset // A queue for each try, so that no first try waits behind a later one.
}

func newResets(t *Transport) (*resets, error) {
	r := &resets{t: t, sockets: map[int]int{}, known: map[sip.Flow]*reset{}, urgent: map[sip.Flow]*reset{}}
	for _, family := range []int{unix.AF_INET, unix.AF_INET6} {
		fd, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		if err != nil {
			if !errors.Is(err, unix.EAFNOSUPPORT) {
				t.cfg.Log.Warn("without CAP_NET_RAW, phones on TCP and TLS must notice a takeover by themselves", "error", err)
			}
			break
		}
		r.sockets[family] = fd
		if err := t.cfg.Gate.Mark(uintptr(fd)); err != nil {
			r.close()
			return nil, fmt.Errorf("marking the raw socket: %w", err)
		}
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
	}
	return r, nil
}

// add reports whether the flow is new to it.
func (r *resets) add(flow sip.Flow, at sip.Sequence) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known[flow] != nil {
		return false
	}
	entry := &reset{flow: flow, at: at, due: time.Now().Add(idleDelay), tries: resetTries}
	r.known[flow], r.idle[0] = entry, append(r.idle[0], entry)
	return true
}

func (r *resets) remove(flow sip.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry := r.known[flow]; entry != nil {
		entry.tries = 0
		delete(r.known, flow)
		delete(r.urgent, flow)
	}
}

// hurry resets a connection at the next tick, and on for as long as a call keeps asking. It needs no binding.
func (r *resets) hurry(flow sip.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry := r.urgent[flow]; entry != nil {
		entry.tries = resetTries
	} else if len(r.urgent) < maxUrgent {
		r.urgent[flow] = &reset{flow: flow, tries: resetTries}
	}
}

func (r *resets) hurried(flow sip.Flow) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.urgent[flow] != nil
}

func (r *resets) run(ctx context.Context) {
	for clock.Beat(ctx, resetTick) {
		if r.t.cfg.Gate.Open() {
			for _, entry := range r.due(time.Now()) {
				r.provoke(entry.flow, entry.at)
			}
		}
	}
	r.close()
}

func (r *resets) close() {
	r.sending.Lock()
	defer r.sending.Unlock()
	for _, fd := range r.sockets {
		_ = unix.Close(fd)
	}
	clear(r.sockets)
}

// due returns the tries to make now, and counts them as made.
func (r *resets) due(now time.Time) (due []reset) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for flow, entry := range r.urgent {
		if s := r.t.siteOf(flow); now.Before(entry.due) || s != nil && clock.Now().Sub(s.since) < announceTime {
			continue
		}
		if known := r.known[flow]; known != nil {
			entry.at = known.at
		}
		entry.due, due = now.Add(resetRetry), append(due, *entry)
		if entry.tries--; entry.tries == 0 {
			delete(r.urgent, flow)
		}
	}
	budget := idlePerTick
	for try := range r.idle {
		for budget > 0 && len(r.idle[try]) > 0 {
			entry := r.idle[try][0]
			if entry.tries > 0 && now.Before(entry.due) {
				break
			}
			if r.idle[try] = r.idle[try][1:]; entry.tries == 0 {
				continue
			}
			// Tries spread out, so that the last comes after even a slow move of the address.
			entry.due, due = now.Add(resetRetry<<try), append(due, *entry)
			budget--
			if entry.tries--; entry.tries > 0 {
				r.idle[try+1] = append(r.idle[try+1], entry)
			}
		}
	}
	return due
}

// provoke sends two segments, of which the phone answers the first that reaches it. Any NAT passes an ACK from
// just before the window. Linux's also passes a SYN-ACK whatever its numbers, and a phone must answer a SYN in
// mid-connection with an ACK (RFC 5961 §4.2), so that one works when the numbers are stale or unknown.
func (r *resets) provoke(flow sip.Flow, at sip.Sequence) {
	s := r.t.siteOf(flow)
	if len(r.sockets) == 0 || s == nil || s.connects(flow) {
		return
	}
	provoked.Inc()
	tcprepair.Track(flow.Local, flow.Remote) // Or a firewall that has seen the connection before drops all that the phone sends.
	for _, flags := range [...]uint16{flagACK, flagSYN | flagACK} {
		if (flags != flagACK || at != sip.Sequence{}) && s.open() {
			r.send(flow.Remote.Addr(), straySegment(flow, at, flags))
		}
	}
}

// send reports whether the kernel took an IP packet.
func (r *resets) send(to netip.Addr, packet []byte) bool {
	r.sending.RLock()
	defer r.sending.RUnlock()
	fd, open := r.sockets[inet.Family(to)]
	return open && unix.Sendto(fd, packet, 0, inet.Sockaddr(netip.AddrPortFrom(to, 0))) == nil
}

const hopLimit = 64

// straySegment returns an IP packet with an empty TCP segment.
func straySegment(flow sip.Flow, at sip.Sequence, flags uint16) []byte {
	const offset, window = 5 << 12, 0xffff
	be := binary.BigEndian
	segment := be.AppendUint16(be.AppendUint16(nil, flow.Local.Port()), flow.Remote.Port())
	segment = be.AppendUint32(be.AppendUint32(segment, at.Send-behind), at.Receive)
	segment = be.AppendUint32(be.AppendUint16(be.AppendUint16(segment, offset|flags), window), 0)
	return inet.Header{From: flow.Local.Addr(), To: flow.Remote.Addr(), Protocol: unix.IPPROTO_TCP, HopLimit: hopLimit}.Packet(segment)
}
