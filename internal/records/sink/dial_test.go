package sink_test

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/records/sink"
	"stayline/internal/store/memory"
)

// blackHole returns an address whose packets are dropped, since its queue of connections is full.
func blackHole(t *testing.T) string {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	nettest.Must(t, must(listener.SyscallConn()).Control(func(fd uintptr) { nettest.Must(t, syscall.Listen(int(fd), 0)) }))
	filler := must(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() { _, _ = filler.Close(), listener.Close() })
	return listener.Addr().String()
}

func TestASinkWhosePacketsAreDroppedSoonSaysSo(t *testing.T) {
	for _, s := range []archive.Sink{
		must(sink.NewPostgres("postgres://billing@" + blackHole(t) + "/calls")),
		must(sink.NewWebhook(t.Context(), "http://"+blackHole(t), "a secret that is long enough", memory.New())),
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
		err := s.Deliver(ctx, []records.Record{{ID: "one"}})
		cancel()
		if _, ofNetwork := errors.AsType[*net.OpError](err); !ofNetwork || !errors.Is(err, syscall.ETIMEDOUT) {
			t.Errorf("%s: %v", s.Name(), err)
		}
	}
}

func TestAReceiverIsToldOfAConnectionThatIsGivenUp(t *testing.T) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // That takes no filter.
	listener := must(plain.Listen(t.Context(), "tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer func() { _ = listener.Close() }()
	const headers = 80
	dropsData := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: headers, Jf: 1}, {Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: headers},
	}
	nettest.Must(t, must(listener.SyscallConn()).Control(func(fd uintptr) {
		nettest.Must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropsData)), Filter: &dropsData[0]}))
	}))
	webhook := must(sink.NewWebhook(t.Context(), "http://"+listener.Addr().String(), "a secret that is long enough", memory.New()))
	if err := webhook.Deliver(t.Context(), []records.Record{{ID: "one"}}); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the delivery gave %v", err)
	}
	conn := must(listener.Accept())
	defer func() { _ = conn.Close() }()
	nettest.Must(t, conn.SetDeadline(time.Now().Add(5*time.Second)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the receiver's read gave %v", err)
	}
}
