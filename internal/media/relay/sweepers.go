package relay

import (
	"hash/maphash"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// A stranger does not know a call's port, and so has to send to many. Some of those are in the lineup, of which no end has
// been told. An IP address that has sent to sweptPorts of them is a sweeper, until it has left them alone for sweeperFor.
const sweptPorts, sweeperFor = 3, 30 * time.Second

// sweepers remembers who has sent to the lineup. It needs no lock. Of two addresses with one hash it keeps the later.
type sweepers [1024]atomic.Pointer[sweeper]

type sweeper struct {
	ip    netip.Addr
	ports [sweptPorts]netip.AddrPort // The latest first.
	at    time.Duration
}

var sweeperSeed = maphash.MakeSeed()

func (s *sweepers) slot(ip netip.Addr) *atomic.Pointer[sweeper] {
	return &s[maphash.Comparable(sweeperSeed, ip)%uint64(len(s))]
}

func (s *sweepers) find(ip netip.Addr, now time.Duration) sweeper {
	if known := s.slot(ip).Load(); known != nil && known.ip == ip && now-known.at < sweeperFor {
		return *known
	}
	return sweeper{ip: ip}
}

func (s *sweepers) note(ip netip.Addr, port netip.AddrPort, now time.Duration) {
	if known := s.find(ip, now); !slices.Contains(known.ports[:], port) {
		next := &sweeper{ip: ip, ports: [sweptPorts]netip.AddrPort{port}, at: now}
		copy(next.ports[1:], known.ports[:])
		s.slot(ip).Store(next)
	}
}

func (s *sweepers) has(ip netip.Addr, now time.Duration) bool {
	return s.find(ip, now).ports[sweptPorts-1].IsValid()
}
