package voter

import (
	"sync/atomic"
	"testing"
)

func TestAMemberThatIsBehindGainsOnTheLogWithoutThePacer(t *testing.T) {
	var appended atomic.Int64
	a, sent := allowance{appended: &appended}, 0
	if a.spend(1) {
		t.Error("an idle log lets a member past the pacer")
	}
	for range 1000 {
		for appended.Add(10_000); a.spend(maxAppend); {
			sent += maxAppend
		}
	}
	if grown := int(appended.Load()); sent < grown*3/2 || sent > grown*3/2+maxAppend {
		t.Errorf("%d bytes were sent while the log grew by %d", sent, grown)
	}
}
