package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// Force is the operator's answer to a member that waits for others which will not come back. The member with
// this data directory, running or not, becomes the only one as soon as it finds no leader. Writes that it
// does not hold are lost. Every other member is removed, and so can come back only as a learner.
func Force(dataDir string) error {
	// The orders must outlast a loss of power: without them, the member could go on alone and store no fork.
	for _, o := range []order{ledgerOrder(storeDir(dataDir)), rootOrder(storeDir(dataDir))} {
		if err := o.give(); err != nil {
			return err
		}
	}
	return nil
}

// storeFork makes a forced member the only one in the list, and says where its history parts from the others'.
func (r *raftServer) storeFork(ctx context.Context, self cluster.Member) error {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	found, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(cluster.MembersKey)})
	if err != nil {
		return err
	}
	var before cluster.Members
	for _, kv := range found.Kvs {
		if before, err = codec.Decode[cluster.Members](kv.Value); err != nil {
			return err
		}
	}
	txn := &pb.TxnRequest{}
	for _, op := range []store.Op{store.Fork(r.startRev), nextMembers(before, []cluster.Member{self})} {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(op.Key), Value: op.Value}}})
	}
	_, err = r.Txn(ctx, txn)
	return err
}
