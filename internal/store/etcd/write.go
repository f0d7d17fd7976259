package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"stayline/internal/store"
)

// A batch leaves a receipt: its number under the guard's receipt key and, below that key, a mark for each
// transaction whose conditions failed. A copy that finds the batch applied reads the outcome from them.
// Receipts are fleeting, and a counted batch overwrites that of the one before.
const receiptPrefix = "receipt/"

func newReceiptKey() string { return receiptPrefix + rand.Text() }

// guard lets a batch apply once, however many copies are sent and however late they come.
type guard struct {
	// writer is a session's WriterKey, which must exist. A lone write has none.
	writer string
	// A counted batch applies if the writer's key holds the number of the batch before, and any other if its receipt
	// does not exist.
	counted bool
	receipt string
	number  uint64
}

func count(number uint64) []byte {
	if number == 0 {
		return nil
	}
	return strconv.AppendUint(nil, number, 10)
}

func (g guard) mark(i int) string { return g.receipt + "/" + strconv.Itoa(i) }

func (g guard) request(txns []store.Txn, lease int64) *pb.TxnRequest {
	request := &pb.TxnRequest{Failure: []*pb.RequestOp{get(store.Query{Key: g.receipt, Prefix: true}, 0)}}
	for i, txn := range txns {
		inner := &pb.TxnRequest{Compare: compares(txn.If), Success: make([]*pb.RequestOp, len(txn.Then))}
		for j, op := range txn.Then {
			inner.Success[j] = change(op, lease)
		}
		if len(txn.If) > 0 {
			inner.Failure = []*pb.RequestOp{change(store.Op{Key: g.mark(i), Fleeting: true}, lease)}
		}
		request.Success = appendReads(append(request.Success, nested(inner)), txn.Reads, 0)
	}
	request.Success = append(request.Success, change(store.Op{Key: g.receipt, Value: count(g.number), Fleeting: true}, lease))
	if !g.counted {
		if request.Compare = compares([]store.Cond{{Key: g.receipt}}); g.writer != "" {
			exists := &pb.Compare{Key: []byte(g.writer), Result: pb.Compare_GREATER, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}
			request.Compare = append(request.Compare, exists)
		}
		return request
	}
	// A comparison of values fails when the key is missing, which is the fence.
	request.Compare = []*pb.Compare{{Key: []byte(g.writer), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: count(g.number - 1)}}}
	request.Success = append(request.Success, change(store.Op{Key: g.writer, Value: count(g.number)}, 0))
	return request
}

func nested(txn *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

func compares(conds []store.Cond) []*pb.Compare {
	all := make([]*pb.Compare, len(conds))
	for i, cond := range conds {
		all[i] = &pb.Compare{Key: []byte(cond.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(cond.Rev)}}
	}
	return all
}

func change(op store.Op, lease int64) *pb.RequestOp {
	if op.Delete {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(op.Key)}}}
	}
	put := &pb.PutRequest{Key: []byte(op.Key), Value: op.Value}
	if op.Fleeting {
		put.Lease = lease
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

// write applies a batch. No transaction in it may touch a key that another writes.
func (c *Client) write(ctx context.Context, g guard, txns []store.Txn) []store.Result {
	defer func(start time.Time) { writeSeconds.Observe(time.Since(start).Seconds()) }(time.Now())
	for began := time.Now(); ; {
		lease, err := c.fleetingLease(ctx, txns)
		if err != nil {
			return failed(txns, err)
		}
		answer, err := c.send(ctx, c.writing(txns), g.request(txns, lease))
		switch {
		case errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseNotFound):
			// A receipt may have gone with the lease. A session that cannot know a write's outcome is over.
			if c.fleeting.current.Store(nil); g.writer != "" && !g.counted && time.Since(began) > store.FleetingLife {
				return failed(txns, store.ErrFenced)
			}
		case err != nil:
			return failed(txns, err)
		case answer.Succeeded:
			return outcomes(txns, answer)
		default:
			return c.readReceipt(ctx, g, txns, page(store.Query{}, answer.Responses[0].GetResponseRange()).Entries)
		}
	}
}

// outcomes reads the answer to a request that applied.
func outcomes(txns []store.Txn, answer *pb.TxnResponse) []store.Result {
	results, rest := make([]store.Result, len(txns)), answer.Responses
	for i, txn := range txns {
		results[i] = store.Result{
			OK: rest[0].GetResponseTxn().GetSucceeded(), Rev: store.Revision(answer.Header.Revision), Pages: pages(txn.Reads, rest[1:]),
		}
		rest = rest[1+len(txn.Reads):]
	}
	return results
}

// readReceipt gives the outcome of a batch whose guard failed: another copy applied, or the writer is fenced.
func (c *Client) readReceipt(ctx context.Context, g guard, txns []store.Txn, receipt []store.Entry) []store.Result {
	if len(receipt) == 0 || receipt[0].Key != g.receipt || string(receipt[0].Value) != string(count(g.number)) {
		return failed(txns, store.ErrFenced)
	}
	recoveries.Inc()
	rev := receipt[0].Rev
	refused := map[string]bool{}
	for _, mark := range receipt[1:] {
		refused[mark.Key] = mark.Rev == rev
	}
	all := make([]store.Result, len(txns))
	if slices.ContainsFunc(txns, func(txn store.Txn) bool { return len(txn.Reads) > 0 }) {
		all = c.read(ctx, txns, rev)
		if errors.Is(rpctypes.Error(all[0].Err), rpctypes.ErrCompacted) {
			all = c.read(ctx, txns, 0)
		}
	}
	for i := range all {
		all[i].OK, all[i].Rev = !refused[g.mark(i)], rev
	}
	return all
}
