package network

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
)

// wan is the process that runs the lines between sites, as ServeLines. In the lab's own process, the collector would stop them.
type wan struct {
	orders  *json.Encoder
	answers *json.Decoder
}

// addWAN gives each host a tap, to which the bridge takes the frames for its far MAC address.
func (n *Network) addWAN(ctx context.Context) error {
	cmd := n.config.Lines(ctx)
	for host := range Host(len(n.config.Sites)) {
		tap := &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: host.tap(), MasterIndex: n.bridge.Attrs().Index, TxQLen: -1},
			Mode:      netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1,
		}
		if err := netlink.LinkAdd(tap); err != nil {
			return err
		}
		defer tap.Fds[0].Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, tap.Fds[0])
		if err := errors.Join(netlink.LinkSetTxQLen(tap, 20_000), n.steer(host.farMAC(), host.tap())); err != nil {
			return err
		}
	}
	// In a group of its own, it does not get the terminal's interrupt before the lab does.
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	orders, inErr := cmd.StdinPipe()
	answers, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	n.running.Go(func() { _ = cmd.Wait() }) // An early end shows in the next answer.
	n.wan = &wan{json.NewEncoder(orders), json.NewDecoder(answers)}
	if err := n.wan.orders.Encode(n.config); err != nil {
		return err
	}
	_, err := n.Lines()
	return err
}

// LineReport is how the lines between sites have fared since the report before.
type LineReport struct {
	Late time.Duration // The most by which they were behind their schedule.
	CPU  time.Duration
}

// Lines is for one goroutine. Its report is empty if no sites are apart.
func (n *Network) Lines() (report LineReport, err error) {
	if n.wan == nil {
		return report, nil
	}
	if err := errors.Join(n.wan.orders.Encode(struct{}{}), n.wan.answers.Decode(&report)); err != nil {
		return report, fmt.Errorf("the process of the lines between sites has ended: %w", err)
	}
	return report, nil
}
