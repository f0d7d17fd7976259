package member

import (
	"context"
	"errors"
	"fmt"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// join gives up the member's old seat and takes a new one as a learner. The leader promotes it once it has
// caught up. The old disk is deleted last, when a majority has committed that it no longer counts.
func (b *boot) join(ctx context.Context, seats []seat, reason string) (plan, error) {
	var added *pb.MemberAddResponse
	err := b.config.Store.Raft(ctx, func(ctx context.Context, raft pb.ClusterClient) (err error) {
		for _, s := range seats {
			switch {
			case s.Member.Endpoint == b.self.Endpoint:
				if _, err := raft.MemberRemove(ctx, &pb.MemberRemoveRequest{ID: uint64(s.ID)}); err != nil {
					return err
				}
			case s.Member.Name == b.self.Name:
				return fmt.Errorf("the member at %s has the same name: remove it first", s.Member.Endpoint)
			}
		}
		added, err = raft.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{peerURL(b.self.Endpoint)}, IsLearner: true})
		return err
	})
	if err != nil {
		return plan{}, fmt.Errorf("joining the store: %w", err)
	}
	rejoins.Inc()
	b.log.Warn("store member joins as a learner", "because", reason)
	path, err := freshDir(b.dir)
	if err != nil {
		return plan{}, err
	}
	failure := newFailure()
	return plan{path: path, fresh: true}, failure.guard(func() error { return seed(failure.logger(b.log), path, added) })
}

// seed writes a learner's first disk: its ID and the list of seats, which the leader's snapshot then replaces.
// Given no disk, etcd would ask every member for these and for its version, and wait 10 s for a silent one.
func seed(log *zap.Logger, path string, added *pb.MemberAddResponse) error {
	if err := os.MkdirAll(datadir.ToSnapDir(path), 0o700); err != nil {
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
