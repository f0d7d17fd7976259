package admin

import (
	"context"
	"net/http"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// drainAPI starts a drain, and reports what is left.
type drainAPI struct {
	Store  store.Client
	Ledger replica.Log
	peers  *peers
}

func (s *drainAPI) drain(ctx context.Context, in *named) (left api.Draining, err error) {
	name := ident.NodeName(in.Name)
	view, err := s.markDraining(ctx, name)
	if err != nil {
		return left, err
	}
	nodes := roster(view)
	index := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name })
	if index < 0 {
		return left, refuse(http.StatusNotFound, "no node is called %q; `stayline status` lists them", name)
	}
	left.Addresses = len(nodes[index].Addresses)
	server, live := liveServer(view, name)
	for _, address := range view.Addresses {
		switch {
		case !live && address.Home == name:
			return left, refuse(http.StatusConflict, "%s is down or cannot be reached, so it cannot be told to drain, and takes work again when it returns; stop it, or drain it then", name)
		case live && address.Giver == server.Incarnation && address.Holder != address.Giver:
			left.Addresses++
		}
	}
	for _, server := range view.Servers {
		if server.Name != name {
			continue
		}
		// These include the calls that have ended, and whose ends are still being cleared.
		share, err := ledger.Get(ctx, s.Ledger, &ledger.ListShare{Of: server.Incarnation, All: true})
		if err != nil {
			return left, err
		}
		left.Calls += len(share.Calls)
	}
	return left, nil
}

// markDraining makes its write conditional on an heir's entry, so that two drains cannot leave no server.
func (s *drainAPI) markDraining(ctx context.Context, name ident.NodeName) (*cluster.View, error) {
	for {
		view, err := s.peers.freshView(ctx)
		if err != nil {
			return nil, err
		}
		server, live := liveServer(view, name)
		server, changed := server.Drained()
		if !live || !changed {
			return view, nil
		}
		servers := view.SortedServers()
		heir := slices.IndexFunc(servers, func(other cluster.Server) bool {
			return other.Name != name && other.Relieves()
		})
		if heir < 0 {
			return nil, refuse(http.StatusConflict, "%s is the last server that takes calls; start another, or restart a drained one, first", name)
		}
		txn := cluster.Update(server)
		txn.If = append(txn.If, store.Cond{Key: servers[heir].Key(), Rev: servers[heir].Rev})
		if _, err := s.Store.Do(ctx, txn); err != nil {
			return nil, err
		}
	}
}
