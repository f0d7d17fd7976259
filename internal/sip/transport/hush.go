package transport

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
)

const (
	// longestHush is for a peer that never registers.
	longestHush = 10 * time.Second
	// stallTime is how long a peer may be waiting for an ACK before it sends the rest of a message.
	stallTime = time.Second
)

// hush keeps back the bare ACKs of a new connection, which no heir could reset, since no binding names it yet.
// What the phone has sent is then acknowledged only by its answer. If the server dies first, the phone's kernel
// sends it again and the heir's resets the connection; else the phone would wait for its own timeout.
// A connection is born hushed, since its listener is.
type hush struct {
	raw  syscall.RawConn
	over atomic.Bool

	mu    sync.Mutex
	until time.Time
	timer *time.Timer
}

// hushListener also has the kernel delay its first ACKs, so that acknowledge still finds them waiting.
func hushListener(fd int) {
	setHushed(fd, true)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}

func setHushed(fd int, hushed bool) {
	ttl := -1 // The route's.
	if hushed {
		ttl = gate.NoBareACKs
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, ttl)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, ttl) // An IPv4 socket refuses it.
}

func newHush(raw syscall.RawConn) *hush {
	h := &hush{raw: raw, until: time.Now().Add(longestHush)}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer = time.AfterFunc(longestHush, h.end)
	return h
}

// acknowledge says that it is the peer's turn, though it has had no answer. Under Nagle's algorithm it sends no
// more before an ACK. One that the kernel has already tried to send is lost, so the hush then ends soon.
func (h *hush) acknowledge(fd int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.over.Load() {
		return
	}
	setHushed(fd, false)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	hushListener(fd)
	h.timer.Reset(min(stallTime, time.Until(h.until)))
}

// heard says that the peer has sent more.
func (h *hush) heard() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.over.Load() {
		h.timer.Reset(time.Until(h.until))
	}
}

func (h *hush) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.over.Swap(true) {
		h.timer.Stop()
		_ = rawconn.Control(h.raw, func(fd int) error {
			setHushed(fd, false)
			return nil
		})
	}
}
