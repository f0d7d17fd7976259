// Package trouble is where a node's parts say what is wrong with it, for `status`, `doctor` and the alert.
// It needs neither the store nor the log, since either may be the trouble.
package trouble

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// Kind names a trouble in snake case. The part that raises it declares it, and docs/reference/troubles.md lists it.
type Kind string

// Lasts is how long a trouble is shown after it was last raised, so that a scrape sees one that was mended at once.
const Lasts = time.Minute

// Trouble is one thing that is wrong.
type Trouble struct {
	Kind Kind
	// Detail is a clause for the operator, without the node's name or a full stop.
	Detail      string
	Since, Last time.Time
}

// Board holds the latest trouble of each kind. The zero Board is empty, and any goroutine may use it.
type Board struct {
	mu     sync.Mutex
	raised map[Kind]Trouble
}

// Node is the board of this process.
var Node Board

// Raise notes a trouble, or that it goes on. It never waits for I/O.
func (b *Board) Raise(kind Kind, detail string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, t := time.Now(), b.raised[kind]
	if now.Sub(t.Last) > Lasts {
		t.Since = now
	}
	if b.raised == nil {
		b.raised = map[Kind]Trouble{}
	}
	b.raised[kind] = Trouble{kind, detail, t.Since, now}
}

// Current lists the troubles that were raised within Lasts, by kind.
func (b *Board) Current() []Trouble {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.raised, func(_ Kind, t Trouble) bool { return time.Since(t.Last) > Lasts })
	return slices.SortedFunc(maps.Values(b.raised), func(a, b Trouble) int { return cmp.Compare(a.Kind, b.Kind) })
}
