package gate

import (
	"errors"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"stayline/internal/base/nettest"
)

func TestTheTrialFindsAKernelThatMisreadsTCP(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.Must(t, TryTCP(t.Context()))

	// Such a kernel leaves the Ethernet header out when it counts, and so reads the last byte of the IP header.
	misread := dropResets()
	for _, e := range misread {
		if load, ok := e.(*expr.Payload); ok {
			load.Base, load.Offset = expr.PayloadBaseNetworkHeader, 20-14+flagsAt
		}
	}
	if err := tryRule(t.Context(), misread); !errors.Is(err, ErrMisreadsTCP) {
		t.Errorf("with the wrong offset: %v", err)
	}
	if left, err := (&nftables.Conn{}).ListTables(); len(left) > 0 || err != nil {
		t.Errorf("%d tables are left (%v)", len(left), err)
	}
}
