package network

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/priority"
)

const (
	// wanStep is how often frames between sites are taken in and let out.
	wanStep = 500 * time.Microsecond
	// wanBurst bounds the frames that one host gets in a step, so that a flood holds no other up.
	wanBurst = 4096
)

// wan takes the frames for some hosts' far MAC addresses out of the bridge, and puts them back half a round trip later with
// the real ones. It stands in for netem, which many kernels lack.
type wan struct {
	Config

	inlets []*inlet
}

// inlet is the way to one host from the other sites.
type inlet struct {
	host Host
	mac  net.HardwareAddr
	tap  *os.File
	fd   int
	// Each line keeps its frames in order.
	betweenSites, withTiebreaker []heldFrame
}

type heldFrame struct {
	data []byte
	due  time.Time
}

// addWAN runs the lines on threads that go ahead of the nodes, since a real line does not slow down with a busy server.
func (n *Network) addWAN(ctx context.Context) error {
	threads := make([]wan, min(len(n.config.Sites), (priority.Cores+1)/2))
	for host := range Host(len(n.config.Sites)) {
		tap := &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: host.tap(), MasterIndex: n.bridge.Attrs().Index, TxQLen: -1},
			Mode:      netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1,
		}
		if err := netlink.LinkAdd(tap); err != nil {
			return err
		}
		in := &inlet{host: host, mac: host.farMAC(), tap: tap.Fds[0], fd: int(tap.Fds[0].Fd())}
		w := &threads[int(host)%len(threads)]
		w.Config, w.inlets = n.config, append(w.inlets, in)
		if err := errors.Join(unix.SetNonblock(in.fd, true), netlink.LinkSetTxQLen(tap, 20_000), n.steer(in.mac, host.tap())); err != nil {
			return err
		}
	}
	for _, w := range threads {
		n.running.Go(func() { w.run(ctx) })
	}
	return nil
}

func (w *wan) run(ctx context.Context) {
	defer priority.AddProcessors(1)()
	priority.Raise()
	var taps []unix.PollFd
	for _, in := range w.inlets {
		defer in.tap.Close()
		taps = append(taps, unix.PollFd{Fd: int32(in.fd), Events: unix.POLLIN})
	}
	for buffer := make([]byte, 2048); ctx.Err() == nil; priority.Wait([]unix.PollFd{{Fd: -1}}, wanStep) {
		priority.Wait(taps, 0)
		now := time.Now()
		for i, in := range w.inlets {
			if taps[i].Revents != 0 {
				w.take(in, buffer, now.Add(-wanStep)) // On average a frame waits half a step at each end.
			}
			in.betweenSites, in.withTiebreaker = in.release(in.betweenSites, now), in.release(in.withTiebreaker, now)
		}
	}
}

func (w *wan) take(in *inlet, buffer []byte, sent time.Time) {
	tiebreaker := Host(slices.Index(w.Sites, TiebreakerSite))
	for range wanBurst {
		size, err := unix.Read(in.fd, buffer)
		if err != nil {
			return
		}
		switch frame, late := slices.Clone(buffer[:size]), sent.Add(rand.N(w.SiteJitter+1)); {
		case !slices.Equal(buffer[:len(in.mac)], in.mac): // The bridge floods broadcasts to every port.
		case rand.Float64() < w.SiteLoss:
		case in.host == tiebreaker || senderOf(frame) == tiebreaker:
			in.withTiebreaker = append(in.withTiebreaker, heldFrame{frame, late.Add(w.TiebreakerRTT / 2)})
		default:
			in.betweenSites = append(in.betweenSites, heldFrame{frame, late.Add(w.SiteRTT / 2)})
		}
	}
}

// release delivers the frames that are due, and returns the rest.
func (in *inlet) release(line []heldFrame, now time.Time) []heldFrame {
	for ; len(line) > 0 && !line[0].due.After(now); line = line[1:] {
		line[0].data[farByte] = 0
		_, _ = unix.Write(in.fd, line[0].data) // A frame that the bridge refuses is lost, as on a wire.
	}
	return line
}

// senderOf reads the last byte of a frame's source address.
func senderOf(frame []byte) Host { return Host(frame[11]) - 1 }
