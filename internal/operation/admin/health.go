package admin

import (
	"context"
	"net/http"
	"syscall"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/base/version"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/capture"
	"stayline/internal/provision"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

type healthInput struct {
	Store bool `query:"store" doc:"Also check that the node reaches a majority of the store."`
}

// selfAPI answers for this node alone.
type selfAPI struct {
	Node         config.Node
	Secret       keys.Secret
	Store        store.Client
	Ledger       replica.Log
	View         func() *cluster.View
	Provisioning *provision.Provisioning
	Capture      *capture.Recorder
	Troubles     *trouble.Board
	Waiting      func() string
	LacksRecords func() string
	Local        Local
	Lease        func() time.Duration
	Members      Members
	peers        *peers
	upgrade      *upgradeAPI
	startedAt    time.Time
}

func (s *selfAPI) health(ctx context.Context, in *healthInput) (none, error) {
	if !in.Store {
		return none{}, nil
	}
	ctx, cancel := s.Members.Patiently(ctx, storePatience)
	defer cancel()
	_, err := read(ctx, s.Store, store.Query{Key: cluster.MembersKey, CountOnly: true})
	if err == nil {
		_, err = ledger.Get(ctx, s.Ledger, &ledger.GetStatus{})
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return none{}, err
}

func (s *selfAPI) ready(ctx context.Context, _ *none) (none, error) {
	if s.Local != nil {
		server, live := liveServer(s.View(), s.Node.Name)
		if !live || server.Draining || !s.Local.Serving() {
			return none{}, refuse(http.StatusServiceUnavailable, "the server is starting, draining or without a lease")
		}
	}
	// Whoever restarts nodes in turn goes on when this one is ready, and the next stop must leave a majority.
	if reasonOf(s.Waiting) != "" {
		return none{}, refuse(http.StatusServiceUnavailable, "the member does not vote; `stayline status` says why")
	}
	if reasonOf(s.LacksRecords) != "" {
		return none{}, refuse(http.StatusServiceUnavailable, "the member does not hold every call record; `stayline status` says why")
	}
	return s.health(ctx, &healthInput{Store: true})
}

// lease is the length that the server asks for now, or else the configured one.
func (s *selfAPI) lease() time.Duration {
	if s.Lease == nil {
		return s.Node.Lease
	}
	return max(s.Node.Lease, s.Lease())
}

// reasonOf asks the node's member, if it has one.
func reasonOf(ask func() string) string {
	if ask == nil {
		return ""
	}
	return ask()
}

func liveServer(view *cluster.View, name ident.NodeName) (cluster.Server, bool) {
	for _, server := range view.Servers {
		if server.Name == name && !server.Fenced {
			return server, true
		}
	}
	return cluster.Server{}, false
}

type selfInput struct {
	Provisioning uint64 `query:"provisioning" doc:"Answer only once the node uses this version of the provisioning."`
}

func (s *selfAPI) self(ctx context.Context, in *selfInput) (api.Self, error) {
	err := s.Provisioning.Await(ctx, provision.Version(in.Provisioning))
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Fails only for an unknown resource.
	var secrets []string
	for _, secret := range s.Secret.Accepted() {
		secrets = append(secrets, secret.Fingerprint())
	}
	return api.Self{
		Build: version.String(), HighestLevel: level.Highest, OpenFiles: files.Cur, Secrets: secrets, Reseals: true,
		Name: s.Node.Name, StartedAt: s.startedAt.UTC(), Serving: s.Local != nil && s.Local.Serving(),
		LeaseMS: s.lease().Milliseconds(), Provisioning: uint64(s.Provisioning.Version()), Troubles: s.troubles(),
		Site: s.Node.Site, Rack: s.Node.Rack, MaxCalls: int(s.Node.MaxCalls),
		Waiting: reasonOf(s.Waiting), LacksRecords: reasonOf(s.LacksRecords),
	}, err
}
