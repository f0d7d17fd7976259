package warden

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
)

const (
	serverVariable   = "STAYLINE_TEST_SERVER"
	sluggishVariable = "STAYLINE_TEST_SLUGGISH"
	testLease        = 400 * time.Millisecond
)

var loopback = netip.MustParseAddr("127.0.0.1")

func TestMain(m *testing.M) {
	if to := os.Getenv(serverVariable); to != "" {
		if err := stubbornServer(netip.MustParseAddrPort(to)); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// stubbornServer extends its gate and sends audio for ever, whatever its warden says.
func stubbornServer(to netip.AddrPort) error {
	keeper := gate.New(gate.Config{Log: slog.Default()})
	w, err := Start(Config{Gate: keeper.Key(), From: loopback, Lease: testLease, OnSurrender: func() { fmt.Println("told") }, Log: slog.Default()})
	if err != nil {
		return err
	}
	w.Bequeath(lease.Will{Surrender: lease.Datagrams{to: []byte("surrender")}, Excuse: lease.Datagrams{to: []byte("excuse")}})
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = keeper.Mark(fd) })
	}}
	conn, err := dialer.Dial("udp4", to.String())
	if err != nil {
		return err
	}
	pause := testLease / 10
	if os.Getenv(sluggishVariable) != "" {
		pause = testLease
	}
	for ; ; time.Sleep(pause) {
		keeper.Extend(clock.BootNow().Add(lease.Max))
		w.Pulse()
		_, _ = conn.Write([]byte("audio"))
	}
}

type scene struct {
	*testing.T
	server  *exec.Cmd
	says    *bufio.Reader
	conn    *net.UDPConn
	excuses int
}

// newScene returns once the server has sent the packets without a surrender.
func newScene(t *testing.T, packets int) *scene {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: loopback.AsSlice()})
	nettest.Must(t, err)
	server := exec.CommandContext(t.Context(), os.Args[0])
	server.Env, server.Stderr = append(os.Environ(), serverVariable+"="+conn.LocalAddr().String()), os.Stderr
	says, err := server.StdoutPipe()
	nettest.Must(t, err)
	nettest.Must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	s := &scene{T: t, server: server, says: bufio.NewReader(says), conn: conn}
	for range packets {
		if got := s.next(time.Minute); got != "audio" {
			t.Fatalf("from a healthy server: %q", got)
		}
	}
	return s
}

// next counts excuses, which a busy machine may bring about for any server.
func (s *scene) next(limit time.Duration) string {
	nettest.Must(s, s.conn.SetReadDeadline(time.Now().Add(limit)))
	buffer := make([]byte, 64)
	n, _ := s.conn.Read(buffer)
	if got := string(buffer[:max(n, 0)]); got != "excuse" {
		return got
	}
	s.excuses++
	return s.next(limit)
}

func (s *scene) expectSurrender() {
	for got := ""; got != "surrender"; {
		if got = s.next(20 * time.Second); got == "" {
			s.Fatal("no surrender")
		}
	}
}

func TestDeadServersLeaseIsSurrendered(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t, 30)
	nettest.Must(t, s.server.Process.Kill())
	s.expectSurrender()
}

func TestFrozenServerSendsNothingAfterTheSurrender(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t, 30)
	nettest.Must(t, s.server.Process.Signal(syscall.SIGSTOP))
	s.expectSurrender()
	nettest.Must(t, s.server.Process.Signal(syscall.SIGCONT))
	if said, err := s.says.ReadString('\n'); said != "told\n" {
		t.Fatalf("the server said %q, %v", said, err)
	}
	for got := s.next(time.Second); got != ""; got = s.next(time.Second) {
		if got == "audio" {
			t.Fatal("audio after the surrender")
		}
	}
}

// A process whose threads all sleep looks just like one whose virtual processor has been taken away.
func TestServerThatOnlySleepsIsExcused(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	t.Setenv(sluggishVariable, "1")
	if s := newScene(t, 6); s.excuses == 0 {
		t.Error("no excuse came")
	}
}
