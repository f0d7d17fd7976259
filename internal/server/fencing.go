package server

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/store"
)

const (
	// A report that has brought no fence in this time was of an earlier trouble, and does not date a takeover.
	reportLifetime = 3 * time.Second
	// About this many servers write a fence at its first report, and all at the next. Each write that loses
	// passes through the store's log ahead of the claims.
	firstFencers = 12
)

// fencing acts on the grantors' reports on other servers.
type fencing struct{ reported map[ident.Incarnation]report }

type report struct {
	at, last time.Time // When it first came, and most recently.
	unheard  time.Duration
	standsBy bool // It leaves the fence to others for now.
}

// Reported says that a majority of grantors report the incarnation. They repeat it until it is fenced.
func (s *Server) Reported(verdict lease.Verdict) {
	inc := verdict.Incarnation
	if inc == s.self || !s.view.Live(inc) || verdict.Asked && s.sharesStall() {
		return
	}
	r := s.reported[inc]
	first := s.now().Sub(r.at) > reportLifetime
	if r.last = s.now(); first {
		r.at, r.unheard = r.last, verdict.Unheard
	}
	r.standsBy = first && len(s.view.Servers) > firstFencers && s.cfg.Rand.IntN(len(s.view.Servers)) >= firstFencers
	if first && !r.standsBy && s.plan.Without(inc).AmongFewHeirs(s.self) {
		// Its address's write would wait behind a fence that loses. The others may be lost too, so it is not for long.
		r.standsBy = true
		s.cfg.Loop.After(s.cfg.Lease/4, func() { s.stepIn(inc) })
	}
	s.reported[inc] = r
	// A fence without the list would spoil the others' lists too. They are about to come, since both need the same store.
	if !first || !s.listingAhead(inc) {
		s.fence(inc)
	}
}

func (s *Server) stepIn(inc ident.Incarnation) {
	if r, reported := s.reported[inc]; reported {
		r.standsBy = false
		if s.reported[inc] = r; !s.listingAhead(inc) {
			s.fence(inc)
		}
	}
}

// fence acts on a fresh report. If the incarnation has written nothing since its calls were listed, the fence says so.
func (s *Server) fence(inc ident.Incarnation) {
	if r := s.reported[inc]; !s.view.Live(inc) || r.standsBy || s.now().Sub(r.last) > s.cfg.Lease {
		return
	}
	server, writer := s.view.Servers[inc], store.WriterKey(inc)
	if server.LastWrite = s.ahead[inc].lastWrite(); server.LastWrite == 0 {
		s.write(cluster.Fence(server))
		return
	}
	txn := cluster.Fence(server)
	txn.If, txn.Reads = append(txn.If, store.Cond{Key: writer, Rev: server.LastWrite}), []store.Query{{Key: writer}}
	s.writeThen(txn, func(result store.Result) {
		if result.Err == nil && len(result.Pages[0].Entries) > 0 { // Nobody has fenced it.
			delete(s.ahead, inc)
			s.fence(inc)
		}
	})
}
