package member

import (
	"net/netip"
	"testing"

	"stayline/internal/base/nettest"
)

func TestAPortIsFreeThoughAChildSharesItsSocket(t *testing.T) {
	address := netip.AddrPortFrom(nettest.Loopback24(t).Addr().Next(), 7400)
	for range 2 {
		listener, err := listen(address)
		nettest.Must(t, err)
		shared, err := listener.File()
		nettest.Must(t, err)
		t.Cleanup(func() { _ = shared.Close() })
		nettest.Must(t, listener.Close())
	}
}
