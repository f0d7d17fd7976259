package network

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/mdlayher/arp"
)

// delayQueue holds the announcements that wait. When it is full, the kernel's queue before it drops.
const delayQueue = 1 << 17

// delay passes on what read returns, each item after the same wait, until read fails or ctx ends.
func delay[T any](ctx context.Context, n *Network, wait time.Duration, read func() (T, error), deliver func(T)) {
	type held struct {
		item T
		due  time.Time
	}
	queue := make(chan held, delayQueue)
	n.running.Go(func() {
		defer close(queue)
		for {
			item, err := read()
			if err != nil {
				return
			}
			queue <- held{item, time.Now().Add(wait)}
		}
	})
	n.running.Go(func() {
		for next := range queue {
			if ctx.Err() == nil {
				time.Sleep(time.Until(next.due))
				deliver(next.item)
			}
		}
	})
}

// delayMoves pins each address that a host announces in the gateway's neighbour table, where ARP no longer
// changes it, and follows later announcements only after the delay.
func (n *Network) delayMoves(ctx context.Context) error {
	bridge, err := net.InterfaceByName(Bridge)
	if err != nil {
		return err
	}
	client, err := arp.Dial(bridge)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	follow := func(packet *arp.Packet) { _ = pin(n.bridge, packet.SenderIP, packet.SenderHardwareAddr) }
	pinned := map[netip.Addr]bool{}
	delay(ctx, n, n.config.AddressMove, func() (*arp.Packet, error) {
		for {
			packet, _, err := client.Read()
			if err != nil {
				return nil, err
			}
			if !gateway.Contains(packet.SenderIP) || packet.SenderIP == gateway.Addr() || n.config.beyondRouter(packet) {
				continue
			}
			if !pinned[packet.SenderIP] {
				pinned[packet.SenderIP] = true
				follow(packet)
			}
			return packet, nil
		}
	}, follow)
	return nil
}
