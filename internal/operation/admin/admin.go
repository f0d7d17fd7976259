// Package admin serves the HTTP API, the metrics and the web page on every node.
package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/rawconn"
	"stayline/internal/base/trouble"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/capture"
	"stayline/internal/provision"
	"stayline/internal/records"
	"stayline/internal/store"
	"stayline/internal/store/replica"
	"stayline/internal/voicemail"
)

// The API's limits.
const (
	maxConnections = 1024
	maxHeaderBytes = 16 << 10
	maxChangeBytes = 256 << 20
	// requestTimeout bounds every operation but changes and streams.
	requestTimeout = 10 * time.Second
	changeTimeout  = 10 * time.Minute
)

// Config is what Serve needs.
type Config struct {
	Node         config.Node
	Secret       keys.Secret
	Store        store.Client
	Ledger       replica.Log
	View         func() *cluster.View
	Provisioning *provision.Provisioning
	Records      records.Reader
	Mailboxes    voicemail.Mailboxes
	Members      Members
	// Capture is what the server feeds with its calls' messages.
	Capture *capture.Recorder
	// Leader names the store's leader, or nobody.
	Leader func(context.Context) ident.NodeName
	// Waiting, if set, says why the node's member does not vote; "" while it does.
	Waiting func() string
	// LacksRecords, if set, says why the node's member does not hold every call record; "" while it does.
	LacksRecords func() string
	Troubles     *trouble.Board
	// Local is nil on a node that is not a server.
	Local Local
	// Lease, if set, gives the length of lease that the server asks for now.
	Lease func() time.Duration
	Log   *slog.Logger
}

// Local is the node's current incarnation. Its methods are called from any goroutine.
type Local interface {
	// HangUp reports true once the hang-up is stored, and false if the server does not own the call or no longer does.
	HangUp(ctx context.Context, id ident.CallID) bool
	// Order has no answer if the server does not own the call, or no longer does.
	Order(ctx context.Context, id ident.CallID, given order.Order) (refusal order.Refusal, answered bool)
	// Serving reports whether the server holds a lease and serves its addresses.
	Serving() bool
}

// service is the parts of the API, each of which has only what it needs.
type service struct {
	self          *selfAPI
	status        *statusAPI
	drain         *drainAPI
	history       *historyAPI
	calls         *callsAPI
	registrations *registrationsAPI
	provisioning  *provisioningAPI
	records       *recordsAPI
	tokens        *tokensAPI
	members       *membersAPI
	upgrade       *upgradeAPI
	voicemail     *voicemailAPI
	queues        *queuesAPI
}

func newService(cfg Config, issued *tokens, nodes *api.Client) *service {
	s := &service{}
	others := &peers{Store: cfg.Store, Ledger: cfg.Ledger, View: cfg.View, nodes: nodes}
	s.upgrade = &upgradeAPI{Ledger: cfg.Ledger, peers: others}
	s.self = &selfAPI{
		Node: cfg.Node, Secret: cfg.Secret, Store: cfg.Store, Ledger: cfg.Ledger, View: cfg.View, Provisioning: cfg.Provisioning,
		Capture: cfg.Capture, Troubles: cfg.Troubles, Waiting: cfg.Waiting, LacksRecords: cfg.LacksRecords, Local: cfg.Local, Lease: cfg.Lease, Members: cfg.Members, peers: others, upgrade: s.upgrade, startedAt: clock.Now(),
	}
	s.status = &statusAPI{
		Node: cfg.Node, Store: cfg.Store, Ledger: cfg.Ledger, View: cfg.View, Provisioning: cfg.Provisioning, Leader: cfg.Leader, Members: cfg.Members,
		peers: others,
	}
	s.drain = &drainAPI{Store: cfg.Store, Ledger: cfg.Ledger, peers: others, places: &s.status.places}
	s.history = &historyAPI{Store: cfg.Store, Ledger: cfg.Ledger}
	s.provisioning = &provisioningAPI{Secret: cfg.Secret, Records: cfg.Records, Store: cfg.Store, View: cfg.View, Provisioning: cfg.Provisioning, peers: others, tokens: issued, upgrade: s.upgrade}
	s.calls = &callsAPI{Ledger: cfg.Ledger, View: cfg.View, Records: cfg.Records, peers: others, provisioning: s.provisioning}
	s.registrations = &registrationsAPI{Ledger: cfg.Ledger, View: cfg.View}
	s.records = &recordsAPI{Store: cfg.Store, Ledger: cfg.Ledger, Records: cfg.Records, Log: cfg.Log, provisioning: s.provisioning, upgrade: s.upgrade}
	s.tokens = &tokensAPI{Secret: cfg.Secret, Store: cfg.Store, provisioning: s.provisioning, tokens: issued}
	s.members = &membersAPI{Members: cfg.Members, peers: others}
	s.queues = &queuesAPI{Ledger: cfg.Ledger, provisioning: s.provisioning}
	s.voicemail = &voicemailAPI{Mailboxes: cfg.Mailboxes, provisioning: s.provisioning, upgrade: s.upgrade}
	return s
}

// Serve answers on the node's admin port until ctx ends.
func Serve(ctx context.Context, cfg Config) error {
	tlsConfig, err := serverTLS(cfg.Secret, cfg.Node)
	if err != nil {
		return err
	}
	issued, err := newTokens(cfg.Secret, cfg.Store)
	if err != nil {
		return err
	}
	nodes, err := api.NewClient(nil, issued.root)
	if err != nil {
		return err
	}
	defer nodes.Close()
	listener, err := (&net.ListenConfig{Control: rawconn.FitSegments}).Listen(ctx, "tcp", cfg.Node.Endpoint.For(ident.Admin).String())
	if err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { cfg.Store.Mirror(ctx, tokenPrefix, issued.apply) })

	if cfg.Capture != nil && cfg.Node.HEP.IsValid() {
		workers.Go(func() {
			if err := cfg.Capture.ExportHEP(ctx, cfg.Node.HEP, cfg.Node.Name); err != nil {
				cfg.Log.Error("cannot export HEP", "error", err)
			}
		})
	}

	all := newService(cfg, issued, nodes)
	workers.Go(func() { all.status.places.watch(ctx, cfg.View) })
	handler, _ := all.routes(newRouter(issued, cfg.Log))
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: 5 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: time.Minute, WriteByteTimeout: time.Minute},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	workers.Go(func() {
		<-ctx.Done()
		_ = server.Close()
	})
	if err := server.ServeTLS(netutil.LimitListener(socketListener{listener}, maxConnections), "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func read(ctx context.Context, client store.Client, queries ...store.Query) ([]store.Page, error) {
	result, err := client.Do(ctx, store.Txn{Reads: queries})
	return result.Pages, err
}
