package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

// A path swaps each packet's addresses, which leaves its checksums right. So a phone dials farEnd and reaches
// the server at nearEnd, in the same kernel.
var nearEnd, farEnd = pathEnds()

const carrierPort = 15070

// segment is a TCP packet between a server and the phone that has the port.
type segment struct {
	port    uint16
	toPhone bool
	syn     bool
	header  []byte
	offset  uint32
	data    []byte
}

// path is a network that loses and reorders packets, and captures all that servers send before it does.
type path struct {
	t         *testing.T
	device    *os.File
	losesICMP atomic.Bool
	flushed   chan struct{}
	// promptICMP lets no segment overtake an ICMP message, as one that is sent much later can if the path stalls.
	promptICMP atomic.Bool

	mu sync.Mutex
	// loses has the rule for each phone's packets. down outweighs them.
	loses    map[uint16]func(segment) bool
	down     bool
	captured map[uint16]map[uint32]byte
	// trace has a line for each segment, for a test that fails.
	trace []string
}

func newPath(t *testing.T) *path {
	tun := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "path"}, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
	if err := netlink.LinkAdd(tun); err != nil {
		nettest.Lacks(t, "no TUN device: %v", err)
	}
	nettest.Must(t, netlink.AddrAdd(tun, &netlink.Addr{IPNet: netlink.NewIPNet(nearEnd.AsSlice()), Peer: netlink.NewIPNet(farEnd.AsSlice()), Flags: unix.IFA_F_NODAD}))
	nettest.Must(t, netlink.LinkSetTxQLen(tun, 10000))
	nettest.Must(t, netlink.LinkSetUp(tun))
	nettest.Must(t, netlink.RouteReplace(&netlink.Route{LinkIndex: tun.Index, Dst: netlink.NewIPNet(farEnd.AsSlice())}))
	eventually(t, "the address is local", func() bool { // IPv6 makes it so in the background.
		own, _ := netlink.RouteGet(nearEnd.AsSlice())
		return len(own) > 0 && own[0].Type == unix.RTN_LOCAL
	})
	p := &path{t: t, device: tun.Fds[0], flushed: make(chan struct{}, 1), loses: map[uint16]func(segment) bool{}, captured: map[uint16]map[uint32]byte{}}
	go p.forward()
	t.Cleanup(func() {
		p.setDown(true)
		p.mu.Lock()
		defer p.mu.Unlock()
		if t.Failed() {
			t.Logf("the last segments:\n%s", strings.Join(p.trace[max(0, len(p.trace)-100):], "\n"))
		}
	})
	return p
}

func (p *path) forward() {
	buffer := make([]byte, 1<<16)
	for {
		n, err := p.device.Read(buffer)
		if err != nil {
			return
		}
		packet, be := slices.Clone(buffer[:n]), binary.BigEndian
		protocol, size := packet[9], 20
		if packet[0] != 0x45 {
			protocol, size = packet[6], 40
		}
		if unreachable := protocol == unix.IPPROTO_ICMP || protocol == unix.IPPROTO_ICMPV6 && packet[size] == 1; unreachable && !p.losesICMP.Load() {
			swapAddresses(packet[size+8:]) // Of the segment that it quotes.
			if p.promptICMP.Load() {
				swapAddresses(packet)
				_, _ = p.device.Write(packet)
				continue
			}
			p.deliver(packet)
		}
		if bytes.HasSuffix(packet, []byte(flushText)) {
			p.flushed <- struct{}{}
		}
		if protocol != unix.IPPROTO_TCP {
			continue
		}
		tcp := packet[size:]
		s := segment{port: be.Uint16(tcp), header: tcp[:tcp[12]>>4*4], syn: tcp[13]&2 != 0, offset: be.Uint32(tcp[4:]), data: tcp[tcp[12]>>4*4:]}
		if to := be.Uint16(tcp[2:]); s.port == sipPort || s.port == tlsPort || s.port == wssPort || to == carrierPort {
			s.port, s.toPhone = to, true
		}
		if p.passes(s) {
			p.deliver(packet)
		}
	}
}

func (p *path) deliver(packet []byte) {
	swapAddresses(packet)
	time.AfterFunc(rand.N(2*time.Millisecond), func() { _, _ = p.device.Write(packet) })
}

func swapAddresses(packet []byte) {
	both := packet[12:20]
	if nearEnd.Is6() {
		both = packet[8:40]
	}
	copy(both, slices.Concat(both[len(both)/2:], both[:len(both)/2]))
}

// passes also checks that no offset of a stream ever has two values. A TLS record's number follows from its
// place in the stream, so none then protects two texts.
func (p *path) passes(s segment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.captured[s.port] == nil {
		p.captured[s.port] = map[uint32]byte{}
	}
	for i := 0; s.toPhone && i < len(s.data); i++ {
		offset := s.offset + uint32(i)
		if before, seen := p.captured[s.port][offset]; seen && before != s.data[i] {
			p.t.Errorf("the phone on port %d was sent two different bytes at offset %d", s.port, offset)
			break
		}
		p.captured[s.port][offset] = s.data[i]
	}
	passes := !p.down && (p.loses[s.port] == nil || !p.loses[s.port](s))
	p.trace = append(p.trace, fmt.Sprintf("%v: %x and %d bytes, passed: %v", time.Since(testsBegan), s.header, len(s.data), passes))
	return passes
}

const flushText = "the path's last packet"

// flush returns once all that has been sent so far is lost or on its way.
func (p *path) flush() {
	conn, err := net.Dial("udp", net.JoinHostPort(farEnd.String(), "9"))
	nettest.Must(p.t, err)
	_, err = conn.Write([]byte(flushText))
	nettest.Must(p.t, errors.Join(err, conn.Close()))
	await(p.t, p.flushed)
}

func (p *path) setDown(down bool) {
	if !down {
		p.flush() // The device may still hold a reset that a crashing holder's kernel sent while the path was down.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.down = down
}

func (p *path) lose(port uint16, rule func(segment) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.loses[port] = rule
}

// loseUntilRedialled lets nothing reach the carrier before the server opens a new connection to it.
func (p *path) loseUntilRedialled() {
	redialled := false
	p.lose(carrierPort, func(s segment) bool {
		redialled = redialled || s.toPhone && s.syn
		return !redialled && s.toPhone
	})
}

// sent returns how many different bytes have left for a phone.
func (p *path) sent(port uint16) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.captured[port])
}
