package gate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

const (
	// slotLinger keeps a slot well past its time, since the kernel's ticks may lag; its timeout only clears it away.
	slotLinger = time.Second
	// furthest bounds how far ahead slots are added, which keeps them within one netlink attribute.
	furthest = 3 * time.Second
	// barredFor outlasts every grant that a barred incarnation may still have.
	barredFor     = time.Minute
	answerTimeout = 5 * time.Second
)

// link is an interface. One made again under the same name has lost its hook, and has another index.
type link struct {
	name  string
	index int
}

func (l link) chain() string { return "egress-" + l.name }

// kernel is one incarnation's part of the table. It is for one goroutine at a time.
type kernel struct {
	ruleset
	deadline
	extra    string // An interface that is covered even without an address.
	links    []link
	installs int
	guarded  map[netip.Addr][]byte // The mark that each address has been given.
	loans    map[netip.Addr]*loan

	conn   *nftables.Conn // Nil until needed, and after a failure.
	socket *netlink.Conn
}

// deadline is what the kernel has been told of one mark.
type deadline struct {
	mark     []byte
	nextSlot time.Duration // Since 1970: the first slot not yet added.
	offset   time.Duration // The wall clock less the boot clock, when slots were last added.
}

// tick is the step of the kernel's timeouts. One that rounds down to no ticks never expires.
var tick = func() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &ts) // Fails only for an unknown clock.
	return time.Duration(ts.Nano())
}()

// sinceTick is how much of the kernel's present tick has passed.
func sinceTick() time.Duration {
	var exact, coarse unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &exact)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &coarse)
	return min(max(time.Duration(exact.Nano()-coarse.Nano()), 0), tick)
}

func newKernel(mark uint32, extra string) *kernel {
	return &kernel{ruleset: newRuleset(), deadline: deadline{mark: markBytes(mark)}, extra: extra, guarded: map[netip.Addr][]byte{}, loans: map[netip.Addr]*loan{}}
}

// egressLinks lists the interfaces by which a packet for an end may leave.
func egressLinks(extra string) ([]link, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var links []link
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return nil, err
		}
		if candidate.Name == extra || candidate.Flags&net.FlagLoopback != 0 || slices.ContainsFunc(addresses, isRouted) {
			links = append(links, link{candidate.Name, candidate.Index})
		}
	}
	return links, nil
}

func isRouted(address net.Addr) bool {
	network, ok := address.(*net.IPNet)
	return ok && (network.IP.To4() != nil || network.IP.IsGlobalUnicast())
}

// cover makes the table again if the interfaces have changed or it has lost something, and reports the latter.
func (k *kernel) cover(links []link) (mended bool, err error) {
	same := slices.Equal(links, k.links)
	if same && k.intact() {
		return false, nil
	}
	return same, k.reinstall()
}

// intact reports whether the chains have rules, and the addresses their guards.
func (k *kernel) intact() bool {
	return k.commit(func() error {
		chains := []*nftables.Chain{k.v4.acks.chain, k.v6.acks.chain, {Table: k.table, Name: gateChain}, {Table: k.table, Name: loansChain}}
		for _, l := range k.links {
			chains = append(chains, &nftables.Chain{Table: k.table, Name: l.chain()})
		}
		for _, chain := range chains {
			if rules, err := k.conn.GetRules(chain.Table, chain); len(rules) == 0 {
				return cmp.Or[error](err, unix.ENOENT)
			}
		}
		elements, err := k.conn.GetSetElements(k.v4.addresses)
		more, moreErr := k.conn.GetSetElements(k.v6.addresses)
		elements, err = append(elements, more...), errors.Join(err, moreErr)
		for ip := range k.guarded {
			if !hasAddress(elements, ip) {
				return cmp.Or[error](err, unix.ENOENT)
			}
		}
		return err
	}) == nil
}

func hasAddress(elements []nftables.SetElement, ip netip.Addr) bool {
	return slices.ContainsFunc(elements, func(e nftables.SetElement) bool { return slices.Equal(e.Key, ip.AsSlice()) })
}

func (k *kernel) reinstall() error {
	links, err := egressLinks(k.extra)
	if err != nil {
		return err
	}
	k.offset = 0 // The slots may be gone.
	err = k.commit(func() error {
		err := k.install(k.conn, links)
		for ip, mark := range k.guarded {
			err = errors.Join(err, k.replace(k.familyOf(ip).addresses, nftables.SetElement{Key: ip.AsSlice(), Val: mark}))
		}
		for ip, l := range k.loans {
			l.offset, l.until = 0, 0
			err = errors.Join(err, k.noteBorrowed(ip))
		}
		return err
	})
	if err == nil {
		k.links = links
		k.installs++
	}
	return err
}

// extend returns until when the kernel is sure to let packets pass.
func (k *kernel) extend(until clock.Boot) (clock.Boot, error) {
	return surelyBefore(until), k.change(func() error { return k.allowUntil(&k.deadline, until) })
}

// surelyBefore allows for the kernel's rounding.
func surelyBefore(until clock.Boot) clock.Boot { return until.Add(-max(slot, tick)) }

func (k *kernel) allowUntil(d *deadline, until clock.Boot) error {
	// In this order, a pause between the two readings makes the deadline earlier.
	wall, now := time.Duration(time.Now().UnixNano()), clock.BootNow()
	return k.allow(d, wall, now, min(until.Sub(now), furthest))
}

// allow queues both conditions, for the span from the moment at which the clocks read wall and now.
func (k *kernel) allow(d *deadline, wall time.Duration, now clock.Boot, span time.Duration) error {
	if span <= 0 {
		return nil
	}
	offset := wall - time.Duration(now)
	stepped := (offset - d.offset).Abs() > slot
	d.offset = offset
	if current := wall &^ (slot - 1); stepped || d.nextSlot < current {
		d.nextSlot = current
	}
	var slots []nftables.SetElement
	for ; d.nextSlot+slot <= wall+span; d.nextSlot += slot {
		key := binary.NativeEndian.AppendUint64(slices.Clip(d.mark), uint64(d.nextSlot))
		slots = append(slots, nftables.SetElement{Key: key, Timeout: span + slotLinger})
	}
	var err error
	switch {
	case len(slots) == 0:
	case stepped: // Some may be there from before the clock went back, and about to expire.
		err = k.replace(k.slots, slots...)
	default:
		err = k.conn.SetAddElements(k.slots, slots)
	}
	// The kernel counts whole ticks from the last one, and rounds down.
	return errors.Join(err, k.replace(k.leased, nftables.SetElement{Key: d.mark, Timeout: max(span+sinceTick(), tick+time.Millisecond)}))
}

// bar outweighs any extension, even by a process that does not know of it.
func (k *kernel) bar() error {
	return k.change(func() error {
		return k.conn.SetAddElements(k.barred, []nftables.SetElement{{Key: k.mark, Timeout: barredFor}})
	})
}

func (k *kernel) guard(ip netip.Addr, mark []byte) error {
	delete(k.guarded, ip) // Until it is set, making the table again must not put back an older mark.
	defer func() { k.guarded[ip] = mark }()
	return k.change(func() error {
		return errors.Join(k.forget(ip), k.conn.SetAddElements(k.familyOf(ip).addresses, []nftables.SetElement{{Key: ip.AsSlice(), Val: mark}}))
	})
}

func (k *kernel) unguard(ip netip.Addr) error {
	delete(k.guarded, ip)
	return k.change(func() error { return k.forget(ip) })
}

// forget looks before it deletes: the entry may have another mark, and then cannot be added first as replace does.
func (k *kernel) forget(ip netip.Addr) error {
	elements, err := k.conn.GetSetElements(k.familyOf(ip).addresses)
	if err != nil || !hasAddress(elements, ip) {
		return err
	}
	return k.conn.SetDeleteElements(k.familyOf(ip).addresses, []nftables.SetElement{{Key: ip.AsSlice()}})
}

// replace starts the elements' timeouts again, which adding alone does only since Linux 6.12.
// It adds before it deletes, since deleting what is absent would fail the whole transaction.
func (k *kernel) replace(set *nftables.Set, elements ...nftables.SetElement) error {
	keys := make([]nftables.SetElement, len(elements))
	for i, element := range elements {
		keys[i].Key = element.Key
	}
	return errors.Join(k.conn.SetAddElements(set, elements), k.conn.SetDeleteElements(set, keys), k.conn.SetAddElements(set, elements))
}

// change commits, and makes the table again if that fails: reloading a firewall often flushes every table.
func (k *kernel) change(queue func() error) error {
	if k.commit(queue) == nil {
		return nil
	}
	if err := k.reinstall(); err != nil {
		return err
	}
	return k.commit(queue)
}

// commit applies what queue adds to the connection as one transaction.
func (k *kernel) commit(queue func() error) (err error) {
	if k.conn == nil {
		k.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
			k.socket = socket
			return socket.SetOption(netlink.CapAcknowledge, true)
		}))
		if err != nil {
			return err
		}
	}
	if err = k.socket.SetDeadline(time.Now().Add(answerTimeout)); err == nil {
		err = queue()
	}
	if err == nil {
		err = k.conn.Flush()
	}
	if err != nil {
		k.hangUp() // Answers may be left on it.
	}
	return err
}

func (k *kernel) hangUp() {
	if k.conn != nil {
		_ = k.conn.CloseLasting() // Nothing is lost with it.
		k.conn = nil
	}
}
