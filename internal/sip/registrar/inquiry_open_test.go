//go:build open

package registrar_test

import (
	"bytes"
	"testing"
)

func TestALikePhoneOnAnothersPortGetsNoneOfItsCalls(t *testing.T) {
	n := newNATPort(t, firstAddress)
	n.registers(n.stranger, "one make")
	if n.answers("Server", "one make", bytes.Clone); n.bound() != "500" {
		t.Fatalf("BUG: the calls of %q go to the phone of 500", n.bound())
	}
}
