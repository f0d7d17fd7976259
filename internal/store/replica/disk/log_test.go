package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/quorum"
)

func seat(id quorum.ID, port uint16) quorum.Seat {
	return quorum.Seat{ID: id, Member: cluster.Member{Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.IPv6Loopback(), port)}}}
}

func state(text string) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	}
}

func founded(t *testing.T) *Log {
	l, err := Create(filepath.Join(t.TempDir(), "ledger"), seat(1, 1))
	nettest.Must(t, err)
	nettest.Must(t, l.Begin(Roll{Seats: []quorum.Seat{seat(1, 1), seat(2, 2)}}, "fork", state("")))
	return l
}

func reopen(t *testing.T, l *Log) Contents {
	nettest.Must(t, l.Close())
	l, err := Open(l.dir)
	nettest.Must(t, err)
	nettest.Must(t, l.Close())
	return l.Found
}

func TestALeadersSnapshotReplacesEntriesThatGoPastIt(t *testing.T) {
	l := founded(t)
	for index := range uint64(10) {
		nettest.Must(t, l.Save(nil, []*raftpb.Entry{{Term: new(uint64(2)), Index: new(index + 3)}}))
	}
	point := Point{Index: 6, Term: 3, Roll: l.Found.Start.Roll}
	_, err := l.Snapshots.Save(point, state("six"))
	nettest.Must(t, err)
	nettest.Must(t, l.Mark(point, &raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(6))}))
	if term, index := reopen(t, l).Last(); term != 3 || index != 6 {
		t.Errorf("the log ends at term %d, index %d", term, index)
	}
}

func TestEveryCutOrChangeOfASnapshotIsNoticed(t *testing.T) {
	l := founded(t)
	defer l.Close()
	const text = "the machine's state"
	_, err := l.Snapshots.Save(Point{Index: 5}, state(text))
	nettest.Must(t, err)
	whole, err := os.ReadFile(l.Snapshots.path(5))
	nettest.Must(t, err)
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1
		for _, file := range [][]byte{whole[:i], changed} {
			var restored []byte
			if point, err := Load(bytes.NewReader(file), func(r io.Reader) error {
				restored, _ = io.ReadAll(io.LimitReader(r, int64(len(text)))) // As a machine that knows where its state ends.
				return nil
			}); err == nil && (len(file) < len(whole) || string(restored) != text || point.Index != 5) {
				t.Errorf("damage at byte %d gave %q", i, restored)
			}
		}
	}
}

func TestALogOpensOnceAChildHasLetGoOfItsLock(t *testing.T) {
	l := founded(t)
	nettest.Must(t, l.Close())
	held, err := fileutil.LockFile(filepath.Join(walDir(l.dir), "0000000000000000-0000000000000000.wal"), os.O_WRONLY, 0)
	nettest.Must(t, err)
	time.AfterFunc(50*time.Millisecond, func() { _ = held.Close() })
	l, err = Open(l.dir)
	nettest.Must(t, err)
	nettest.Must(t, l.Close())
}

func TestTheRollSkipsChangesThatCameTooLate(t *testing.T) {
	const learn, promote, remove = raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode
	roll := Roll{Seats: []quorum.Seat{seat(1, 1)}}
	for _, step := range []struct {
		what string
		kind raftpb.ConfChangeType
		seat quorum.Seat
		made bool
	}{
		{"a learner", learn, seat(2, 2), true},
		{"a second seat at one endpoint", learn, seat(3, 2), false},
		{"removing the last voter", remove, seat(1, 1), false},
		{"removing the learner", remove, seat(2, 2), true},
		{"promoting one that was removed", promote, seat(2, 2), false},
		{"a late copy of its addition", learn, seat(2, 2), false},
		{"its next disk", learn, seat(3, 2), true},
		{"promoting that", promote, seat(3, 2), true},
		{"removing the first voter", remove, seat(1, 1), true},
	} {
		data, err := proto.Marshal(Change(step.kind, step.seat))
		nettest.Must(t, err)
		var change *raftpb.ConfChange
		if roll, change = roll.After(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}); (change != nil) != step.made {
			t.Errorf("%s: made is %v", step.what, !step.made)
		}
	}
	if !slices.Equal(roll.Seats, []quorum.Seat{seat(3, 2)}) || !slices.Equal(roll.Removed, []quorum.ID{2, 1}) {
		t.Errorf("the roll is %+v", roll)
	}
}

// A crash can end the log after any record of a founding.
func TestAHalfWrittenFoundingIsNotTakenForDamage(t *testing.T) {
	l := founded(t)
	nettest.Must(t, l.Close())
	segments, err := filepath.Glob(filepath.Join(walDir(l.dir), "*.wal"))
	nettest.Must(t, err)
	whole, err := os.ReadFile(segments[0])
	nettest.Must(t, err)
	whole = whole[:len(bytes.TrimRight(whole, "\x00"))+8]
	refused := 0
	// Create writes what precedes the founding's own entry all at once. A record's length precedes it, in 8 bytes.
	for end, begins := 0, bytes.Index(whole, []byte("fork")); end+8 <= len(whole); {
		length := binary.LittleEndian.Uint64(whole[end:])
		if length == 0 {
			break
		}
		if end += 8 + (int(uint32(length))+7)&^7; end < begins {
			continue
		}
		nettest.Must(t, os.WriteFile(segments[0], slices.Concat(whole[:min(end, len(whole))], make([]byte, 4096)), 0o600))
		if opened, err := Open(l.dir); err == nil {
			nettest.Must(t, opened.Close())
		} else if refused++; !Unbegun(l.dir) {
			t.Errorf("a log that ends at byte %d is taken for damaged: %v", end, err)
		}
	}
	if refused == 0 {
		t.Error("no cut was between the entry and the mark")
	}
	l = founded(t)
	nettest.Must(t, errors.Join(l.Vote(FoundingTerm+1), l.Close()))
	if Unbegun(l.dir) {
		t.Error("a log that has voted is taken for empty")
	}
}
