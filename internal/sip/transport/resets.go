package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

// A phone does not notice that the server at the other end of its connection has died. So the heir sends an ACK
// from just before the connection's window. The phone answers with its true numbers, the heir's kernel knows no
// such connection and resets it with those, and the phone reconnects and registers.
const (
	resetTick = 20 * time.Millisecond
	// idlePerTick paces the phones that nobody is waiting for: 250 a second.
	idlePerTick = 5
	// idleDelay lets the takeover's calls go first.
	idleDelay = 500 * time.Millisecond
	// Any of the three packets may be lost, or the address may not have moved yet. A phone's kernel answers at
	// most one stray ACK in 500 ms.
	resetRetry = 600 * time.Millisecond
	resetTries = 5
	// behind is how far before the stored number the ACK claims to be, in case the last bytes never arrived.
	behind = 512
)

type reset struct {
	flow   sip.Flow
	at     sip.Sequence
	due    time.Time
	tries  int // How many are left.
	urgent bool
}

// resets holds at most one entry for each inherited binding.
type resets struct {
	t *Transport

	mu     sync.Mutex
	socket int // -1 without CAP_NET_RAW, and after the end.
	known  map[sip.Flow]*reset
	idle   [resetTries][]*reset // A queue for each try, so that no first try waits behind a later one.
	urgent []*reset
	// wanted are flows that a message needed before their bindings had been read.
	wanted *recent.Map[sip.Flow, struct{}]
}

func newResets(t *Transport) (*resets, error) {
	r := &resets{t: t, socket: -1, known: map[sip.Flow]*reset{}, wanted: recent.New[sip.Flow, struct{}](1 << 14)}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		t.cfg.Log.Warn("without CAP_NET_RAW, phones on TCP and TLS must notice a takeover by themselves", "error", err)
		return r, nil
	}
	if err := t.cfg.Gate.Mark(uintptr(fd)); err != nil {
		return nil, errors.Join(fmt.Errorf("marking the raw socket: %w", err), unix.Close(fd))
	}
	r.socket = fd
	return r, nil
}

func (r *resets) add(flow sip.Flow, at sip.Sequence) {
	if at == (sip.Sequence{}) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known[flow] != nil {
		return
	}
	entry := &reset{flow: flow, at: at, due: time.Now().Add(idleDelay), tries: resetTries}
	r.known[flow], r.idle[0] = entry, append(r.idle[0], entry)
	if _, wanted := r.wanted.Get(flow); wanted {
		r.promote(entry)
	}
}

func (r *resets) remove(flow sip.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry := r.known[flow]; entry != nil {
		entry.tries = 0
		delete(r.known, flow)
	}
}

// hurry resets a connection now, because a call needs it.
func (r *resets) hurry(flow sip.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry := r.known[flow]; entry != nil {
		r.promote(entry)
	} else {
		r.wanted.Put(flow, struct{}{})
	}
}

func (r *resets) promote(entry *reset) {
	if !entry.urgent {
		entry.urgent, entry.tries, r.urgent = true, resetTries, append(r.urgent, entry)
		r.provoke(entry, time.Now())
	}
}

func (r *resets) run(ctx context.Context) {
	for clock.Pause(ctx, resetTick) {
		r.step(time.Now())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.socket >= 0 {
		_ = unix.Close(r.socket)
		r.socket = -1
	}
}

func (r *resets) step(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.t.cfg.Gate.Open() {
		return
	}
	r.urgent = slices.DeleteFunc(r.urgent, func(entry *reset) bool {
		if entry.tries > 0 && !now.Before(entry.due) {
			r.provoke(entry, now)
		}
		entry.urgent = entry.tries > 0
		return !entry.urgent
	})
	budget := idlePerTick
	for try := range r.idle {
		for budget > 0 && len(r.idle[try]) > 0 {
			entry := r.idle[try][0]
			waiting := entry.tries > 0 && !entry.urgent
			if waiting && now.Before(entry.due) {
				break
			}
			if r.idle[try] = r.idle[try][1:]; waiting {
				r.provoke(entry, now)
				budget--
			}
			if waiting && try+1 < resetTries {
				r.idle[try+1] = append(r.idle[try+1], entry)
			}
		}
	}
}

func (r *resets) provoke(entry *reset, now time.Time) {
	// Tries spread out, so that the last comes after even a slow move of the address.
	entry.due = now.Add(resetRetry << (resetTries - entry.tries))
	entry.tries--
	s := r.t.siteOf(entry.flow)
	if r.socket < 0 || s == nil || s.streamFor(sip.Packet{Flow: entry.flow}) != nil {
		return
	}
	packet, to := strayACK(entry.flow, entry.at), &unix.SockaddrInet4{Addr: entry.flow.Remote.Addr().As4()}
	if s.open() && unix.Sendto(r.socket, packet, 0, to) == nil {
		provoked.Inc()
	}
}

// strayACK returns an IPv4 packet with a bare TCP ACK. The kernel fills in the IP header's id and checksum.
func strayACK(flow sip.Flow, at sip.Sequence) []byte {
	const (
		header     = 20 // Of IP and of TCP alike.
		ttl        = 64
		offsetACK  = header/4<<12 | 0x10
		window     = 0xffff
		checksumAt = header + 16
	)
	be := binary.BigEndian
	packet := []byte{0x40 | header/4, 0, 0, 2 * header, 0, 0, 0, 0, ttl, unix.IPPROTO_TCP, 0, 0}
	packet = append(append(packet, flow.Local.Addr().AsSlice()...), flow.Remote.Addr().AsSlice()...)
	packet = be.AppendUint16(be.AppendUint16(packet, flow.Local.Port()), flow.Remote.Port())
	packet = be.AppendUint32(be.AppendUint32(packet, at.Send-behind), at.Receive)
	packet = be.AppendUint32(be.AppendUint16(be.AppendUint16(packet, offsetACK), window), 0)
	// The checksum covers both addresses, the protocol, the length and the segment (RFC 9293 §3.1).
	sum := uint32(unix.IPPROTO_TCP + header)
	for i := header - 8; i < len(packet); i += 2 {
		sum += uint32(be.Uint16(packet[i:]))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	be.PutUint16(packet[checksumAt:], ^uint16(sum))
	return packet
}
