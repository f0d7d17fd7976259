package archive

import (
	"sync"
	"time"
)

// behindGrace is how long an archive that was whole may be behind and still count as whole. In a busy cluster the slowest
// member often finds that records have just left the ledger, and copies them.
const behindGrace = 5 * time.Second

// standing says whether an archive holds every record that has left the ledger. The zero value does not know yet.
type standing struct {
	mu      sync.Mutex
	reason  string
	wholeAt time.Time // Zero if it has not been whole since it was opened or emptied.
}

func (s *standing) whole() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reason, s.wholeAt = "", time.Now()
}

func (s *standing) lacks(reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reason = reason
}

// lost is lacks without the grace.
func (s *standing) lost(reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reason, s.wholeAt = reason, time.Time{}
}

// Lacks implements member.Archive.
func (a *Archive) Lacks() string {
	s := &a.standing
	s.mu.Lock()
	defer s.mu.Unlock()
	switch damage := a.db.Load().damaged(); {
	case s.reason != "" && time.Since(s.wholeAt) > behindGrace:
		return s.reason
	case damage != nil:
		return damage.Error()
	case s.wholeAt.IsZero():
		return "it has not compared its archive with the ledger yet"
	}
	return ""
}
