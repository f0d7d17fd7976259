package server

import (
	"fmt"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	heartbeatEvery = time.Second
	// A server that holds its lease while a write waits this long asks to be replaced.
	stallAfter = 3 * time.Second
	// One whose own write has waited for sharedAfter grants no such request, nor for sharedFor after that write is done.
	sharedAfter = time.Second
	sharedFor   = 4 * time.Second
)

// standing is what the server knows of its own lease, and of its way to the store.
type standing struct {
	granted    bool      // The lease has held at least once.
	leaseSince time.Time // Zero while suspended.

	beatSent   time.Time // Zero unless a heartbeat is in flight.
	slowBeatAt time.Time // When a heartbeat that had waited for sharedAfter was last done.
	askedFor   time.Time // The heartbeat for which the server last asked to be replaced.
}

// Granted says that the lease holds, for the first time or again.
func (s *Server) Granted() {
	s.granted, s.leaseSince = true, s.now()
	s.resume()
	s.heartbeat()
	s.reconcile()
}

// Suspended says that the lease lapsed at the given time. The server keeps its state, in case nobody fences it.
func (s *Server) Suspended(at time.Time) {
	s.leaseSince = time.Time{}
	s.suspend(at)
}

// heartbeat leaves the time in the store, where it bounds the end of calls that nobody saw end.
func (s *Server) heartbeat() {
	if s.leaseSince.IsZero() || !s.beatSent.IsZero() {
		return
	}
	s.beatSent = s.now()
	s.submit(store.Txn{Then: []store.Op{{Key: aliveKey(s.self), Value: codec.Encode(s.lastAlive())}}, Urgent: true}, func(store.Result) {
		quick := s.now().Sub(s.beatSent) < quickWrite
		if s.now().Sub(s.beatSent) > sharedAfter {
			s.slowBeatAt = s.now()
		}
		s.beatSent = time.Time{}
		if quick {
			s.sendHome()
		}
	})
	if self := s.view.Servers[s.self]; s.view.Live(s.self) && !self.Steady && s.now().Sub(s.leaseSince) >= s.cfg.SteadyAfter {
		self.Steady = true
		s.write(cluster.Update(self))
	}
	s.reconcile()
}

// sharesStall reports whether the store, and not the server that asks, may be at fault. A fence would wait for the
// store too, and strike a healthy server once the trouble was over.
func (s *Server) sharesStall() bool {
	return !s.beatSent.IsZero() && s.now().Sub(s.beatSent) > sharedAfter || s.now().Sub(s.slowBeatAt) < sharedFor
}

// askIfStalled never resigns by itself: the grantors report nobody when a stall of the store makes all ask.
func (s *Server) askIfStalled() {
	if !s.beatSent.IsZero() && !s.leaseSince.IsZero() && min(s.now().Sub(s.beatSent), s.now().Sub(s.leaseSince)) > stallAfter && !s.thawing() {
		if s.askedFor != s.beatSent {
			s.askedFor = s.beatSent
			s.cfg.Log.Warn("the store takes no writes from this server; asking to be replaced")
		}
		s.cfg.AskReplacement()
	}
}

func aliveKey(inc ident.Incarnation) string { return fmt.Sprintf("alive/%016x", uint64(inc)) }
