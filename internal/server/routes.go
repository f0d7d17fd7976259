package server

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip/txn"
	"stayline/internal/store"
)

const (
	routeLifetime = time.Minute
	maxHops       = 4
	maxLookups    = 1 << 13
	maxWaiting    = 16
	// A call between owners is looked up again and again until it is claimed. Its messages wait, and none gets 481.
	lookupRetry = 25 * time.Millisecond
	lookupTries = 200
)

// routing finds the owner of a call that this server does not run.
type routing struct {
	routes map[ident.CallID]*route // A cache of the store's heads, which may be stale.
	// lookups hold messages while a head is read. Past maxLookups or maxWaiting, messages are dropped.
	lookups map[ident.CallID]*lookup
}

type route struct {
	owner ident.Incarnation
	epoch ident.Epoch // 0 for a call that was placed there and may not be admitted yet.
	used  bool
}

type lookup struct {
	waiting []peer.ToOwner
	tries   int // Counted, since one read may wait for the whole of an outage.
}

// forwarded handles what another server took for this one's.
func (s *Server) forwarded(message peer.ToOwner) {
	if message.SIP != nil {
		received := *message.SIP
		if err := received.Parse(); err != nil {
			s.cfg.Log.Error("a forwarded message does not parse", "call", message.Call, "error", err)
			return
		}
		received.At, message.SIP = txn.Earliest(received.At, s.now().Add(-received.Age)), &received
	}
	if message.Report != nil {
		report := *message.Report
		report.At, message.Report = txn.Earliest(report.At, s.now()), &report
	}
	s.toOwner(message)
}

func (s *Server) toOwner(message peer.ToOwner) {
	if message.SIP != nil && s.suspended() {
		s.keepForReplay(message, 0)
		return
	}
	if c := s.calls[message.Call]; c != nil {
		s.deliver(c, message)
		return
	}
	switch owner, known := s.ownerOf(message.Call); {
	case message.Answer != nil: // A new owner asks for itself.
	case message.SIP != nil && message.SIP.Caller != nil:
		s.admit(message)
	case known && message.Hops == 0 && s.lookups[message.Call] == nil:
		s.tell(owner, message)
	default:
		s.lookUp(message)
	}
}

// ownerOf returns the other live server that was last known to own the call.
func (s *Server) ownerOf(id ident.CallID) (ident.Incarnation, bool) {
	r := s.routes[id]
	if r == nil || r.owner == s.self || !s.view.Live(r.owner) {
		return 0, false
	}
	r.used = true
	return r.owner, true
}

func (s *Server) epochOf(id ident.CallID) ident.Epoch {
	if r := s.routes[id]; r != nil {
		return r.epoch
	}
	return 0
}

func (s *Server) learnOwner(id ident.CallID, owner ident.Incarnation, epoch ident.Epoch) {
	if r := s.routes[id]; r != nil && epoch <= r.epoch {
		r.used = true
		return
	}
	s.routes[id] = &route{owner: owner, epoch: epoch, used: true}
}

func (s *Server) forgetRoutes() {
	maps.DeleteFunc(s.routes, func(_ ident.CallID, r *route) bool {
		idle := !r.used
		r.used = false
		return idle
	})
}

func (s *Server) lookUp(message peer.ToOwner) {
	l := s.lookups[message.Call]
	switch {
	case l != nil && slices.ContainsFunc(l.waiting, func(earlier peer.ToOwner) bool { return repeats(message, earlier) }):
	case message.Hops >= maxHops || l == nil && len(s.lookups) >= maxLookups || l != nil && len(l.waiting) >= maxWaiting:
		s.undelivered(message)
	case l != nil:
		l.waiting = append(l.waiting, message)
	default:
		l = &lookup{waiting: []peer.ToOwner{message}}
		s.lookups[message.Call] = l
		s.readHead(message.Call, l)
	}
}

// repeats reports whether a message is a retransmission of another.
func repeats(a, b peer.ToOwner) bool {
	return a.SIP != nil && b.SIP != nil && a.SIP.Flow == b.SIP.Flow && a.SIP.Rerouted == b.SIP.Rerouted && !a.SIP.At.Before(b.SIP.At) &&
		bytes.Equal(a.SIP.Text(), b.SIP.Text())
}

func (s *Server) readHead(id ident.CallID, l *lookup) {
	s.submit(store.Txn{Reads: []store.Query{{Key: cluster.HeadKey(id)}}}, func(result store.Result) {
		if s.lookups[id] != l {
			return
		}
		head, err := headIn(result)
		switch {
		case err == nil && head.Gone:
			s.endLookup(id, s.ownerless)
		case err == nil && head.Owner != s.self && s.view.Live(head.Owner):
			s.learnOwner(id, head.Owner, head.Epoch)
			s.endLookup(id, func(message peer.ToOwner) { s.tell(head.Owner, message) })
		case l.tries >= lookupTries:
			s.endLookup(id, s.undelivered)
		default:
			l.tries++
			s.cfg.Loop.After(lookupRetry, func() { s.readHead(id, l) })
		}
	})
}

// undelivered gives up a message whose owner could not be found.
func (s *Server) undelivered(message peer.ToOwner) {
	if message.SIP != nil && message.SIP.Challenge != nil {
		s.reply(*message.SIP.Challenge)
		return
	}
	dropped.WithLabelValues("owner").Inc()
}

// headIn takes a call that was never admitted for one that is gone.
func headIn(result store.Result) (cluster.Head, error) {
	if result.Err != nil || len(result.Pages[0].Entries) == 0 {
		return cluster.Head{Gone: true}, result.Err
	}
	return codec.Decode[cluster.Head](result.Pages[0].Entries[0].Value)
}

func (s *Server) endLookup(id ident.CallID, each func(peer.ToOwner)) {
	if l := s.lookups[id]; l != nil {
		delete(s.lookups, id)
		for _, message := range l.waiting {
			each(message)
		}
	}
}

// ownerless handles a message for a call that does not exist.
func (s *Server) ownerless(message peer.ToOwner) {
	switch {
	case message.Report != nil:
		s.removeAnchor(message.Call, ident.MaxEpoch, message.Report.Anchor)
	case message.YieldTo != 0:
		s.failJoin(message.Call)
	case message.SIP != nil && message.SIP.Challenge != nil:
		s.undelivered(message)
	case message.SIP != nil && !message.SIP.Rerouted:
		s.reroute(message, func() {
			for _, answer := range call.Stray(s.view, message.SIP.Message, message.SIP.Flow) {
				s.reply(answer.Packet)
			}
		})
	}
}

// reroute passes a message to the calls that took a leg from the one that its tag names. If there is none,
// it calls otherwise.
func (s *Server) reroute(message peer.ToOwner, otherwise func()) {
	prefix := usePrefix(legScope(message.Call))
	s.submit(store.Txn{Reads: []store.Query{{Key: prefix, Prefix: true}}}, func(result store.Result) {
		if result.Err != nil {
			dropped.WithLabelValues("owner").Inc()
			return
		}
		for _, entry := range result.Pages[0].Entries {
			taker, _, _ := strings.Cut(strings.TrimPrefix(entry.Key, prefix), "/")
			rerouted := *message.SIP
			rerouted.Rerouted = true
			s.toOwner(peer.ToOwner{Call: ident.CallID(taker), SIP: &rerouted})
		}
		if len(result.Pages[0].Entries) == 0 {
			otherwise()
		}
	})
}
