package keeper

import (
	"cmp"
	"context"
	"sync"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/sounds"
)

const (
	// After reading its files a member waits a hundred times as long as that took, within these bounds.
	leastCheckPause, mostCheckPause = 10 * time.Second, 24 * time.Hour
	// checkLasts is how long a removal may rely on a check.
	checkLasts = 10 * time.Minute
)

// checks says when a member reads all of its files, which finds those that are damaged or gone.
type checks struct {
	mu             sync.Mutex
	next           time.Time
	wanted, passed string // Removals.
	passedAt       time.Time
}

// passedFor asks for a check on behalf of a removal, and reports whether and when that has ended.
func (c *checks) passedFor(removal string) (time.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := removal != "" && removal == c.passed && time.Since(c.passedAt) < checkLasts
	if !passed {
		c.wanted = cmp.Or(removal, c.wanted)
	}
	return c.passedAt, passed
}

func (c *checks) last() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passedAt
}

func (c *checks) due() (removal string, due bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wanted, c.wanted != "" || time.Now().After(c.next)
}

func (c *checks) done(removal string, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next = time.Now().Add(min(max(100*took, leastCheckPause), mostCheckPause))
	if removal != "" && removal == c.wanted {
		c.wanted, c.passed, c.passedAt = "", removal, time.Now()
	}
}

// check reads for a tenth of the time, or at full speed for a removal.
func (k *Keeper) check(ctx context.Context) error {
	folder := k.open.Load()
	removal, due := k.checks.due()
	if folder == nil || !due {
		return nil
	}
	var took time.Duration
	rest := chore.Share(ctx, 10)
	for name := range folder.Files() {
		began := time.Now()
		file, _ := sounds.ParseName(name)
		if _, _ = folder.Get(ctx, file); ctx.Err() != nil { // The folder notes a copy that it cannot read.
			return ctx.Err()
		}
		took += time.Since(began)
		if wanted, _ := k.checks.due(); wanted != removal || removal == "" && !rest() {
			return nil
		}
	}
	k.checks.done(removal, took)
	return nil
}
