// Package parttest makes what a test of one part of a server needs.
package parttest

import (
	"log/slog"
	"math/rand/v2"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// Session is a store that is one function.
type Session func(txn store.Txn, done func(store.Result))

// Submit implements store.Session.
func (s Session) Submit(txn store.Txn, done func(store.Result)) { s(txn, done) }

// Dead is a store that answers nothing.
var Dead = Session(func(store.Txn, func(store.Result)) {})

// Env returns the Env of one of the view's servers. Its messages to other servers are lost.
func Env(l loop.Loop, view *cluster.View, self ident.Incarnation, session store.Session) *part.Env {
	env := &part.Env{
		Self: self, Name: view.Servers[self].Name, Lease: lease.Cautious, Loop: l, Rand: rand.New(rand.NewPCG(1, uint64(self))),
		Log: slog.New(slog.DiscardHandler), SendPeer: func(ident.Incarnation, peer.Message) {}, Reconcile: func() {},
	}
	env.Root = part.NewRoot(env, session)
	env.SetView(view)
	return env
}

// View returns a view of steady servers, numbered from 1.
func View(servers ident.Incarnation) *cluster.View {
	view := &cluster.View{Level: level.Highest, Servers: map[ident.Incarnation]cluster.Server{}, Last: servers}
	for inc := range servers {
		view.Servers[inc+1] = cluster.Server{Incarnation: inc + 1, Standing: cluster.Steady}
	}
	return view
}
