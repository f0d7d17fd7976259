package address

import (
	"slices"
	"sync"
	"time"
)

// A switch that inspects ARP commonly disables a port which sends over 15 packets of it in a second. So the quick repeats of
// announcements are left out once the last second has had this many, which leaves the rest to the kernel's own ARP.
// A little is kept for the repeats that follow a silence of longSilence, or the first few milliseconds would use all.
const (
	earlyCeiling, lateCeiling = 8, 11
	longSilence               = 100 * time.Millisecond
)

// budget counts the announcements of one interface.
type budget struct {
	mu   sync.Mutex
	sent []time.Time // In the last second.
}

// allows reports whether to announce an address that was last announced at last, and counts it if so.
// The first announcement, for which last is zero, and one in each LastRepeat are never left out.
func (b *budget) allows(last, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sent = slices.DeleteFunc(b.sent, func(at time.Time) bool { return now.Sub(at) > time.Second })
	silence := now.Sub(last)
	allowed := silence >= LastRepeat || len(b.sent) < earlyCeiling || silence >= longSilence && len(b.sent) < lateCeiling
	if allowed {
		b.sent = append(b.sent, now)
	}
	return allowed
}
