package address

import (
	"sync"
	"time"
)

// presence knows when a held address was last off its interface, or without a route.
type presence struct {
	mu sync.Mutex
	// seenAt is when the address was last known to be there. It is zero unless the address is being kept.
	seenAt time.Time
	// goneAt is the start of the present absence, if there is one. from and to bound the last that is over and worth reading.
	goneAt, from, to time.Time
}

// removed takes the kernel's notice, which is not dated and may be read long after the address expired.
func (p *presence) removed(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if expiry := p.seenAt.Add(lifetime * time.Second); expiry.Before(now) {
		now = expiry
	}
	p.begin(now)
}

// mayHaveExpired reports whether the address has gone unrenewed for so long that the kernel may have removed it.
func (p *presence) mayHaveExpired(now time.Time) bool {
	const early = 100 * time.Millisecond // The kernel rounds an address's age up.
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.seenAt) > lifetime*time.Second-early
}

// foundGone takes the news that the address had to be put back. If no notice came first, it may have gone at any time.
func (p *presence) foundGone() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begin(p.seenAt)
}

func (p *presence) begin(at time.Time) {
	if !p.seenAt.IsZero() && p.goneAt.IsZero() {
		p.goneAt = at
	}
}

// readWithin is longer than the server takes to read an absence.
const readWithin = 200 * time.Millisecond

// found takes a look that began and ended at the given times, and after which the address was there.
func (p *presence) found(began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seenAt = began; p.goneAt.IsZero() {
		return
	}
	switch back, away := p.goneAt.Sub(p.to), ended.Sub(p.goneAt); {
	case back < readWithin && back <= away: // It was hardly back, so the two are one.
		p.to = ended
	case back >= readWithin || away > p.to.Sub(p.from): // A short one must not hide a longer one before that is read.
		p.from, p.to = p.goneAt, ended
	}
	p.goneAt = time.Time{}
}

// end says that the address is no longer kept.
func (p *presence) end(now time.Time) { p.found(time.Time{}, now) }

// missing returns the last absence. While that lasts, to is zero.
func (p *presence) missing() (from, to time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.goneAt.IsZero():
	case p.goneAt.Sub(p.to) < readWithin:
		return p.from, time.Time{}
	default:
		return p.goneAt, time.Time{}
	}
	return p.from, p.to
}

// missedAfter reports whether the last absence outlasts another's last.
func (p *presence) missedAfter(other *presence) bool {
	from, to := p.missing()
	otherFrom, otherTo := other.missing()
	return !from.IsZero() && (otherFrom.IsZero() || !otherTo.IsZero() && (to.IsZero() || to.After(otherTo)))
}
