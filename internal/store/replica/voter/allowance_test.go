package voter

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/store/replica/wire"
)

func TestAMemberThatIsBehindGainsOnTheLogWithoutThePacer(t *testing.T) {
	var appended atomic.Int64
	a, sent := allowance{appended: &appended}, 0
	if a.spend(1) {
		t.Error("an idle log lets a member past the pacer")
	}
	for range 1000 {
		for appended.Add(10_000); a.spend(maxAppend); {
			sent += maxAppend
		}
	}
	if grown := int(appended.Load()); sent < grown*3/2 || sent > grown*3/2+maxAppend {
		t.Errorf("%d bytes were sent while the log grew by %d", sent, grown)
	}
}

// growth adds to the log as much as is read of a snapshot.
type growth struct{ atomic.Int64 }

func (g *growth) Write(data []byte) (int, error) {
	g.Add(int64(len(data)))
	return len(data), nil
}

func TestASnapshotKeepsUpWithTheLogWithoutThePacer(t *testing.T) {
	const size = 8 << 20
	var echoes, received atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, err := wire.Accept(w)
		if err != nil {
			return
		}
		defer conn.Close()
		for frame, err := conn.Read(); err == nil; frame, err = conn.Read() {
			if received.Add(int64(len(frame.Body))); frame.Kind == wire.Echo {
				echoes.Add(1)
				_ = conn.Send(frame)
			}
		}
	}))
	defer server.Close()
	probe := netip.MustParseAddrPort(server.Listener.Addr().String())
	member := ident.Endpoint{AddrPort: netip.AddrPortFrom(probe.Addr(), probe.Port()-uint16(ident.MemberProbe))}
	conn, err := wire.NewDialer(member, server.Client().Transport.(*http.Transport).TLSClientConfig).Dial(t.Context(), member, wire.SnapshotPath)
	nettest.Must(t, err)
	var log growth
	nettest.Must(t, sendFile(t.Context(), conn, io.TeeReader(strings.NewReader(strings.Repeat("x", size)), &log), &log.Int64))
	if received.Load() != size || echoes.Load() != 1 {
		t.Errorf("%d bytes arrived, and the sender waited for %d echoes", received.Load(), echoes.Load())
	}
}
