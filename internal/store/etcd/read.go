package etcd

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"stayline/internal/store"
)

var errBehind = errors.New("the member has yet to reach the revision")

// read answers transactions that write nothing, as of a revision or, for 0, linearizably. It checks their
// conditions itself, because etcd sends any nested transaction through the Raft log.
func (c *Client) read(ctx context.Context, txns []store.Txn, at store.Revision) []store.Result {
	request := &pb.TxnRequest{}
	for _, txn := range txns {
		for _, cond := range txn.If {
			request.Success = append(request.Success, get(store.Query{Key: cond.Key}, at))
		}
		request.Success = appendReads(request.Success, txn.Reads, at)
	}
	if len(request.Success) == 0 {
		// Without a range, etcd would give its own revision, however stale.
		request.Success = append(request.Success, get(store.Query{Key: receiptPrefix}, 0))
	}
	answer, err := c.sendRead(ctx, txns, request)
	if err != nil {
		return failed(txns, err)
	}
	results, rest := make([]store.Result, len(txns)), answer.Responses
	for i, txn := range txns {
		results[i] = store.Result{OK: true, Rev: store.Revision(answer.Header.Revision), Pages: pages(txn.Reads, rest[len(txn.If):])}
		for j, cond := range txn.If {
			var rev store.Revision
			if found := rest[j].GetResponseRange().Kvs; len(found) > 0 {
				rev = store.Revision(found[0].ModRevision)
			}
			results[i].OK = results[i].OK && rev == cond.Rev
		}
		rest = rest[len(txn.If)+len(txn.Reads):]
	}
	return results
}

// sendRead spares the member its question to the leader, if every transaction names a revision that will do.
func (c *Client) sendRead(ctx context.Context, txns []store.Txn, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if slices.ContainsFunc(txns, func(txn store.Txn) bool { return txn.AtLeast == 0 }) {
		return c.send(ctx, c.reading(txns, c.orderFor(txns)), request)
	}
	for _, op := range request.Success {
		op.GetRequestRange().Serializable = true
	}
	return hedge(ctx, c, c.reading(txns, c.nearestFirst), func(ctx context.Context, conn *grpc.ClientConn) (*pb.TxnResponse, error) {
		answer, err := pb.NewKVClient(conn).Txn(ctx, request)
		if err == nil && slices.ContainsFunc(txns, func(txn store.Txn) bool { return int64(txn.AtLeast) > answer.Header.Revision }) {
			err = errBehind
		}
		return answer, err
	})
}

func (c *Client) send(ctx context.Context, r route, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return hedge(ctx, c, r, func(ctx context.Context, conn *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(conn).Txn(ctx, request)
	})
}

func pages(queries []store.Query, answers []*pb.ResponseOp) []store.Page {
	var all []store.Page
	for i, query := range queries {
		all = append(all, page(query, answers[i].GetResponseRange()))
	}
	return all
}

func failed(txns []store.Txn, err error) []store.Result {
	all := make([]store.Result, len(txns))
	for i := range all {
		all[i].Err = err
	}
	return all
}

func page(query store.Query, answer *pb.RangeResponse) store.Page {
	if query.CountOnly {
		return store.Page{Count: int(answer.Count)}
	}
	found := store.Page{More: answer.More}
	for _, kv := range answer.Kvs {
		found.Entries = append(found.Entries, entry(kv))
	}
	return found
}

func entry(kv *mvccpb.KeyValue) store.Entry {
	return store.Entry{Key: string(kv.Key), Value: kv.Value, Rev: store.Revision(kv.ModRevision)}
}

func appendReads(ops []*pb.RequestOp, queries []store.Query, at store.Revision) []*pb.RequestOp {
	for _, query := range queries {
		ops = append(ops, get(query, at))
	}
	return ops
}

func get(query store.Query, at store.Revision) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(query.Key), CountOnly: query.CountOnly, Revision: int64(at)}
	if query.Prefix {
		request.Key = []byte(max(query.Key, query.After+"\x00"))
		request.RangeEnd = []byte(clientv3.GetPrefixRangeEnd(query.Key))
		request.Limit = int64(query.Limit)
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}
