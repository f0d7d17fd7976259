package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/durable"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

// rootLog is the root, as a raftLog.
type rootLog struct {
	*supervisor
	archive Archive
	intact  func(store.Entry) bool
	history time.Duration
}

func (l *rootLog) found(_ context.Context, b *boot, answers []report) (plan, error) {
	founders, barred := l.founders, l.noted.barsFounding(l.founders)
	switch {
	case b.found.Problem != nil:
		return plan{}, fmt.Errorf("%w; waiting for a majority to rejoin", b.found.Problem)
	case b.found.founder && !mayFound(l.peers.reports()):
		return plan{}, errReadAgain
	case !slices.Contains(founders, b.self) || !mayFound(l.peers.reports()):
		return plan{}, errors.New("the disk is empty: waiting for a majority to join")
	case barred != nil:
		return plan{}, barred
	case len(founders) == 1 && time.Since(b.began) < soleFounderWait:
		return plan{}, errors.New("listening for an existing cluster")
	}
	for _, founder := range founders {
		if !slices.ContainsFunc(answers, func(r report) bool { return r.Member == founder }) {
			return plan{}, fmt.Errorf("the disk is empty: waiting for the founder %s at %s", founder.Name, founder.Endpoint)
		}
	}
	// The first founder draws a token and the others copy it, so that no disk of an earlier cluster
	// at the same addresses can pass for one of this.
	var token string
	for _, answer := range answers {
		token = max(token, answer.Founding)
	}
	if first := slices.MinFunc(founders, byName); token == "" && first != b.self {
		return plan{}, fmt.Errorf("the disk is empty: waiting for %s to found the cluster", first.Name)
	}
	path, err := l.freshDir(history{})
	if err == nil {
		err = durable.MkdirAll(datadir.ToSnapDir(path), 0o700)
	}
	return plan{path: path, fresh: true, founders: founders, founding: cmp.Or(token, rand.Text())}, err
}

// prove and join speak to the leader alone, since another member may be answering for another history.
func (l *rootLog) prove(ctx context.Context, leader cluster.Member) (seats []seat, term uint64, err error) {
	retired := false
	if l.client.At(leader, func(conn grpc.ClientConnInterface) error {
		proof, err := pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte(retiredKey(l.self.Name)), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(proofKey(l.self.Name))}}}},
		}, grpc.WaitForReady(true))
		if err != nil {
			return err
		}
		list, err := pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
		retired, seats, term = !proof.Succeeded, seatsIn(list), list.GetHeader().GetRaftTerm()
		return err
	}) != nil {
		return nil, 0, errNoMajority
	}
	if retired {
		return seats, term, fmt.Errorf("%w (`stayline members add %s` lets it back in)", errRetired, l.self.Name)
	}
	return seats, term, nil
}

func isProof(txn *pb.TxnRequest) bool {
	return len(txn.Success) == 1 && strings.HasPrefix(string(txn.Success[0].GetRequestPut().GetKey()), proofKey(""))
}

func seatsIn(list *pb.MemberListResponse) (seats []seat) {
	for _, m := range list.GetMembers() {
		seats = append(seats, newSeat(m.ID, m.Name, m.PeerURLs, m.IsLearner))
	}
	return seats
}

// askSize is answered with the bytes that a learner is sent.
const askSize probe.Method[struct{}, uint64] = "/member/size"

func (l *rootLog) answerSize(context.Context, struct{}) (uint64, error) {
	if r, runs := l.running().(*raftServer); runs {
		return uint64(r.Backend().Size()), nil
	}
	return 0, errStopped
}

func (l *rootLog) mayJoin(_ context.Context, seats []seat) error {
	for _, s := range seats {
		if s.Member.Name == l.self.Name && s.Member.Endpoint != l.self.Endpoint {
			return fmt.Errorf("joining the store: the member at %s has the same name: remove it first", s.Member.Endpoint)
		}
	}
	return nil
}

func (l *rootLog) join(ctx context.Context, leader report, seats []seat) (plan, error) {
	size, err := askSize.Call(ctx, l.client.Probe(), leader.Member.Endpoint, struct{}{})
	if err != nil {
		return plan{}, fmt.Errorf("joining the store: %w", err)
	}
	needed := resumeFree + size>>24<<24 // In steps, so that the reason stays the same.
	if l.disk.Load().empty() {
		if err := cmp.Or(l.giveUp(), l.makeRoom(needed)); err != nil {
			return plan{}, err
		}
	}
	var added *pb.MemberAddResponse
	err = l.client.At(leader.Member, func(conn grpc.ClientConnInterface) (err error) {
		raft := pb.NewClusterClient(conn)
		for _, s := range seats {
			if s.Member.Endpoint == l.self.Endpoint {
				if _, err := raft.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: uint64(s.ID)}); err != nil {
					return err
				}
			}
		}
		added, err = raft.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{peerURL(l.self.Endpoint)}, IsLearner: true})
		return err
	})
	if err != nil {
		return plan{}, fmt.Errorf("joining the store: %w", err)
	}
	path, err := l.freshDir(leader.history())
	if err == nil {
		err = l.makeRoom(needed)
	}
	if err != nil {
		return plan{}, err
	}
	failure := newFailure()
	return plan{path: path, fresh: true, history: leader.history()}, failure.guard(func() error { return seed(failure.logger(l.log), path, added) })
}

// seed writes a learner's first disk: its ID and the list of seats, which the leader's snapshot then replaces.
// Given no disk, etcd would ask every member for these and for its version, and wait 10 s for a silent one.
func seed(log *zap.Logger, path string, added *pb.MemberAddResponse) error {
	if err := durable.MkdirAll(datadir.ToSnapDir(path), 0o700); err != nil {
		return err
	}
	database := backend.NewDefaultBackend(log, datadir.ToBackendFileName(path))
	seats := schema.NewMembershipBackend(log, database)
	seats.MustCreateBackendBuckets()
	for _, m := range added.Members {
		seats.MustSaveMemberToBackend(&membership.Member{
			ID:             types.ID(m.ID),
			RaftAttributes: membership.RaftAttributes{PeerURLs: m.PeerURLs, IsLearner: m.IsLearner},
			Attributes:     membership.Attributes{Name: m.Name},
		})
	}
	header, err := proto.Marshal(&pb.Metadata{NodeID: &added.Member.ID, ClusterID: &added.Header.ClusterId})
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	file, err := wal.Create(log, datadir.ToWALDir(path), header)
	if err != nil {
		return err
	}
	return file.Close()
}
