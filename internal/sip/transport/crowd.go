package transport

import (
	"bytes"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/priority"
	"stayline/internal/sip"
)

const (
	// yieldTime is how long the crowds make way for a step of a takeover.
	yieldTime = 500 * time.Millisecond
	// maxCrowd bounds a crowd. Past it, or half of it for one source, newcomers are dropped.
	maxCrowd = 30000
)

// entryCost is the work that a phone's first step brings with it, in the valve's units.
var entryCost = [...]int{sip.UDP: 1, sip.TCP: 4, sip.TLS: 8, sip.WSS: 9}

var registerLine = []byte("REGISTER ")

// crowd keeps phones that boot together from taking the processors that leases, the store and calls need.
// REGISTERs over UDP wait in one, and new connections in another, so that a flood of either stops only its own kind.
type crowd struct {
	*priority.Valve
	sources Backlog

	mu sync.Mutex
	// waiting has a digest of each. A phone repeats its REGISTER meanwhile, and every copy would take a turn.
	waiting map[uint64]bool
}

func newCrowd() *crowd { return &crowd{Valve: priority.NewValve()} }

// join reports whether the work will be done in its turn.
func (c *crowd) join(flow sip.Flow, digest uint64, work func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	source := flow.Remote.Addr()
	if c.waiting[digest] || len(c.waiting) >= maxCrowd || !c.sources.Enter(source, maxCrowd/2) {
		return false
	}
	if c.waiting == nil {
		c.waiting = map[uint64]bool{}
	}
	c.waiting[digest] = true
	c.Queue(entryCost[flow.Transport], func() {
		c.leave(source, digest)
		work()
	})
	return true
}

func (c *crowd) empty() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) == 0
}

func (c *crowd) leave(source netip.Addr, digest uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sources.Leave(source)
	if delete(c.waiting, digest); len(c.waiting) == 0 {
		c.waiting = nil
	}
}

// admitConnection serves an accepted connection in its turn, or at once if a call may be waiting for it.
func (t *Transport) admitConnection(c *stream) {
	serve := func() { t.group.Go(c.serveAccepted) }
	if t.quota.expects(c.flow.Remote.Addr()) || t.connecting.Pass(entryCost[c.flow.Transport]) {
		serve()
	} else if !t.connecting.join(c.flow, maphash.Comparable(backlogSeed, c), serve) {
		shed.Inc()
		c.close()
	}
}

// admitDatagram does not keep data.
func (t *Transport) admitDatagram(data []byte, flow sip.Flow, at time.Time) {
	if !bytes.HasPrefix(data, registerLine) || t.registering.Pass(entryCost[sip.UDP]) {
		t.receive(data, flow, at)
		return
	}
	data = slices.Clone(data)
	t.registering.join(flow, maphash.Bytes(backlogSeed, data)^maphash.Comparable(backlogSeed, flow), func() { t.receive(data, flow, at) })
}

// MakeWay leaves the processors to a takeover for a moment.
func (t *Transport) MakeWay() {
	t.registering.Narrow(yieldTime)
	t.connecting.Narrow(yieldTime)
}
