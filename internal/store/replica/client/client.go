// Package client is a node's way to the ledger. It keeps spare connections to every member, on which each says who
// leads. So it turns to a new leader the moment that there is one, and leaves a connection on which TCP is waiting.
package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"stayline/internal/store/etcd"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/wire"
)

// ErrClosed ends the requests of a client that was closed.
var ErrClosed = errors.New("the ledger's client is closed")

// Client implements replica.Log.
type Client struct {
	root   *etcd.Client
	pool   *pool
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// Each lane has a connection of its own, so that none waits behind another's batches or answers.
	urgent, writes, reads *lane
	nearby                chan nearbyRead
}

var _ replica.Log = (*Client)(nil)

// Dial returns at once, and connects to the root's members in the background until ctx ends or Close is called.
func Dial(ctx context.Context, root *etcd.Client) *Client {
	c := &Client{root: root, nearby: make(chan nearbyRead, maxNearby)}
	ctx, c.cancel = context.WithCancel(ctx)
	c.pool = newPool(root, &c.tasks)
	c.tasks.Go(func() { c.pool.follow(ctx) })
	c.urgent, c.writes, c.reads = newLane(c.pool, wire.Hurried), newLane(c.pool, wire.Paced), newLane(c.pool, wire.Paced)
	for _, l := range []*lane{c.urgent, c.writes, c.reads} {
		c.tasks.Go(func() { l.run(ctx) })
	}
	for range nearbyReaders {
		c.tasks.Go(func() { c.readNearby(ctx) })
	}
	return c
}

// Close fails the requests that wait, and ends the connections.
func (c *Client) Close() {
	c.cancel()
	c.tasks.Wait()
}

// Behind returns for how long the leader has lacked room for ordinary batches, or their wait if that is less.
func (c *Client) Behind() time.Duration { return max(c.writes.behind(), c.reads.behind()) }

// Propose implements replica.Log.
func (c *Client) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	switch {
	case len(batch) > replica.MaxBytes:
		go done(nil, replica.ErrTooLarge)
	case urgent:
		c.urgent.submit(ctx, wire.Frame{Kind: wire.ProposeUrgent, Body: wire.Pack(batch)}, done)
	default:
		c.writes.submit(ctx, wire.Frame{Kind: wire.Propose, Body: wire.Pack(batch)}, done)
	}
}

// Read implements replica.Log.
func (c *Client) Read(ctx context.Context, query []byte, urgent bool, done func([]byte, error)) {
	switch frame := (wire.Frame{Kind: wire.Read, Body: slices.Clone(query)}); {
	case len(query) > replica.MaxBytes:
		go done(nil, replica.ErrTooLarge)
	case urgent:
		c.urgent.submit(ctx, frame, done)
	default:
		c.reads.submit(ctx, frame, done)
	}
}
