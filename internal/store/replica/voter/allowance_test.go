package voter

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/store/quorum"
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

// At 20 MB a second, a far member's echo and the pause after it see the log grow by 4 MB.
func TestAFarMemberGainsOnTheLogThoughEachWaitIsLong(t *testing.T) {
	var appended atomic.Int64
	a, sent := allowance{appended: &appended}, 0
	for range 100 {
		for appended.Add(4 << 20); a.spend(maxAppend); {
			sent += maxAppend
		}
	}
	if grown := int(appended.Load()); sent < grown*3/2 {
		t.Errorf("%d bytes were sent while the log grew by %d", sent, grown)
	}
}

func TestWritesWaitForALaggardOnceTheMajorityThatCommittedIsGone(t *testing.T) {
	storage := raft.NewMemoryStorage()
	nettest.Must(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(10)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}, Learners: []uint64{6}},
	}}))
	node, err := raft.NewRawNode(&raft.Config{ID: 1, Storage: storage, Applied: 10, ElectionTick: 10, HeartbeatTick: 1, MaxInflightMsgs: 1, Logger: raftLogger(slog.New(slog.DiscardHandler))})
	nettest.Must(t, err)
	answer := func(kind raftpb.MessageType, from ...uint64) {
		for _, id := range from {
			for node.HasReady() {
				ready := node.Ready()
				nettest.Must(t, storage.Append(ready.Entries))
				node.Advance(ready)
			}
			nettest.Must(t, node.Step(&raftpb.Message{Type: kind.Enum(), From: new(id), To: new(uint64(1)), Term: new(node.BasicStatus().GetTerm()), Index: new(uint64(11))}))
		}
	}
	nettest.Must(t, node.Campaign())
	answer(raftpb.MsgVoteResp, 2, 3)
	answer(raftpb.MsgAppResp, 2, 4, 5, 6) // 3 lags.
	for silent, want := range map[[2]quorum.ID]bool{{}: false, {4}: false, {3, 4}: false, {4, 5}: true} {
		if lacksMajority(node, func(id quorum.ID) bool { return !slices.Contains(silent[:], id) }) != want {
			t.Errorf("with %v silent, it should be %t that writes wait", silent, want)
		}
	}
}

// growth adds to the log as much as is read of a snapshot.
type growth struct{ atomic.Int64 }

func (g *growth) Write(data []byte) (int, error) {
	g.Add(int64(len(data)))
	return len(data), nil
}

const snapshotSize = 8 << 20

func TestASnapshotKeepsUpWithTheLogWithoutThePacer(t *testing.T) {
	var log growth
	file := io.TeeReader(strings.NewReader(strings.Repeat("x", snapshotSize)), &log)
	sendsUnpaced(t, file, allowance{appended: &log.Int64, halted: func() bool { return false }})
}

func TestASnapshotForWhichAllWritesWaitIsNotPaced(t *testing.T) {
	sendsUnpaced(t, strings.NewReader(strings.Repeat("x", snapshotSize)), allowance{appended: new(atomic.Int64), halted: func() bool { return true }})
}

func sendsUnpaced(t *testing.T, file io.Reader, keepingUp allowance) {
	t.Helper()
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
	nettest.Must(t, sendFile(t.Context(), conn, file, keepingUp))
	if received.Load() != snapshotSize || echoes.Load() != 1 {
		t.Errorf("%d bytes arrived, and the sender waited for %d echoes", received.Load(), echoes.Load())
	}
}
