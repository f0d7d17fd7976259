package transport

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

// patience bounds waits for what must happen; lull is how long a test watches for what must not.
const (
	patience = 40 * time.Second
	lull     = 200 * time.Millisecond
)

const sipPort, tlsPort = 15060, 15061

// TestMain runs more tests at once than there are cores, since most only wait for the kernel's timers.
func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "32") // The command line is read later, and overrides it.
	m.Run()
}

type input struct {
	message sipgo.Message
	flow    sip.Flow
	at      time.Time
}

// rig is a transport that holds one loopback address. It is its own gate, unless it is given one.
type rig struct {
	*Transport
	t        *testing.T
	ip       netip.Addr
	epoch    ident.Epoch
	planned  bool
	shut     atomic.Bool
	marked   atomic.Int32
	arrivals chan input
	failures chan sip.Packet
}

func (r *rig) Open() bool { return !r.shut.Load() }

func (r *rig) Mark(uintptr) error {
	r.marked.Add(1)
	return nil
}

func someIP() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(128 + rand.IntN(127)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}

func newRig(t *testing.T, ip netip.Addr, cfg Config) *rig {
	r := idleRig(t, cfg)
	r.hold(ip, 1)
	return r
}

func (r *rig) hold(ip netip.Addr, epoch ident.Epoch) {
	r.ip, r.epoch = ip, epoch
	nettest.Must(r.t, r.Hold(cluster.Address{IP: ip, Epoch: epoch, Planned: r.planned}))
}

// dscp is a node's default. Sockets behave otherwise without one.
const dscp = 40

func idleRig(t *testing.T, cfg Config) *rig {
	rawconn.SetSignallingDSCP(dscp)
	r := &rig{t: t, arrivals: make(chan input, 4096), failures: make(chan sip.Packet, 4096)}
	cfg.SIP.Port, cfg.SIP.TLSPort, cfg.SIP.WSSPort, cfg.Log = sipPort, tlsPort, wssPort, slog.New(slog.DiscardHandler)
	if cfg.Gate == nil {
		cfg.Gate = r
	}
	cfg.OnMessage = func(message sipgo.Message, flow sip.Flow, at time.Time) { r.arrivals <- input{message, flow, at} }
	cfg.OnFlowFailed = func(packet sip.Packet) { r.failures <- packet }
	var err error
	r.Transport, err = Start(t.Context(), cfg)
	nettest.Must(t, err)
	t.Cleanup(r.Close)
	return r
}

func withCertificate(t *testing.T, name string) Config {
	files := config.SIP{TLSCert: filepath.Join(t.TempDir(), "cert"), TLSKey: filepath.Join(t.TempDir(), "key")}
	siptest.WriteCertificate(t, files.TLSCert, files.TLSKey, name)
	return Config{SIP: files}
}

func await[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// client is a phone's end of a flow.
type client struct {
	net.Conn
	siptest.Phone
	t      *testing.T
	reader *bufio.Reader
}

func (r *rig) connect(network string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // A probe would draw a reset.
	return dialer.Dial(network, netip.AddrPortFrom(r.ip, r.cfg.SIP.Port).String())
}

func (r *rig) dial(network string) *client {
	conn, err := r.connect(network)
	nettest.Must(r.t, err)
	return newClient(r.t, conn)
}

func newClient(t *testing.T, conn net.Conn) *client {
	t.Cleanup(func() { _ = conn.Close() })
	phone := siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c", Flow: sip.Flow{Remote: netip.MustParseAddrPort(conn.LocalAddr().String())}}
	return &client{Conn: conn, Phone: phone, t: t, reader: bufio.NewReaderSize(conn, 1<<16)}
}

func (c *client) send(data []byte) {
	c.t.Helper()
	_, err := c.Write(data)
	nettest.Must(c.t, err)
}

func (c *client) next(wait time.Duration) ([]byte, error) {
	_ = c.SetReadDeadline(time.Now().Add(wait))
	return readMessage(c.reader)
}

// readMessage skips the line ends before it, and reads nothing after it.
func readMessage(reader *bufio.Reader) ([]byte, error) {
	for n := 1; ; {
		data, err := reader.Peek(n)
		if err != nil {
			return nil, err
		}
		if data[0] == '\r' || data[0] == '\n' {
			_, _ = reader.Discard(1)
			continue
		}
		data, _ = reader.Peek(reader.Buffered())
		size, err := messageSize(data)
		if n = len(data) + 1; size > 0 || err != nil {
			defer func() { _, _ = reader.Discard(size) }()
			return bytes.Clone(data[:size]), err
		}
	}
}

func (c *client) wantStatus(code int) {
	c.t.Helper()
	data, err := c.next(patience)
	nettest.Must(c.t, err)
	if siptest.Parse[*sipgo.Response](c.t, data).StatusCode != code {
		c.t.Fatalf("want %d:\n%s", code, data)
	}
}

func (c *client) wantReset() {
	c.t.Helper()
	if _, err := c.next(patience); !errors.Is(err, syscall.ECONNRESET) {
		c.t.Fatal(err)
	}
}

// greet sends a request, and returns the 200 OK that the test may send back.
func (r *rig) greet(c *client) sip.Packet {
	r.t.Helper()
	c.send(c.Register())
	got := await(r.t, r.arrivals)
	return sip.Reply(got.message.(*sipgo.Request), got.flow, 200, "OK")
}
