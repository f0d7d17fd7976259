package address

import (
	"sync"
	"time"
)

// presence knows when a held address was last off its interface.
type presence struct {
	mu sync.Mutex
	// seenAt is when the address was last known to be there. It is zero unless the address is being kept.
	seenAt time.Time
	// from and to bound the last absence. While that lasts, to is zero.
	from, to time.Time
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

// foundGone takes the news that the address had to be put back. If no notice came first, it may have gone at any time.
func (p *presence) foundGone() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.begin(p.seenAt)
}

// begin joins absences that follow each other closely, so that a short one hides no long one before that is read.
func (p *presence) begin(at time.Time) {
	if p.seenAt.IsZero() || p.lasts() {
		return
	}
	if at.Sub(p.to) >= joinedWithin {
		p.from = at
	}
	p.to = time.Time{}
}

// joinedWithin is longer than the server takes to read an absence.
const joinedWithin = 200 * time.Millisecond

func (p *presence) lasts() bool { return !p.from.IsZero() && p.to.IsZero() }

// found takes a look that began and ended at the given times, and after which the address was there.
func (p *presence) found(began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seenAt = began; p.lasts() {
		p.to = ended
	}
}

// end says that the address is no longer kept.
func (p *presence) end(now time.Time) { p.found(time.Time{}, now) }

func (p *presence) missing() (from, to time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.from, p.to
}
