package node

import (
	"net/netip"
	"time"

	"stayline/internal/base/ping"
)

// ping ignores an answer to a service address, which a server that has lost its addresses could not ask for again.
func (n *node) ping(host netip.Addr, answered func()) {
	go func() {
		if from, err := ping.Echo(host, time.Second); err == nil && !n.view.Load().Addresses[from].IP.IsValid() {
			answered()
		}
	}()
}
