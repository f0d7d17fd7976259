//go:build open

package call_test

import (
	"testing"

	"stayline/internal/sip"
)

// See journal/bug-info-digit-lost-in-crash.md.
func TestDigitsOnAConnectionArriveOnceThroughACrash(t *testing.T) { digitsThroughEachCrash(t, sip.TCP) }
