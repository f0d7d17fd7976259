package member_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

func TestADamagedDatabaseIsNeverServed(t *testing.T) {
	t.Parallel()
	const value = "a value that no other page holds"
	for name, damage := range map[string]func([]byte) []byte{
		"zeroed pages": func(file []byte) []byte { return append(file[:8192], make([]byte, len(file)-8192)...) },
		"cut short":    func(file []byte) []byte { return file[:16384] },
		"flipped bit":  func(file []byte) []byte { return bytes.ReplaceAll(file, []byte(value), []byte("A"+value[1:])) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3)
			s.Stop(3)
			storetest.Do(t, s.client, storetest.Put("key", value))
			s.Up(3)
			storetest.Eventually(t, "the node has the value", func() bool { return s.valueAt(3, "key") == value })
			s.Stop(3)
			before := s.raftDir(3)
			path := filepath.Join(before, "member", "snap", "db")
			file, err := os.ReadFile(path)
			nettest.Must(t, err)
			nettest.Must(t, os.WriteFile(path, damage(file), 0o600))
			s.Launch(3)
			storetest.Eventually(t, "the node answers", func() bool {
				got := s.valueAt(3, "key")
				if got != "" && got != value {
					t.Fatalf("it answers %q", got)
				}
				return got != ""
			})
			if s.AwaitVoting(3); s.raftDir(3) == before {
				t.Fatal("it votes with the damaged disk")
			}
		})
	}
}

func TestAMajorityReturnsAfterFailedWrites(t *testing.T) {
	s := newSite(t, 2)
	s.failWrite()
	s.AwaitVoting(1, 2)
	s.write()
	s.expectAll()
}

// failWrite puts node 1's log out of reach for a while, which makes the start of its next segment fail and loses nothing.
func (s *site) failWrite() {
	t := s.t
	wal := filepath.Join(s.raftDir(1), "member", "wal")
	nettest.Must(t, os.Rename(wal, wal+".away"))
	go func() {
		for range 40 {
			if _, err := s.client.Do(t.Context(), storetest.Put("large", string(make([]byte, 1<<20)))); err != nil {
				return
			}
		}
	}()
	storetest.Eventually(t, "a write fails", func() bool { return strings.Contains(s.Nodes[1].Waiting(), "cannot be used") })
	nettest.Must(t, os.Rename(wal+".away", wal))
}

func TestAFullDiskHoldsUpNoStart(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := smallDisk(t)
	s.write()
	s.Stop(3, 2, 1)
	free := s.fill(32 << 20)
	s.Launch(1)
	s.Up(2, 3)
	s.expectAll()
	s.Stop(1, 2, 3)
	free()
	s.fill(100 << 20)
	s.Launch(1)
	s.Up(2, 3)
	s.expectAll()
}

// valueAt reads a key from one node, and returns "" if that gives no answer.
func (s *site) valueAt(i int, key string) (value string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	_ = s.client.At(s.Member(i), func(conn grpc.ClientConnInterface) error {
		found, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte(key)})
		for _, kv := range found.GetKvs() {
			value = string(kv.Value)
		}
		return err
	})
	return value
}
