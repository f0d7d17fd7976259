package server

import (
	"errors"
	"fmt"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/codec"
	"stayline/internal/ident"
	"stayline/internal/store"
)

const (
	heartbeatEvery = time.Second
	// A server whose writes have waited this long is stalled, and one whose writes have been quicker for this
	// long is healthy.
	stallAfter = 3 * time.Second
)

// standing is what the server knows of its own lease and health, and of the grantors' reports on others.
type standing struct {
	granted     bool      // The lease has held at least once.
	leaseSince  time.Time // Zero while suspended.
	suspendedAt time.Time
	reported    map[ident.Incarnation]time.Time

	beatSent     time.Time // Zero unless a heartbeat is in flight.
	healthySince time.Time
}

// Granted says that the lease holds, for the first time or again.
func (s *Server) Granted() {
	s.granted, s.leaseSince = true, s.now()
	if since := s.suspendedAt; !since.IsZero() {
		s.suspendedAt = time.Time{}
		for _, c := range s.sortedCalls() {
			s.feed(c, call.Resumed{Since: since})
		}
	}
	s.reconcile()
}

// Suspended says that the lease has lapsed. The server keeps its state, in case nobody fences it.
func (s *Server) Suspended() {
	s.leaseSince, s.suspendedAt = time.Time{}, s.now()
}

// Reported says that a majority of grantors report the incarnation, so that it is to be fenced.
func (s *Server) Reported(inc ident.Incarnation) {
	if _, known := s.reported[inc]; !known && inc != s.self && !s.view.Fenced(inc) {
		s.reported[inc] = s.now()
		s.reconcile()
	}
}

// Stalled reports whether the server's writes hang, so that it should ask to be replaced.
func (s *Server) Stalled() bool { return !s.beatSent.IsZero() && s.now().Sub(s.beatSent) > stallAfter }

// Healthy reports whether the server may replace one that asks for it. After a stall of the whole store
// none is, for long enough that the others stop asking.
func (s *Server) Healthy() bool {
	return !s.healthySince.IsZero() && s.now().Sub(s.healthySince) > stallAfter &&
		(s.beatSent.IsZero() || s.now().Sub(s.beatSent) < heartbeatEvery)
}

func (s *Server) fenceReported() {
	for _, server := range s.view.SortedServers() {
		_, reported := s.reported[server.Incarnation]
		if !server.Fenced && (reported || server.CutOff && s.reachesEnds()) {
			s.write(cluster.Fence(server))
		}
	}
}

// heartbeat leaves the time in the store, where it bounds the end of calls that nobody saw end.
func (s *Server) heartbeat() {
	if !s.beatSent.IsZero() || s.leaseSince.IsZero() {
		return
	}
	s.beatSent = s.now()
	s.submit(store.Txn{Then: []store.Op{{Key: aliveKey(s.self), Value: codec.Encode(s.beatSent)}}, Urgent: true}, func(store.Result) {
		if s.healthySince.IsZero() || s.now().Sub(s.beatSent) > heartbeatEvery {
			s.healthySince = s.now()
		}
		s.beatSent = time.Time{}
	})
	if self := s.view.Servers[s.self]; s.view.Live(s.self) && !self.Steady && s.now().Sub(s.leaseSince) >= s.cfg.SteadyAfter {
		self.Steady = true
		s.write(cluster.Update(self))
	}
	s.reconcile()
}

func aliveKey(inc ident.Incarnation) string { return fmt.Sprintf("alive/%016x", uint64(inc)) }

func sessionEnded(err error) bool {
	return errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrClosed)
}
