package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/ident"
	"stayline/internal/store"
)

// SendCopy sends one copy of a session's numbered batch, as a retry or the network might at any time.
func (c *Client) SendCopy(ctx context.Context, writer ident.Incarnation, number uint64, txns ...store.Txn) []store.Result {
	return c.write(ctx, guard{counter: store.WriterKey(writer), receipt: receiptPrefix + "test", number: number}, txns)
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
