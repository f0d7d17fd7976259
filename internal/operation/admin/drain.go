package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sounds"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// drainAPI starts a drain, and reports what is left.
type drainAPI struct {
	Store  store.Client
	Ledger replica.Log
	peers  *peers
	places *places
}

func (s *drainAPI) drain(ctx context.Context, in *named) (left api.Draining, err error) {
	name := ident.NodeName(in.Name)
	view, err := s.markDraining(ctx, func(server cluster.Server) bool { return server.Name == name })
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
	waiting, err := ledger.Notebook{Log: s.Ledger}.Find(ctx, notes.Named(sounds.WaitingKey(name)))
	left.Sounds = len(sounds.WaitingCalls(waiting.Value(sounds.WaitingKey(name)), clock.Now()))
	return left, err
}

type placeInput struct {
	Site string `query:"site"`
	Rack string `query:"rack" doc:"If several sites have a rack of this name, give the site too."`
}

func (in placeInput) has(server cluster.Server) bool {
	return !server.Fenced && cmp.Or(in.Site, server.Place.Site) == server.Place.Site && cmp.Or(in.Rack, server.Place.Rack) == server.Place.Rack
}

func (s *drainAPI) drainPlace(ctx context.Context, in *placeInput) (servers api.Page[ident.NodeName], err error) {
	view, err := s.peers.freshView(ctx)
	if err != nil {
		return servers, err
	}
	there := slices.DeleteFunc(view.SortedServers(), func(server cluster.Server) bool { return !in.has(server) })
	switch err := view.Level.Require(level.One, "draining a site or rack"); {
	case *in == placeInput{}:
		return servers, refuse(http.StatusBadRequest, "name a site, a rack or both")
	case err != nil:
		return servers, refuse(http.StatusConflict, "%v", err)
	case len(there) == 0:
		return servers, refuse(http.StatusNotFound, "no running server is there; `stayline status` lists the sites and racks")
	case slices.ContainsFunc(there, func(other cluster.Server) bool { return other.Place.Site != there[0].Place.Site }):
		return servers, refuse(http.StatusBadRequest, "several sites have a rack called %q; name the site too", in.Rack)
	}
	for _, server := range there {
		servers.Items = append(servers.Items, server.Name)
	}
	_, err = s.markDraining(ctx, func(server cluster.Server) bool { return slices.Contains(servers.Items, server.Name) })
	// One that is down would take work when it returns. It is named too, so that its own drain says so, unless it is known
	// to be elsewhere.
	nodes := roster(view)
	s.places.fill(nodes)
	for _, node := range nodes {
		place := cluster.Place{Site: node.Site, Rack: node.Rack}
		if node.Server && node.Incarnation == 0 && (place == cluster.Place{} || in.has(cluster.Server{Place: place})) {
			servers.Items = append(servers.Items, node.Name)
		}
	}
	return servers, err
}

// markDraining marks all in one write, so that none hands its work to another of them. The write is conditional on an
// heir's entry, so that two drains cannot leave no server.
func (s *drainAPI) markDraining(ctx context.Context, chosen func(cluster.Server) bool) (*cluster.View, error) {
	for {
		view, err := s.peers.freshView(ctx)
		if err != nil {
			return nil, err
		}
		servers, txn := view.SortedServers(), store.Txn{Urgent: true}
		var last ident.NodeName
		for _, server := range servers {
			if drained, changed := server.Drained(); changed && !server.Fenced && chosen(server) {
				update := cluster.Update(drained)
				txn.If, txn.Then, last = append(txn.If, update.If...), append(txn.Then, update.Then...), server.Name
			}
		}
		if last == "" {
			return view, nil
		}
		heir := slices.IndexFunc(servers, func(other cluster.Server) bool { return !chosen(other) && other.Relieves() })
		if heir < 0 {
			return nil, refuse(http.StatusConflict, "%s is the last server that takes calls; start another, or restart a drained one, first", last)
		}
		txn.If = append(txn.If, store.Cond{Key: servers[heir].Key(), Rev: servers[heir].Rev})
		if _, err := s.Store.Do(ctx, txn); err != nil {
			return nil, err
		}
	}
}
