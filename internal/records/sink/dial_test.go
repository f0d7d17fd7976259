package sink_test

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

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
