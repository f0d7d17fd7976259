//go:build open

package ledger

import (
	"testing"

	"stayline/internal/cluster"
)

// journal/bug-emergency-call-needs-the-store.md describes the bug.
func TestAFullLedgerAdmitsAnEmergencyCall(t *testing.T) {
	s := New()
	s.records.bytes = maxPendingBytes + 1
	if refusal := s.check(&Write{Call: CallOf(cluster.Owned{ID: "call", Summary: cluster.CallSummary{To: "911"}})}, 1); refusal != 0 {
		t.Errorf("it is refused with %d", refusal)
	}
}
