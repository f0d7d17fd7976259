// Package part has what every part of a server is given: who the server is, its loop, its view of the cluster, and
// its way to change that view.
package part

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/plan"
)

// Env is shared by the parts of one incarnation, and is used only on its loop.
type Env struct {
	Self  ident.Incarnation
	Name  ident.NodeName
	Lease time.Duration
	// CallKey makes calls' ids, and the proofs in their tags.
	CallKey []byte
	// RoundTrip is the longest that is measured to any other server.
	RoundTrip time.Duration
	// Slack is how much longer than usual a fault must last before any work is moved for it, because many servers have stalled.
	Slack time.Duration

	Loop     loop.Loop
	Rand     *rand.Rand
	Log      *slog.Logger
	SendPeer func(to ident.Incarnation, message peer.Message)
	Root     *Root
	// Reconcile has every part do what the view and the grantors' verdicts call for. It is safe to call at any time.
	Reconcile func()

	// View and Plan change together, in SetView.
	View *cluster.View
	Plan *plan.Plan
	// Loans are those that run now.
	Loans map[netip.Addr]Loan
}

// SetView replaces the view, and the plan that follows from it.
func (e *Env) SetView(view *cluster.View) { e.View, e.Plan = view, plan.New(view) }

// Now returns the loop's time.
func (e *Env) Now() time.Time { return e.Loop.Now() }

// Allow returns a time-out: what suffices within one site, and so many round trips.
func (e *Env) Allow(near time.Duration, trips int) time.Duration {
	return near + time.Duration(trips)*e.RoundTrip
}

// WriteTrips is the most that a write takes: to a member, from there to the leader, and from there to a majority.
const WriteTrips = 3

// QuickWrite is how long audio can wait for the write that moves its address. One goes home only just after such a write.
func (e *Env) QuickWrite() time.Duration { return e.Allow(80*time.Millisecond, WriteTrips) }

// Draining reports whether the view shows this server as draining.
func (e *Env) Draining() bool { return e.View.Servers[e.Self].Draining }
