package network

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Cut drops frames between a group of hosts and everyone else, silently.
type Cut struct {
	Hosts              []Host // They still reach each other.
	Cluster, Endpoints bool   // Whom they are cut from.
	Others             []Host // Or only these.
	Incoming, Outgoing bool
	Loss               float64 // The share of frames dropped.
	// EachOther cuts the hosts from each other instead.
	EachOther bool
	// Port, if set, is closed to the rest of the cluster, for TCP and UDP.
	Port uint16
}

// Severs reports whether the cut lies between a host of its group and one that is not, and lets no round trip through.
func (c Cut) Severs(a, b Host) bool {
	across := slices.Contains(c.Hosts, a) != slices.Contains(c.Hosts, b)
	return across && c.Loss >= 1 && (c.Cluster || slices.Contains(c.Others, a) || slices.Contains(c.Others, b))
}

// Cut applies to all its hosts at one instant, and lasts until heal is called.
func (n *Network) Cut(cut Cut) (heal func() error, err error) {
	f := n.filter
	heal = func() error {
		return f.change(func() { f.cuts = slices.DeleteFunc(f.cuts, func(c *Cut) bool { return c == &cut }) })
	}
	return heal, f.change(func() { f.cuts = append(f.cuts, &cut) })
}

// filter is the bridge's rule set. Frames between hosts pass its forward hook, and those to endpoints its input hook.
// Endpoints may put a frame straight on a port, so theirs are judged at the port's egress hook.
type filter struct {
	mu   sync.Mutex
	conn *nftables.Conn
	cuts []*Cut
}

func newFilter() (*filter, error) {
	const room = 16 << 20 // The rules for a large site go in one message, and the kernel repeats each in its answer.
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *netlink.Conn) error {
		return errors.Join(socket.SetWriteBuffer(room), socket.SetReadBuffer(room))
	}))
	if err != nil {
		return nil, err
	}
	f := &filter{conn: conn}
	if err := f.change(func() {}); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *filter) close() { _ = f.conn.CloseLasting() }

func (f *filter) chain(table *nftables.Table, name string, hook *nftables.ChainHook, priority *nftables.ChainPriority) *nftables.Chain {
	return f.conn.AddChain(&nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: priority})
}

func (f *filter) rule(chain *nftables.Chain, parts ...[]expr.Any) {
	f.conn.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: slices.Concat(parts...)})
}

// emptyTable replaces a table, whether it exists or not.
func (f *filter) emptyTable(family nftables.TableFamily) *nftables.Table {
	table := &nftables.Table{Name: "lab", Family: family}
	f.conn.DelTable(f.conn.AddTable(table))
	return f.conn.AddTable(table)
}

func (f *filter) deviceChain(table *nftables.Table, device string, hook *nftables.ChainHook) *nftables.Chain {
	return f.conn.AddChain(&nftables.Chain{
		Table: table, Name: device, Device: device, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityFilter,
	})
}

// change edits the list of cuts and replaces the rules in one transaction.
func (f *filter) change(edit func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
	bridge, ports := f.emptyTable(nftables.TableFamilyBridge), f.emptyTable(nftables.TableFamilyNetdev)
	forward := f.chain(bridge, "forward", nftables.ChainHookForward, nftables.ChainPriorityFilter)
	input := f.chain(bridge, "input", nftables.ChainHookInput, nftables.ChainPriorityFilter)
	for _, cut := range f.cuts {
		f.addRules(cut, forward, input, ports)
	}
	return f.conn.Flush()
}

// addRules knows a frame's sender by its MAC address and its receiver by the port, which both hold for a frame
// that comes out of a delay line. It lets frames into a delay line, so that none is judged twice.
func (f *filter) addRules(cut *Cut, forward, input *nftables.Chain, ports *nftables.Table) {
	drop := dropShare(cut.Loss)
	var fromOutside []expr.Any
	toOutside := meta(expr.MetaKeyOIFNAME, expr.CmpOpNeq, []byte(tapPrefix))
	for _, host := range cut.Hosts {
		fromOutside = append(fromOutside, sender(expr.CmpOpNeq, host)...)
		toOutside = append(toOutside, receiver(expr.CmpOpNeq, host)...)
	}
	for _, host := range cut.Hosts {
		from, to := sender(expr.CmpOpEq, host), receiver(expr.CmpOpEq, host)
		for _, other := range cut.Hosts {
			if cut.EachOther && other != host {
				f.rule(forward, from, receiver(expr.CmpOpEq, other), drop)
			}
		}
		for _, other := range cut.Others {
			if cut.Outgoing {
				f.rule(forward, from, receiver(expr.CmpOpEq, other), drop)
			}
			if cut.Incoming {
				f.rule(forward, to, sender(expr.CmpOpEq, other), drop)
			}
		}
		for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
			if cut.Port != 0 {
				f.rule(forward, to, toPort(protocol, cut.Port), drop)
			}
		}
		if cut.Cluster && cut.Outgoing {
			f.rule(forward, from, toOutside, drop)
		}
		if cut.Cluster && cut.Incoming {
			f.rule(forward, to, fromOutside, drop)
		}
		if cut.Endpoints && cut.Outgoing {
			f.rule(input, from, drop)
		}
		if cut.Endpoints && cut.Incoming {
			f.rule(f.deviceChain(ports, host.port(), nftables.ChainHookEgress), sender(expr.CmpOpEq, gatewayHost), drop)
		}
	}
}

func sender(op expr.CmpOp, host Host) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseLLHeader, Offset: 6, Len: 6},
		&expr.Cmp{Op: op, Register: 1, Data: host.mac()},
	}
}

func receiver(op expr.CmpOp, host Host) []expr.Any {
	return meta(expr.MetaKeyOIFNAME, op, []byte(host.port()+"\x00"))
}

func toPort(protocol byte, port uint16) []expr.Any {
	return append(meta(expr.MetaKeyL4PROTO, expr.CmpOpEq, []byte{protocol}),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)},
	)
}

// meta compares as many bytes as data has.
func meta(key expr.MetaKey, op expr.CmpOp, data []byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Op: op, Register: 1, Data: data}}
}

func dropShare(share float64) []expr.Any {
	drop := &expr.Verdict{Kind: expr.VerdictDrop}
	if share >= 1 {
		return []expr.Any{drop}
	}
	// The comparison reads the random bytes as one big-endian number, which is as random in any order.
	threshold := binary.BigEndian.AppendUint32(nil, uint32(share*(1<<32)))
	return append(meta(expr.MetaKeyPRANDOM, expr.CmpOpLt, threshold), drop)
}
