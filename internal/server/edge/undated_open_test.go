//go:build open

package edge

import (
	"testing"
	"time"
)

func TestACarriersNewCallWithoutADateRingsJustAfterAnOutage(t *testing.T) {
	if refusesAfterOutage(t, func(time.Time) []string { return nil }) {
		t.Fatal("BUG: it gets 503")
	}
}
