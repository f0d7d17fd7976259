package gate

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"

	"stayline/internal/base/clock"
)

const (
	// barredFor outlasts every grant that a barred incarnation may still have.
	barredFor     = time.Minute
	answerTimeout = 5 * time.Second
	// answersSize takes the kernel's answers to a transaction, about 1.5 kB for each rule. Without privilege it may give less.
	answersSize = 1 << 20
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
	loans    map[netip.Addr]*deadline

	conn   *nftables.Conn // Nil until needed, and after a failure.
	socket *netlink.Conn

	courier *courier // Nil until needed.
}

func newKernel(mark uint32, extra string) *kernel {
	return &kernel{ruleset: newRuleset(), deadline: deadline{mark: markBytes(mark)}, extra: extra, guarded: map[netip.Addr][]byte{}, loans: map[netip.Addr]*deadline{}}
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

// cover makes the table again if the interfaces have changed or it may have lost something.
// It reports a loss only if it has seen one.
func (k *kernel) cover(links []link) (mended bool, err error) {
	if !slices.Equal(links, k.links) {
		return false, k.reinstall()
	}
	switch err := k.commit(k.findLoss); {
	case err == nil:
		return false, nil
	case errors.Is(err, errLost):
		return true, k.reinstall()
	default:
		return false, errors.Join(err, k.reinstall())
	}
}

var errLost = errors.New("the gate's table has lost something")

// findLoss checks that the chains have their rules, and the addresses their guards. Each renewal checks the rules for notices.
func (k *kernel) findLoss() error {
	chains := []*nftables.Chain{k.v4.acks.chain, k.v6.acks.chain, {Table: k.table, Name: gateChain}, {Table: k.table, Name: loansChain}}
	for _, l := range k.links {
		chains = append(chains, &nftables.Chain{Table: k.table, Name: l.chain()})
	}
	for _, chain := range chains {
		if rules, err := k.conn.GetRules(chain.Table, chain); !isWhole(rules) { // A table that is gone has none.
			return cmp.Or(err, errLost)
		}
	}
	elements, err := k.conn.GetSetElements(k.v4.addresses)
	more, moreErr := k.conn.GetSetElements(k.v6.addresses)
	elements, err = append(elements, more...), errors.Join(err, moreErr)
	for ip := range k.guarded {
		if !hasAddress(elements, ip) {
			return cmp.Or(err, errLost)
		}
	}
	return err
}

func hasAddress(elements []nftables.SetElement, ip netip.Addr) bool {
	return slices.ContainsFunc(elements, func(e nftables.SetElement) bool { return slices.Equal(e.Key, ip.AsSlice()) })
}

// open makes the table, and tries a renewal that opens nothing: its slot was in 1970.
func (k *kernel) open() error {
	if err := k.reinstall(); err != nil {
		return err
	}
	if err := k.send(renewal(k.mark, 0, timeouts[0])); err != nil {
		return fmt.Errorf("%w: %w", errNoNotices, err)
	}
	return nil
}

var errNoNotices = errors.New("the kernel's gate needs the loopback interface to be up, and to take its packets")

func (k *kernel) reinstall() error {
	links, err := egressLinks(k.extra)
	if err != nil {
		return err
	}
	k.offset = 0 // The slots may be gone.
	// The answers to all rules at once might not fit the socket.
	if err := k.commit(func() error { return k.prepare(k.conn) }); err != nil {
		return err
	}
	err = k.commit(func() error {
		err := k.install(k.conn, links)
		for ip, mark := range k.guarded {
			err = errors.Join(err, k.replace(k.familyOf(ip).addresses, nftables.SetElement{Key: ip.AsSlice(), Val: mark}))
		}
		for ip, l := range k.loans {
			l.offset = 0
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
func (k *kernel) extend(until clock.Boot) (passes clock.Boot, err error) {
	err = k.notify(func() (err error) { passes, err = k.allowUntil(&k.deadline, until); return err })
	return passes, err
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

// notify is change for what sends notices.
func (k *kernel) notify(send func() error) error {
	if err := send(); !errors.Is(err, errUnheeded) {
		return err
	}
	if err := k.reinstall(); err != nil {
		return err
	}
	return send()
}

func (k *kernel) send(n *notice) (err error) {
	if k.courier == nil {
		if k.courier, err = newCourier(); err != nil {
			return err
		}
	}
	return k.courier.deliver(n)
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
			return errors.Join(socket.SetOption(netlink.CapAcknowledge, true), socket.SetReadBuffer(answersSize))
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

// release closes the sockets, which the next use opens again.
func (k *kernel) release() {
	if k.hangUp(); k.courier != nil {
		k.courier.close()
		k.courier = nil
	}
}
