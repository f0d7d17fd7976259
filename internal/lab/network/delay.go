package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/mdlayher/arp"
	"github.com/vishvananda/netlink"
)

// delayQueue holds a second of one busy server's frames. When it is full, the kernel's queue before it drops.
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

// addDelayLine takes the frames for the host's far MAC address out of the bridge, and puts them back half a
// round trip later with its real one. It stands in for netem, which many kernels lack.
func (n *Network) addDelayLine(ctx context.Context, host Host) error {
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: host.tap(), MasterIndex: n.bridge.Attrs().Index, TxQLen: -1},
		Mode:      netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1,
	}
	if err := netlink.LinkAdd(tap); err != nil {
		return err
	}
	file := tap.Fds[0]
	context.AfterFunc(ctx, func() { _ = file.Close() })
	if err := errors.Join(netlink.LinkSetTxQLen(tap, 20_000), n.steer(host.farMAC(), host.tap())); err != nil {
		return err
	}
	delay(ctx, n, n.config.SiteRTT/2, framesFor(file, host.farMAC()), func(frame []byte) {
		frame[farByte] = 0
		_, _ = file.Write(frame) // A frame that the bridge refuses is lost, as on a wire.
	})
	return nil
}

// framesFor skips the broadcasts that the bridge floods to every port.
func framesFor(tap *os.File, mac net.HardwareAddr) func() ([]byte, error) {
	buffer := make([]byte, 2048)
	return func() ([]byte, error) {
		for {
			size, err := tap.Read(buffer)
			if err != nil || slices.Equal(buffer[:len(mac)], mac) {
				return slices.Clone(buffer[:size]), err
			}
		}
	}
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
			if !gateway.Contains(packet.SenderIP) || packet.SenderIP == gateway.Addr() {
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
