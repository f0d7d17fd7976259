package etcd

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// SendCopy sends one copy of a session's numbered batch, as a retry or the network might at any time.
func (c *Client) SendCopy(ctx context.Context, writer ident.Incarnation, number uint64, txns ...store.Txn) []store.Result {
	return c.write(ctx, guard{writer: store.WriterKey(writer), counted: true, receipt: receiptPrefix + "test", number: number}, txns)
}

// CopiesOfASlowWrite returns how many copies are sent of a write that takes so long at every member.
func (c *Client) CopiesOfASlowWrite(ctx context.Context, patience, takes time.Duration) (int64, error) {
	var copies atomic.Int64
	r := c.writing(nil)
	r.patience = patience
	_, err := hedge(ctx, c, r, func(ctx context.Context, _ *grpc.ClientConn) (*pb.TxnResponse, error) {
		copies.Add(1)
		clock.Pause(ctx, takes)
		return &pb.TxnResponse{}, ctx.Err()
	})
	return copies.Load(), err
}

// Compact drops the history before a revision.
func (c *Client) Compact(ctx context.Context, rev store.Revision) error {
	links, _ := c.ranked()
	_, err := pb.NewKVClient(links[0].conn).Compact(ctx, &pb.CompactionRequest{Revision: int64(rev)})
	return err
}

// Disconnect cuts the client off from every member, until the function that it returns is called.
func (c *Client) Disconnect() (reconnect func()) {
	members := c.Members()
	nowhere := c.Self() // It is not a member, so nothing listens there.
	c.Introduce(nowhere)
	c.keepOnly(append(members[:0:0], nowhere))
	return func() { c.Introduce(members...) }
}

// WriteThatHangsOnce has endless patience. Its first copy calls sent, and is never answered.
func (c *Client) WriteThatHangsOnce(ctx context.Context, sent func()) error {
	var copies atomic.Int64
	r := c.writing(nil)
	r.patience = time.Hour
	_, err := hedge(ctx, c, r, func(ctx context.Context, _ *grpc.ClientConn) (*pb.TxnResponse, error) {
		if copies.Add(1) == 1 {
			sent()
			<-ctx.Done()
		}
		return &pb.TxnResponse{}, ctx.Err()
	})
	return err
}

// UrgentWriteThatNeedsCopies has endless patience, and is answered once so many copies have been sent.
func (c *Client) UrgentWriteThatNeedsCopies(ctx context.Context, needed int64) error {
	var copies atomic.Int64
	r := c.writing([]store.Txn{{Urgent: true}})
	r.patience = time.Hour
	_, err := hedge(ctx, c, r, func(ctx context.Context, _ *grpc.ClientConn) (*pb.TxnResponse, error) {
		if copies.Add(1) < needed {
			<-ctx.Done()
		}
		return &pb.TxnResponse{}, ctx.Err()
	})
	return err
}
