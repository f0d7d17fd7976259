package transport

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"

	"stayline/internal/base/inet"
)

var backlogSeed = maphash.MakeSeed()

// Backlog counts the requests of each source that wait in a queue, so that a flood fills only its own share of
// it. Unlike a limit on rate, it costs a large office or a busy carrier nothing while the server keeps up.
// The zero value is ready, and safe for concurrent use.
type Backlog struct {
	// Sources that hash alike share a count.
	waiting [1 << 12]atomic.Int32
}

// Enter reports whether fewer than share requests of the source wait. If so, the caller must later call Leave.
func (b *Backlog) Enter(source netip.Addr, share int) bool {
	if int(b.count(source).Add(1)) <= share {
		return true
	}
	b.Leave(source)
	return false
}

// Leave says that a request has left the queue.
func (b *Backlog) Leave(source netip.Addr) { b.count(source).Add(-1) }

func (b *Backlog) count(source netip.Addr) *atomic.Int32 {
	return &b.waiting[maphash.Comparable(backlogSeed, inet.Source(source))%uint64(len(b.waiting))]
}
