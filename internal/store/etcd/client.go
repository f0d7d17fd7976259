// Package etcd is the store's client. It keeps a connection to every member, so that no request and no
// mirror waits on one that is dead or frozen.
package etcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

// Config describes the node that uses the store.
type Config struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint // Connections leave from its address, which never floats.
	Secret   keys.Secret
	// Members are where the client first looks. It then follows cluster.MembersKey.
	Members []cluster.Member
	// DataDir, if set, is where the list of members is remembered across restarts.
	DataDir string
	// Writable, if set, holds back the writes of Do until it is closed.
	Writable <-chan struct{}
	Log      *slog.Logger
}

// Client implements store.Client.
type Client struct {
	config Config
	tls    *tls.Config
	dialer *net.Dialer
	probe  *probe.Client
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	readTime, writeTime latency
	fleeting            fleeting
	servers             atomic.Int32
	level               atomic.Uint32

	mu      sync.Mutex
	links   []*link
	changed chan struct{} // Closed and replaced when links change or one is avoided.
}

var _ store.Client = (*Client)(nil)

// Dial returns at once, and connects in the background until ctx ends or Close is called.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if len(config.Members) == 0 {
		return nil, errors.New("no member of the store is named")
	}
	tlsConfig, err := config.Secret.TLS(string(config.Name), config.Endpoint.Addr())
	if err != nil {
		return nil, err
	}
	source := net.TCPAddrFromAddrPort(netip.AddrPortFrom(config.Endpoint.Addr(), 0))
	c := &Client{
		config:  config,
		tls:     tlsConfig,
		dialer:  &net.Dialer{LocalAddr: source, Timeout: time.Second, Control: rawconn.BetweenNodes},
		changed: make(chan struct{}),
	}
	c.fleeting.full = make(chan struct{}, 1)
	c.probe = probe.NewClient(c.dialer, tlsConfig.Clone())
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.Introduce(append(c.recall(), config.Members...)...)
	c.tasks.Go(c.followMembers)
	c.tasks.Go(c.keepFleetingLease)
	return c, nil
}

// Close ends the connections and waits for the client's own goroutines.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel() // Under the lock, so that no link starts afterwards.
	c.mu.Unlock()
	c.tasks.Wait()
	c.probe.Close()
}

// Self returns the node's name and endpoint.
func (c *Client) Self() cluster.Member {
	return cluster.Member{Name: c.config.Name, Endpoint: c.config.Endpoint}
}

// Level returns the cluster's level, as the node last saw it. It is level.Base until the node has heard from a majority.
func (c *Client) Level() level.Level { return level.Level(c.level.Load()) }

// NoteLevel is called with the level of each view.
func (c *Client) NoteLevel(l level.Level) { c.level.Store(uint32(l)) }

// TLS returns the node's side of mutual TLS.
func (c *Client) TLS() *tls.Config { return c.tls.Clone() }

// Authorities returns the roots of the nodes' certificates.
func (c *Client) Authorities() ([]*x509.Certificate, error) { return c.config.Secret.Authorities() }

// Probe returns the client for members' probe ports.
func (c *Client) Probe() *probe.Client { return c.probe }

// Do implements store.Client.
func (c *Client) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	if err := txn.Check(); err != nil {
		return store.Result{Err: err}, err
	}
	if len(txn.Then) > 0 && c.config.Writable != nil {
		select {
		case <-c.config.Writable:
		case <-ctx.Done():
			return store.Result{Err: ctx.Err()}, ctx.Err()
		case <-c.ctx.Done():
			return store.Result{Err: store.ErrClosed}, store.ErrClosed
		}
	}
	var results []store.Result
	if len(txn.Then) == 0 {
		results = c.read(ctx, []store.Txn{txn}, 0)
	} else {
		results = c.write(ctx, guard{receipt: newReceiptKey(), number: 1}, []store.Txn{txn})
	}
	return results[0], results[0].Err
}
