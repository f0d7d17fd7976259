package node

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster/warden"
	"stayline/internal/ledger"
	"stayline/internal/ledger/opening"
	"stayline/internal/provision"
	"stayline/internal/records/archive"
	"stayline/internal/records/sink"
	"stayline/internal/server/callstore"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/voter"
)

// startMember starts the three things that a member is: a voter in both logs, a keeper of records and sound, and a grantor.
func (n *node) startMember(ctx context.Context, group *errgroup.Group) (stop func(), err error) {
	sinks, err := sink.Open(ctx, n.cfg.Records, n.store)
	if err != nil {
		return nil, err
	}
	state := ledger.New()
	local := voter.NewState(state)
	keeping := &archive.Keeping{Own: n.cfg.Records.Retention(), Probe: n.store.Probe(), Members: n.time.Members, Log: n.log}
	var retention func(context.Context) time.Duration
	if keeping.Own > 0 {
		retention = keeping.Retention
	}
	records, err := archive.Start(ctx, archive.Config{
		Store: n.store, Ledger: n.ledger, State: state, Local: local, Stranded: callstore.Stranded(n.secret),
		DataDir: n.cfg.DataDir, Cluster: n.secret.ClusterID(), Retention: retention, Sinks: sinks, KnowsDate: n.time.Agreed, Troubles: &trouble.Node, Log: n.log,
	})
	if err != nil {
		return nil, err
	}
	sounds, err := n.startKeeper(ctx, ledger.Copy{State: state, Local: local})
	if err != nil {
		records.Close()
		return nil, err
	}
	voter, err := member.Start(ctx, member.Config{
		Store: n.store, Founders: n.founders(), DataDir: n.cfg.DataDir, Archive: holdings{records, sounds}, Ledger: local, Log: n.log,
		Seats:  member.SeatBook{Dir: n.cfg.SeatsDir(), Cluster: n.secret.ClusterID()},
		Intact: provision.Intact(n.secret),
		Serve: func(mux *http.ServeMux) {
			n.time.Serve(mux)
			keeping.Serve(mux)
			n.merger().Serve(mux)
			serveFormat(mux)
			serveLevel(mux)
			n.unsaved.Serve(mux)
		},
	})
	if err != nil {
		records.Close()
		sounds.Close()
		return nil, err
	}
	n.member.Store(voter)
	group.Go(func() error {
		opening.Run(ctx, n.store, n.ledger, n.log)
		return nil
	})
	group.Go(func() error {
		return warden.RunGrantor(ctx, warden.GrantorConfig{
			Name: n.cfg.Name, Endpoint: n.cfg.Endpoint, Secret: n.secret, Store: n.store, Log: n.log,
			OnLapsed: func(name ident.NodeName) {
				n.store.Avoid(name)
				voter.LeaderLost(name)
			},
		})
	})
	return func() {
		voter.Close()
		sounds.Close()
		records.Close()
	}, nil
}

// resign passes the store's leadership on, if this node has it.
func (n *node) resign(ctx context.Context) {
	if voter := n.member.Load(); voter != nil {
		if err := voter.Resign(ctx); err != nil {
			n.log.Warn("the store's leadership could not be passed on", "error", err)
		}
	}
}
