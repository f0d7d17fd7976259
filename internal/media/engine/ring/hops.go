package ring

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/inet"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// Each second one flow in forgetShare is forgotten. That bounds the table by the flows in use, and
	// picks up changes of policy rules, for which nothing listens.
	forgetShare = 60
	retryAfter  = time.Second
)

// flow is a source and a destination, since a route may depend on both.
type flow struct{ from, to [16]byte }

// hop is a neighbour's Ethernet address in the low 48 bits, with flags. The zero hop is unknown.
type hop struct{ atomic.Uint64 }

const (
	known = 1 << 48
	// doubted sends one packet through the kernel, which makes it confirm the address or give it up.
	doubted = 1 << 49
)

// address writes the hop as a frame's destination. It returns false if the kernel should send this packet.
func (h *hop) address(frame []byte) bool {
	if h == nil {
		return false
	}
	value := h.Load()
	if value&known == 0 || value&doubted != 0 && h.CompareAndSwap(value, value&^doubted) {
		return false
	}
	binary.BigEndian.PutUint16(frame, uint16(value>>32))
	binary.BigEndian.PutUint32(frame[2:], uint32(value))
	return true
}

// hops follows the kernel's routes and neighbours. A sender never waits for it: until a flow's next hop
// is known, its packets go through the kernel.
type hops struct {
	index  int
	log    *slog.Logger
	routes *netlink.Handle
	asked  chan flow // When it is full, a later packet asks again.

	neighbours map[[16]byte]*hop // Only run's.

	mu    sync.RWMutex
	flows map[flow]*hop // Nil for a flow that does not leave by the interface.
}

func newHops(index int, log *slog.Logger) (*hops, error) {
	routes, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("routing table: %w", err)
	}
	return &hops{index: index, log: log, routes: routes, asked: make(chan flow, 4096), neighbours: map[[16]byte]*hop{}, flows: map[flow]*hop{}}, nil
}

func (h *hops) close() { h.routes.Close() }

// find sets next[i] to the hop of flows[i], or to nil.
func (h *hops) find(flows []flow, next []*hop) {
	if !h.mu.TryRLock() { // The writer may be waiting for a core.
		clear(next)
		return
	}
	defer h.mu.RUnlock()
	for i, f := range flows {
		var found bool
		if next[i], found = h.flows[f]; !found {
			select {
			case h.asked <- f:
			default:
			}
		}
	}
}

func (h *hops) run(ctx context.Context) {
	for {
		err := h.follow(ctx)
		clear(h.neighbours)
		h.forget(len(h.flows))
		if ctx.Err() != nil {
			return
		}
		h.log.Warn("lost track of routes and neighbours; audio goes through the kernel meanwhile", "error", err)
		clock.Pause(ctx, retryAfter)
	}
}

// follow returns when ctx ends or the kernel's reports have had a gap.
func (h *hops) follow(ctx context.Context) error {
	const buffer = 4 << 20
	ctx, cancel := context.WithCancel(ctx)
	neighbours, routes := make(chan netlink.NeighUpdate), make(chan netlink.RouteUpdate)
	defer cancel()
	if err := netlink.RouteSubscribeWithOptions(routes, ctx.Done(), netlink.RouteSubscribeOptions{ReceiveBufferSize: buffer}); err != nil {
		return err
	}
	defer drain(routes, cancel)
	options := netlink.NeighSubscribeOptions{ListExisting: true, ReceiveBufferSize: buffer}
	if err := netlink.NeighSubscribeWithOptions(neighbours, ctx.Done(), options); err != nil {
		return err
	}
	defer drain(neighbours, cancel)
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case f := <-h.asked:
			h.resolve(f)
		case <-ticker.C:
			h.forget((len(h.flows) + forgetShare - 1) / forgetShare)
		case update, open := <-neighbours:
			if !open {
				return net.ErrClosed
			}
			h.note(update)
		case update, open := <-routes:
			if !open {
				return net.ErrClosed
			}
			// A service address that comes or goes changes only the local table, and that is no time to start afresh.
			if update.Table != unix.RT_TABLE_LOCAL {
				h.forgetFamily(update.Family)
			}
		}
	}
}

// drain ends a subscription and waits for its goroutine.
func drain[T any](updates <-chan T, cancel func()) {
	cancel()
	for open := true; open; {
		_, open = <-updates
	}
}

func (h *hops) forget(count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for f := range h.flows {
		if count--; count < 0 {
			return
		}
		delete(h.flows, f)
	}
}

func (h *hops) forgetFamily(family int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.flows, func(f flow, _ *hop) bool { return inet.Family(netip.AddrFrom16(f.to).Unmap()) == family })
}

func (h *hops) neighbour(ip net.IP) *hop {
	key := [16]byte(ip.To16())
	if h.neighbours[key] == nil {
		h.neighbours[key] = new(hop)
	}
	return h.neighbours[key]
}

func (h *hops) note(update netlink.NeighUpdate) {
	const usable = unix.NUD_REACHABLE | unix.NUD_STALE | unix.NUD_DELAY | unix.NUD_PROBE | unix.NUD_PERMANENT | unix.NUD_NOARP
	if update.LinkIndex != h.index || update.IP.To16() == nil {
		return
	}
	var value uint64
	if mac := update.HardwareAddr; update.Type == unix.RTM_NEWNEIGH && update.State&usable != 0 && len(mac) == 6 {
		value = known | uint64(binary.BigEndian.Uint16(mac))<<32 | uint64(binary.BigEndian.Uint32(mac[2:]))
		if update.State&unix.NUD_STALE != 0 {
			value |= doubted
		}
	}
	h.neighbour(update.IP).Store(value)
}

func (h *hops) resolve(f flow) {
	if _, found := h.flows[f]; found {
		return
	}
	routes, err := h.routes.RouteGetWithOptions(f.to[:], &netlink.RouteGetOptions{SrcAddr: f.from[:]})
	if err != nil || len(routes) == 0 {
		return // The source may not be on the interface yet.
	}
	var next *hop
	switch route := routes[0]; {
	case route.Type != unix.RTN_UNICAST || route.LinkIndex != h.index || route.Via != nil || route.Encap != nil:
	case route.Gw != nil:
		next = h.neighbour(route.Gw)
	default:
		next = h.neighbour(f.to[:])
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.flows[f] = next
}
