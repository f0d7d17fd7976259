package server

import (
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call"
	"stayline/internal/sip/txn"
)

const (
	wakeEvery = 100 * time.Millisecond
	// A loop that has not run for stallTime was frozen or starved, whatever became of the lease.
	stallTime = time.Second
	// saveTime is how long the calls may take to save that there was an outage.
	saveTime = 2 * time.Second
)

// suspension follows the times in which the server can send nothing. Its calls then take no steps and the ends'
// messages wait. Afterwards each call hears of the outage before anything that happened in it.
type suspension struct {
	suspendedAt time.Time // Zero unless the lease has lapsed.
	awakeAt     time.Time // When the loop last ran.
	pausedAt    time.Time // The end of its last pause, however short, that could make a BYE late.
	thawedAt    time.Time // The end of its last stall.
	// awaySince and backAt bound the last outage, with those that ran into it.
	awaySince, backAt time.Time
}

func (s *Server) suspended() bool { return !s.suspendedAt.IsZero() }

func (s *Server) suspend(at time.Time) {
	if !s.suspended() {
		s.suspendedAt, s.copies = at, map[[sha256.Size]byte]bool{}
	} else if at.Before(s.suspendedAt) {
		s.suspendedAt = at
	}
	s.takeBack(func(k kept) bool { return k.at.After(at.Add(-s.cfg.Lease)) })
}

// Interrupted says that the gate has been shut since the given time and is open again, whatever the lease did.
func (s *Server) Interrupted(since time.Time) {
	s.noticeStall()
	lapsed := s.suspended()
	if s.suspend(since); !lapsed {
		s.resume()
		s.reconcile()
	}
}

func (s *Server) resume() {
	if since := s.suspendedAt; s.suspended() {
		s.suspendedAt, s.copies, s.awakeAt = time.Time{}, nil, s.now()
		s.keepLonger(s.now().Sub(since))
		s.resumeCalls(since)
		s.replay()
		for _, l := range s.lost {
			l.replanned = true // The orders that reopen its audio may have met the gate, and nobody answers those.
		}
	}
}

// noticeStall comes before every step, since after a freeze messages are read before the lease's verdict.
func (s *Server) noticeStall() {
	since := s.awakeAt
	if s.awakeAt = s.now(); !since.IsZero() && s.awakeAt.Sub(since) > txn.T1 {
		s.pausedAt = s.awakeAt
	}
	if !since.IsZero() && s.awakeAt.Sub(since) > stallTime && !s.suspended() {
		s.thawedAt = s.awakeAt
		s.resumeCalls(since)
	}
}

// thawing reports whether what the loop is reading may have lain unread through a stall.
func (s *Server) thawing() bool {
	s.noticeStall()
	return s.now().Sub(s.thawedAt) < wakeEvery
}

// justBack reports whether the ends at an address had not been heard for a whole retransmission interval yet, now or
// when the present suspension began.
func (s *Server) justBack(ip netip.Addr) bool {
	s.noticeStall()
	since := cmp.Or(s.suspendedAt, s.now()).Add(-txn.T2 - txn.T1)
	return s.now().Sub(s.pausedAt) < wakeEvery || s.backAt.After(since) || s.doubtedAt.After(since) || s.held[ip].inherited.After(since)
}

// lastAlive returns the time for a heartbeat. It tells an heir of an outage that the calls may not have saved yet.
func (s *Server) lastAlive() time.Time {
	if s.noticeStall(); s.now().Sub(s.backAt) < saveTime {
		return s.awaySince
	}
	return s.lastInTouch()
}

func (s *Server) resumeCalls(since time.Time) {
	if s.now().Sub(since) > stallTime {
		if since.Sub(s.backAt) > saveTime {
			s.awaySince = since
		}
		s.backAt = s.now()
	}
	for _, c := range s.sortedCalls() {
		first := 0
		for first < len(c.queue) && precedesOutage(c.queue[first]) {
			first++
		}
		c.queue = slices.Insert(c.queue, first, call.Event(call.Resumed{Since: since, Until: s.now()}))
		s.cfg.Loop.Post(func() { s.run(c) })
	}
}

// precedesOutage reports whether an event opens its call, or tells of an earlier outage.
func precedesOutage(event call.Event) bool {
	switch event.(type) {
	case call.Invited, call.Adopted, call.Resumed:
		return true
	}
	return false
}
