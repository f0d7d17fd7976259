package tcprepair

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
)

const patience = 30 * time.Second

func pair(t *testing.T) (server, peer *net.TCPConn) {
	config := net.ListenConfig{}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp4", "127.0.0.1:0")
	nettest.Must(t, err)
	defer listener.Close()
	peer, err = net.DialTCP("tcp4", nil, listener.Addr().(*net.TCPAddr))
	nettest.Must(t, err)
	server, err = listener.(*net.TCPListener).AcceptTCP()
	nettest.Must(t, err)
	nettest.Must(t, peer.SetDeadline(time.Now().Add(patience)))
	t.Cleanup(func() { _, _ = server.Close(), peer.Close() })
	return server, peer
}

func control(t *testing.T, conn *net.TCPConn, f func(fd int) error) {
	raw, err := conn.SyscallConn()
	nettest.Must(t, err)
	nettest.Must(t, rawconn.Control(raw, f))
}

func info(t *testing.T, conn *net.TCPConn) (head [8]byte) {
	control(t, conn, func(fd int) error {
		s := socket{fd: fd}
		s.getBytes(unix.TCP_INFO, head[:])
		return s.err
	})
	return head
}

func move(t *testing.T, conn *net.TCPConn, edit func(*State)) *net.TCPConn {
	state, err := Describe(conn)
	nettest.Must(t, err)
	control(t, conn, Silence)
	nettest.Must(t, conn.Close())
	edit(&state)
	conn, err = Restore(t.Context(), net.Dialer{Control: func(string, string, syscall.RawConn) error { return nil }}, state)
	nettest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestAPeerThatDoesNotScaleSeesTheWholeWindow(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const setting = "/proc/sys/net/ipv4/tcp_window_scaling"
	if err := os.WriteFile(setting, []byte("0"), 0); err != nil {
		nettest.Lacks(t, "%v", err)
	}
	server, peer := pair(t)
	nettest.Must(t, os.WriteFile(setting, []byte("1"), 0))
	_, err := move(t, server, func(*State) {}).Write([]byte("x"))
	nettest.Must(t, err)
	_, err = peer.Read(make([]byte, 1))
	nettest.Must(t, err)
	state, err := Describe(peer)
	if nettest.Must(t, err); state.Window.Send < 1<<14 {
		t.Errorf("the peer may send only %d bytes", state.Window.Send)
	}
}

// A kernel from before 6.7 gives odd timestamps too.
func TestAnOddTimestampStaysInMilliseconds(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	server, _ := pair(t)
	if options := info(t, move(t, server, func(state *State) { state.Clock |= 1 }))[infoOptions]; options&hasMicroseconds != 0 {
		t.Error("the clock now counts microseconds")
	}
}

func TestDescribeIsExactWhileDataArrives(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	server, peer := pair(t)
	first, err := Describe(server)
	nettest.Must(t, err)
	var writing sync.WaitGroup
	defer writing.Wait()
	done := make(chan bool, 1)
	writing.Go(func() {
		for range 5000 {
			_, _ = peer.Write([]byte("x"))
		}
		done <- true
	})
	for len(done) == 0 {
		if now, err := Describe(server); now.Next != first.Next {
			t.Fatalf("nothing was read, but the offsets went from %v to %v: %v", first.Next, now.Next, err)
		}
	}
}

func TestADeafSocketIgnoresANeighbourToo(t *testing.T) {
	server, peer := pair(t)
	control(t, peer, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, 255) })
	control(t, server, Deafen)
	_, err := peer.Write([]byte("x"))
	nettest.Must(t, err)
	got := make([]byte, 1)
	_ = server.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := server.Read(got); err == nil {
		t.Fatal("it heard")
	}
	control(t, server, Hear)
	_ = server.SetDeadline(time.Now().Add(patience))
	if _, err = io.ReadFull(server, got); !bytes.Equal(got, []byte("x")) {
		t.Fatal(got, err)
	}
}

func TestASegmentThatMeetsAHalfMadeSocketDoesNotShrinkItsSegments(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	server, peer := pair(t)
	state, err := Describe(server)
	nettest.Must(t, err)
	control(t, server, Silence)
	nettest.Must(t, server.Close())
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error { return rawconn.Control(raw, state.prepare) }}
	conn, err := dialer.DialTCP(t.Context(), "tcp4", state.Local, state.Remote)
	nettest.Must(t, err)
	defer conn.Close()
	_, err = peer.Write([]byte("x"))
	nettest.Must(t, err)
	control(t, conn, state.complete)
	control(t, conn, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Snd_mss < 1000 {
			t.Errorf("it sends %d bytes at a time", info.Snd_mss)
		}
		return err
	})
}
