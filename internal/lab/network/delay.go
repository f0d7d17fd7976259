package network

import (
	"context"
	"errors"
	"math/rand/v2"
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

// line passes items on in their order, each after its wait, until ctx ends.
func line[T any](ctx context.Context, n *Network, deliver func(T)) (put func(item T, wait time.Duration)) {
	type held struct {
		item T
		due  time.Time
	}
	queue := make(chan held, delayQueue)
	n.running.Go(func() {
		for ctx.Err() == nil {
			select {
			case next := <-queue:
				time.Sleep(time.Until(next.due))
				deliver(next.item)
			case <-ctx.Done():
			}
		}
	})
	return func(item T, wait time.Duration) {
		select {
		case queue <- held{item, time.Now().Add(wait)}:
		case <-ctx.Done():
		}
	}
}

// pump gives what read returns to take, until read fails.
func pump[T any](n *Network, read func() (T, error), take func(T)) {
	n.running.Go(func() {
		for item, err := read(); err == nil; item, err = read() {
			take(item)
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
	deliver := func(frame []byte) {
		frame[farByte] = 0
		_, _ = file.Write(frame) // A frame that the bridge refuses is lost, as on a wire.
	}
	c, betweenSites, withTiebreaker := n.config, line(ctx, n, deliver), line(ctx, n, deliver)
	tiebreaker := Host(slices.Index(c.Sites, TiebreakerSite))
	pump(n, framesFor(file, host.farMAC()), func(frame []byte) {
		switch jitter := rand.N(c.SiteJitter + 1); {
		case rand.Float64() < c.SiteLoss:
		case host == tiebreaker || senderOf(frame) == tiebreaker:
			withTiebreaker(frame, c.TiebreakerRTT/2+jitter)
		default:
			betweenSites(frame, c.SiteRTT/2+jitter)
		}
	})
	return nil
}

// senderOf reads the last byte of a frame's source address.
func senderOf(frame []byte) Host { return Host(frame[11]) - 1 }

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
	later := line(ctx, n, follow)
	pump(n, func() (*arp.Packet, error) {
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
	}, func(packet *arp.Packet) { later(packet, n.config.AddressMove) })
	return nil
}
