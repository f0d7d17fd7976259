package member

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// forceOrder is the path of the file that tells one log to go on alone.
type forceOrder string

func rootOrder(dir string) forceOrder { return forceOrder(filepath.Join(dir, "force")) }

func ledgerOrder(dir string) forceOrder { return forceOrder(filepath.Join(dir, "force-ledger")) }

// Force is the operator's answer to a member that waits for others which will not come back. The member with
// this data directory, running or not, becomes the only one as soon as it finds no leader. Writes that it
// does not hold are lost. Every other member is removed, and so can come back only as a learner.
func Force(dataDir string) error {
	for _, order := range []forceOrder{ledgerOrder(storeDir(dataDir)), rootOrder(storeDir(dataDir))} {
		if err := writeSynced(string(order), nil); err != nil {
			return err
		}
	}
	// The order must outlast a loss of power: without it, the member could go on alone and store no fork.
	dir, err := os.Open(storeDir(dataDir))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (o forceOrder) given() bool {
	_, err := os.Stat(string(o))
	return err == nil
}

func (o forceOrder) clear() { _ = os.Remove(string(o)) } // Usually there is none.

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
