package gate

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A transaction of nftables restarts every listing on the machine and is audited, so nothing frequent may be one.
// But a rule may update a set. So a deadline is moved by a notice: a packet that the process sends to the loopback
// interface, where a rule copies its fields into the sets and drops it. See journal/gate-without-commits.md.
//
//	0         28     32     36            40
//	| headers | kind | mark | loan's mark | a slot, or a borrowed address |
//
// A rule's timeout is a constant. So each timeout has a rule, and a renewal's kind is that timeout in milliseconds.
const (
	kindAt, markAt, loanMarkAt, subjectAt = 28, 32, 36, 40
	noticeSize                            = subjectAt + 16

	// noticePriority tells a notice from other packets. Only a privileged process can give a packet such a priority.
	noticePriority Priority = 0x536 << 20
	noticesChain            = "notices"
)

type notice [noticeSize]byte

func newNotice(kind uint32, mark, loanMark, subject []byte) *notice {
	var n notice
	binary.BigEndian.PutUint32(n[kindAt:], kind)
	copy(n[markAt:], mark)
	copy(n[loanMarkAt:], loanMark)
	copy(n[subjectAt:], subject)
	return &n
}

// renewal adds a slot for the mark, and starts its timeout again. That must be one of timeouts.
func renewal(mark []byte, slotStart, timeout time.Duration) *notice {
	return newNotice(renewalKind(timeout), mark, nil, binary.NativeEndian.AppendUint64(nil, uint64(slotStart)))
}

// inquiry is heeded only if the mark has the slot.
func inquiry(mark []byte, slotStart time.Duration) *notice {
	return newNotice(inquiryKind, mark, nil, binary.NativeEndian.AppendUint64(nil, uint64(slotStart)))
}

const inquiryKind = 1 << 15 // No timeout is as long.

func renewalKind(timeout time.Duration) uint32 { return uint32(timeout.Milliseconds()) }

// borrowing puts what a mark sends from the address under a loan's deadline too.
func (f family) borrowing(mark []byte, ip netip.Addr, loanMark []byte) *notice {
	return newNotice(f.borrowingKind(), mark, loanMark, ip.AsSlice())
}

func (f family) borrowingKind() uint32 { return uint32(f.etherType) << 16 }

// heedNotices queues the rules. They come before all others on their hook, so that no other drop can pass for theirs.
func (r ruleset) heedNotices(conn *nftables.Conn) {
	rules := [][]expr.Any{{
		&expr.Meta{Key: expr.MetaKeyPRIORITY, Register: register},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: markBytes(uint32(noticePriority))},
		&expr.Verdict{Kind: expr.VerdictAccept},
	}, onNotice(inquiryKind,
		loadField(register, markAt, 4), loadField(nextRegister, subjectAt, 8),
		&expr.Lookup{SourceRegister: register, SetName: r.slots.Name, SetID: r.slots.ID}),
	}
	for _, timeout := range timeouts {
		rules = append(rules, onNotice(renewalKind(timeout),
			loadField(register, markAt, 4), loadField(nextRegister, subjectAt, 8), update(r.slots, 0, timeout+slotLinger),
			loadField(register, markAt, 4), update(r.leased, 0, timeout)))
	}
	for _, f := range []family{r.v4, r.v6} {
		rules = append(rules, onNotice(f.borrowingKind(),
			loadField(register, markAt, 4), loadField(nextRegister, subjectAt, f.address.Bytes),
			loadField(unix.NFT_REG_3, loanMarkAt, 4), update(f.borrowed, unix.NFT_REG_3, borrowedFor)))
	}
	fill(conn, &nftables.Chain{
		Table: r.table, Name: noticesChain, Device: loopback, Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookEgress, Priority: nftables.ChainPriorityFirst,
	}, rules...)
}

// onNotice drops the notice only if every update has succeeded.
func onNotice(kind uint32, updates ...expr.Any) []expr.Any {
	return slices.Concat([]expr.Any{
		loadField(register, kindAt, 4),
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: binary.BigEndian.AppendUint32(nil, kind)},
	}, updates, []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}})
}

func loadField(into, offset, size uint32) expr.Any {
	return &expr.Payload{DestRegister: into, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: size}
}

// update takes its key from register, and a map's value from valueIn.
func update(set *nftables.Set, valueIn uint32, timeout time.Duration) expr.Any {
	return &expr.Dynset{Operation: unix.NFT_DYNSET_OP_UPDATE, SetName: set.Name, SetID: set.ID, SrcRegKey: register, SrcRegData: valueIn, Timeout: timeout}
}

// Linux gives the loopback interface this index in every namespace.
const loopback, loopbackIndex = "lo", 1

var errUnheeded = errors.New("no rule of the gate has heeded a packet on the loopback interface")

// courier is a socket for notices.
type courier struct {
	fd   int
	to   unix.Sockaddr
	skip int // How much of a notice's start the kernel writes itself.
}

// newCourier prefers a packet socket, whose frames meet neither the machine's IP firewall nor its counters of UDP errors.
// That takes CAP_NET_RAW, which the gate must do without.
func newCourier() (*courier, error) {
	c, err := frameCourier()
	if err != nil {
		c, err = datagramCourier()
	}
	if err != nil {
		return nil, err
	}
	if err := unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_PRIORITY, int(noticePriority)); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func frameCourier() (*courier, error) {
	experimental := binary.NativeEndian.Uint16([]byte{0x88, 0xb6}) // IEEE 802's second local EtherType.
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	return &courier{fd: fd, to: &unix.SockaddrLinklayer{Protocol: experimental, Ifindex: loopbackIndex, Halen: 6}}, err
}

// datagramCourier sends to itself, so that an unheeded notice draws no ICMP. Only IP_RECVERR makes UDP tell of a drop.
func datagramCourier() (*courier, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	c := &courier{fd: fd, skip: kindAt}
	err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_RECVERR, 1), unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	if err == nil {
		c.to, err = unix.Getsockname(fd)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// deliver returns once the sets have changed: the rules run within the system call, and their drop is the receipt.
func (c *courier) deliver(n *notice) error {
	switch err := unix.Sendto(c.fd, n[c.skip:], 0, c.to); {
	case errors.Is(err, unix.ENOBUFS):
		return nil
	case err == nil:
		return errUnheeded
	default:
		return err
	}
}

// close does not wait, since the kernel takes many milliseconds to close a packet socket.
func (c *courier) close() { go unix.Close(c.fd) }
