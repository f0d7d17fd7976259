//go:build open

package owner

import "testing"

// See journal/bug-probe-trails-stray-bye.md.
func TestStrayByeWaitsForTheHolderOfTheLastProbe(t *testing.T) {
	h := newTwoHolders()
	h.request("OPTIONS", 1, first)
	if h.request("BYE", 0, second); len(h.sent) != 1 {
		t.Errorf("before the first holder has answered, %v are sent", h.sent)
	}
}
