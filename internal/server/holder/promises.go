package holder

import (
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
)

// keptPromises is more than a server allocates while an owner repeats one request.
const keptPromises = 1 << 13

// promise names an owner's request for an anchor. Each of its copies gets the same one.
type promise struct {
	owner  ident.Incarnation
	ticket uint64
}

// allocateOnce is allocate, but for a request that its owner has repeated because this server was late.
func (o *Orders) allocateOnce(order peer.ToHolder) (netip.AddrPort, error) {
	key := promise{order.Owner, order.Ticket}
	if anchor, known := o.promises.Get(key); known && o.Addresses.Holds(anchor.Addr()) {
		return anchor, nil
	}
	anchor, err := o.allocate(order)
	if err == nil {
		o.promises.Put(key, anchor)
	}
	return anchor, err
}
