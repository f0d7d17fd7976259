package address

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

const lookEvery = 100 * time.Millisecond

// Link follows the interface that carries the service addresses. A nil Link stands for none, and has no fault.
type Link struct {
	attrs atomic.Pointer[netlink.LinkAttrs]
}

// WatchLink follows an interface until ctx ends. It calls onGone if the interface is deleted first. One that is made
// again under the same name is another interface, to which no packet socket or filter is bound.
func WatchLink(ctx context.Context, name string, onGone func()) (*Link, error) {
	first, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	l := &Link{}
	l.attrs.Store(first.Attrs())
	go func() {
		for clock.Beat(ctx, lookEvery) {
			switch link, err := netlink.LinkByName(name); {
			case errors.As(err, new(netlink.LinkNotFoundError)) || err == nil && link.Attrs().Index != first.Attrs().Index:
				onGone()
				return
			case err == nil: // Any other failure, such as a lack of descriptors, says nothing of the interface.
				l.attrs.Store(link.Attrs())
			}
		}
	}()
	return l, nil
}

// Fault says why the interface carries nothing, or is nil.
func (l *Link) Fault() error {
	if l == nil {
		return nil
	}
	switch attrs := l.attrs.Load(); {
	case attrs.RawFlags&unix.IFF_UP == 0:
		return fmt.Errorf("the interface %s is down", attrs.Name)
	case attrs.RawFlags&unix.IFF_LOWER_UP == 0:
		return fmt.Errorf("the interface %s has no carrier", attrs.Name)
	}
	return nil
}

// hardwareAddr changes when a bond fails over or is rebuilt.
func (l *Link) hardwareAddr() net.HardwareAddr { return l.attrs.Load().HardwareAddr }
