package member_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

// etcd compacts the entries that it has replayed before it tells Raft so, and a campaign looks for them.
func TestCampaignsDuringAReplayDoNotBreakTheMember(t *testing.T) {
	s := newSite(t, 3)
	for range 15 {
		s.write()
	}
	before := s.raftDir(1)
	for range 10 {
		s.Stop(1)
		s.Launch(1)
		for start := time.Now(); !s.Nodes[1].Campaign(t.Context()) && time.Since(start) < storetest.Patience; {
			runtime.Gosched()
		}
		for start := time.Now(); time.Since(start) < 100*time.Millisecond; {
			s.Nodes[1].Campaign(t.Context())
		}
		s.AwaitVoting(1)
		if s.raftDir(1) != before {
			t.Fatal("a sound disk was given up")
		}
	}
}

// dial connects to one member, past the client's retries.
func (s *site) dial(i int) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+s.Member(i).Endpoint.For(ident.StoreClient).String(),
		grpc.WithTransportCredentials(credentials.NewTLS(s.client.TLS())),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Minute}))
	nettest.Must(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// outrun writes a key so often that a member which misses it needs a snapshot.
func (s *site) outrun(key string) {
	var working sync.WaitGroup
	for range 50 {
		working.Go(func() {
			for range member.CatchUpEntries / 45 {
				if _, err := s.client.Do(s.t.Context(), storetest.Put(key, "")); err != nil {
					s.t.Error(err)
				}
			}
		})
	}
	working.Wait()
}

// etcd's own answer to a poll needs the database and a seat, and either can be gone just then.
func TestPollsOutliveASnapshotRestartsAndRemoval(t *testing.T) {
	s := newSite(t, 3)
	conn := s.dial(1)
	s.Stop(1)
	s.outrun("filler")
	var working sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer working.Wait()
	defer cancel()
	for range 2 {
		working.Go(func() {
			for ctx.Err() == nil {
				if answer, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true)); err == nil && answer.DbSize != 0 {
					t.Error("a poll read the database")
					return
				}
			}
		})
	}
	s.Up(1)
	storetest.Eventually(t, "the node answers a read", func() bool {
		_, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("filler")}, grpc.WaitForReady(true))
		if !errors.Is(err, rpctypes.ErrGRPCLeaderChanged) { // By that a member tells its client to ask again.
			nettest.Must(t, err)
		}
		return err == nil
	})
	for range 2 {
		s.Stop(1)
		s.Up(1)
	}
	nettest.Must(t, s.operator().Retire(ctx, s.Member(1).Name))
	s.expectWaiting("retired", 1)
}

func TestAKeptDiskResumesBesideASilentMember(t *testing.T) {
	s := newSite(t, 5)
	before := s.raftDir(1)
	s.Stop(1, 5)
	s.write()
	s.Up(1)
	if s.raftDir(1) != before {
		t.Fatal("a sound disk was given up")
	}
	s.Stop(2)
	s.write()
	s.expectAll()
}

var pastCalls = flag.Int("calls", 0, "how many calls BenchmarkReturn's store has in its history, at 7 KB each")

// BenchmarkReturn times from the start of killed members until a client sees one vote and has made a write.
// The silent members are frozen. With "none", the others have no majority meanwhile.
func BenchmarkReturn(b *testing.B) {
	for _, c := range []struct {
		name                    string
		members, silent, killed int
	}{{"majority", 3, 0, 1}, {"majority", 5, 1, 1}, {"wiped", 3, 0, 1}, {"wiped", 5, 1, 1}, {"none", 3, 0, 2}, {"none", 5, 1, 2}} {
		b.Run(fmt.Sprint(c.name, "/members=", c.members), func(b *testing.B) {
			p := storetest.NewSite(b, c.members).Processes(b)
			client := p.Client(b)
			var calls sync.WaitGroup
			session := newSession(b, client, 1)
			for w := range *pastCalls / 100 {
				calls.Go(func() {
					for id := range 100 {
						wholeCall(b, session, 1, 100*w+id)
					}
				})
			}
			calls.Wait()
			var times []time.Duration
			for b.Loop() {
				time.Sleep(time.Second)
				awaitHealthy(b, client)
				leader := p.Leader(b, client)
				followers := slices.DeleteFunc([]int{1, 2, 3, 4, 5}[:c.members], func(i int) bool { return i == leader })
				silent, killed := followers[:c.silent], followers[c.silent:][:c.killed]
				for _, i := range silent {
					p.Signal(i, syscall.SIGSTOP)
				}
				for _, i := range killed {
					p.Kill(i)
					if c.name == "wiped" {
						p.Wipe(b, i)
					}
				}
				time.Sleep(700 * time.Millisecond) // Until the client has missed them.
				start := time.Now()
				for _, i := range killed {
					p.Launch(i)
				}
				storetest.Eventually(b, "it votes", func() bool {
					return slices.ContainsFunc(client.Status(), func(s etcd.MemberStatus) bool {
						return s.Alive && slices.Contains(killed, int(s.Endpoint.Addr().As4()[3]))
					})
				})
				storetest.Do(b, client, storetest.Put("key", ""))
				times = append(times, time.Since(start))
				for _, i := range silent {
					p.Signal(i, syscall.SIGCONT)
				}
			}
			report(b, "return", times)
		})
	}
}
