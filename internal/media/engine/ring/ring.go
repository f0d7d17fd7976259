// Package ring is the engine for a process with CAP_NET_RAW and CAP_NET_ADMIN. It reads frames from
// AF_PACKET rings and writes them whole, so audio skips the kernel's IP and UDP code, and a port needs no socket.
package ring

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/media/engine"
)

const hardwareEvery = 250 * time.Millisecond

// Config configures an Engine.
type Config struct {
	Interface           string
	FirstPort, LastPort uint16
	Lanes               int
	Mark                func(fd uintptr) error // Is given every socket that sends, before its first use.
	Log                 *slog.Logger
}

// Engine implements engine.Engine.
type Engine struct {
	config  Config
	link    *netlink.LinkAttrs
	own     atomic.Pointer[net.HardwareAddr] // The interface's, which changes when a bond fails over or is rebuilt.
	lanes   []*lane
	strays  *strays
	raw     int // Sends through the kernel's routing, where no next hop is known.
	strays6 *strays6
	raw6    int
	noIPv6  error // Why those two are not open.
	hops    *hops
	shield  *shield
	outlets []*outlet
	senders atomic.Uint32
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mu   sync.Mutex
	held atomic.Pointer[addressSet] // Replaced under mu.
}

type addressSet = engine.ByIP[struct{}]

// ErrUnsuitable says that the interface is not one for this engine.
var ErrUnsuitable = errors.New("the packet ring needs an Ethernet interface")

// New starts an engine with its rings on one interface.
func New(c Config) (_ *Engine, err error) {
	if c.Interface == "" {
		return nil, ErrUnsuitable
	}
	link, err := netlink.LinkByName(c.Interface)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", c.Interface, err)
	}
	if link.Attrs().EncapType != "ether" {
		return nil, fmt.Errorf("%w, and %s is %s", ErrUnsuitable, c.Interface, link.Attrs().EncapType)
	}
	ctx, stop := context.WithCancel(context.Background())
	e := &Engine{config: c, link: link.Attrs(), stop: stop, raw6: -1, strays6: &strays6{fd: -1}}
	e.held.Store(&addressSet{})
	e.own.Store(&e.link.HardwareAddr)
	defer func() {
		if err != nil {
			e.Close()
		}
	}()
	// A transparent socket may be routed by a source address that has yet to reach the interface.
	transparent := engine.Option{Level: unix.IPPROTO_IP, Name: unix.IP_TRANSPARENT, Value: 1}
	if e.raw, err = engine.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_RAW, c.Mark, transparent); err != nil {
		return nil, fmt.Errorf("the packet ring needs CAP_NET_RAW: %w", err)
	}
	engine.Enlarge(e.raw)
	if e.shield, err = newShield(c, e.link.RawFlags&unix.IFF_NOARP == 0); err != nil {
		return nil, fmt.Errorf("the packet ring needs CAP_NET_ADMIN and nftables: %w", err)
	}
	if e.hops, err = newHops(e.link.Index, c.Log); err != nil {
		return nil, err
	}
	if err = e.openRings(); err != nil {
		return nil, fmt.Errorf("packet ring on %s: %w", c.Interface, err)
	}
	if e.strays, err = newStrays(e); err != nil {
		return nil, fmt.Errorf("socket for audio that comes by other interfaces: %w", err)
	}
	transparent.Level, transparent.Name = unix.IPPROTO_IPV6, unix.IPV6_TRANSPARENT
	if e.raw6, e.noIPv6 = engine.Socket(unix.AF_INET6, unix.SOCK_RAW, unix.IPPROTO_RAW, c.Mark, transparent); e.noIPv6 == nil {
		e.strays6, e.noIPv6 = newStrays6(e)
		engine.Enlarge(e.raw6)
	}
	e.tasks.Go(func() { e.shield.follow(ctx, &e.held) })
	e.tasks.Go(func() { e.hops.run(ctx) })
	e.tasks.Go(func() { e.followHardwareAddr(ctx) })
	return e, nil
}

func (e *Engine) followHardwareAddr(ctx context.Context) {
	for clock.Pause(ctx, hardwareEvery) {
		if link, err := netlink.LinkByIndex(e.link.Index); err == nil && !bytes.Equal(link.Attrs().HardwareAddr, *e.own.Load()) {
			e.own.Store(&link.Attrs().HardwareAddr)
		}
	}
}

// openRings gives the lanes their rings only once they share the arrivals, since until then each gets a copy
// of every frame. It makes the rings side by side, as each waits for an RCU grace period.
func (e *Engine) openRings() error {
	for range e.config.Lanes {
		l, err := newLane(e)
		if err != nil {
			return err
		}
		e.lanes = append(e.lanes, l)
	}
	for range e.config.Lanes + 1 { // For the thread of each lane, and for music.
		o, err := newOutlet(e)
		if err != nil {
			return err
		}
		e.outlets = append(e.outlets, o)
	}
	if err := shareArrivals(e.lanes); err != nil {
		return err
	}
	var group errgroup.Group
	for _, l := range e.lanes {
		group.Go(func() error { return l.attach(unix.PACKET_RX_RING) })
	}
	for _, o := range e.outlets {
		group.Go(func() error { return o.attach(unix.PACKET_TX_RING) })
	}
	return group.Wait()
}

// Hold implements engine.Engine.
func (e *Engine) Hold(ip netip.Addr) error {
	if ip.Is6() {
		if err := cmp.Or(e.noIPv6, e.strays6.start()); err != nil {
			return err
		}
	}
	e.change(func(held map[netip.Addr]*struct{}) { held[ip] = new(struct{}) })
	return nil
}

// Forget implements engine.Engine.
func (e *Engine) Forget(ip netip.Addr) {
	e.change(func(held map[netip.Addr]*struct{}) { delete(held, ip) })
}

func (e *Engine) change(edit func(map[netip.Addr]*struct{})) {
	e.mu.Lock()
	defer e.mu.Unlock()
	next := maps.Collect(e.held.Load().All())
	edit(next)
	e.held.Store(new(engine.NewByIP(next)))
	e.shield.nudge()
}

// serves reports whether a port is an audio port of a held address.
func (e *Engine) serves(at netip.AddrPort) bool {
	return at.Port() >= e.config.FirstPort && at.Port() <= e.config.LastPort && e.held.Load().Get(at.Addr()) != nil
}

// Open implements engine.Engine. Every audio port of a held address is served already.
func (*Engine) Open(netip.AddrPort) error { return nil }

// Shut implements engine.Engine.
func (*Engine) Shut(netip.AddrPort) {}

// Lanes implements engine.Engine.
func (e *Engine) Lanes() []engine.Lane { return append(engine.AsLanes(e.lanes), e.strays, e.strays6) }

// NewSender implements engine.Engine. Senders take turns at the outlets, so that few share one.
func (e *Engine) NewSender(allowed func() bool) engine.Sender {
	return newSender(e, e.outlets[int(e.senders.Add(1))%len(e.outlets)], allowed)
}

// Close implements engine.Engine.
func (e *Engine) Close() {
	e.stop()
	e.tasks.Wait()
	for _, l := range e.lanes {
		e.tasks.Go(l.close)
	}
	for _, o := range e.outlets {
		e.tasks.Go(o.close)
	}
	if e.strays != nil {
		unix.Close(e.strays.fd)
	}
	if e.shield != nil {
		e.shield.close()
	}
	if e.hops != nil {
		e.hops.close()
	}
	unix.Close(e.raw)
	unix.Close(e.raw6)
	unix.Close(e.strays6.fd)
	e.tasks.Wait()
}
