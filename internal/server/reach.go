package server

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/ident"
	"stayline/internal/sip"
)

const (
	probeEvery = 100 * time.Millisecond
	// probeRest keeps a server with few phones from pestering them.
	probeRest = 2 * time.Second
	// A server is cut off when this many probes in a row, to at least cutOffHosts hosts, got no answer.
	cutOffProbes = 15
	cutOffHosts  = 3
	maxWitnesses = 64
)

// reach notices that the server has lost its way to the phones while its lease still holds. It sends OPTIONS
// to the ends of its addresses' calls; only the silence of those that answered before counts.
type reach struct {
	witnesses  []*witness // Probed in turn, the next one first.
	unanswered []netip.Addr
	answeredAt time.Time
}

type witness struct {
	flow    sip.Flow
	callID  string
	cseq    uint32
	askedAt time.Time
	missed  int
	answers bool
}

// noteEnd offers the end of a call as a witness.
func (s *Server) noteEnd(flow sip.Flow) {
	if len(s.witnesses) < maxWitnesses &&
		!slices.ContainsFunc(s.witnesses, func(w *witness) bool { return w.flow.Remote == flow.Remote }) {
		s.witnesses = slices.Insert(s.witnesses, 0, &witness{flow: flow, callID: fmt.Sprintf("reach-%016x", s.cfg.Rand.Uint64())})
	}
}

func (s *Server) probe() {
	// While others answer, an end that stays silent has gone away.
	s.witnesses = slices.DeleteFunc(s.witnesses, func(w *witness) bool {
		return !s.holds(w.flow.Local.Addr()) || w.missed > 1 && (!w.answers || w.askedAt.Before(s.answeredAt))
	})
	if s.leaseSince.IsZero() {
		s.unanswered = nil
		return
	}
	if self := s.view.Servers[s.self]; s.view.Live(s.self) && self.CutOff != s.cutOff() {
		self.CutOff = !self.CutOff
		s.cfg.Log.Warn("whether the server reaches its ends has changed", "cut_off", self.CutOff)
		s.write(cluster.Update(self))
	}
	if s.soleHolderCutOff() {
		s.replaceCutOff()
	}
	// Silence is followed up at once, so that a few witnesses tell as soon as many. New ones take none of their turns.
	rest := probeRest
	if len(s.unanswered) > 0 && len(s.unanswered) < cutOffProbes {
		rest = 0
	}
	s.askNext(true, rest)
	s.askNext(false, probeRest)
}

// askNext probes the first of the witnesses that have answered before, or of the others, if it has had its rest.
func (s *Server) askNext(answers bool, rest time.Duration) {
	i := slices.IndexFunc(s.witnesses, func(w *witness) bool { return w.answers == answers })
	if i < 0 || s.now().Sub(s.witnesses[i].askedAt) < rest {
		return
	}
	w := s.witnesses[i]
	s.witnesses = append(slices.Delete(s.witnesses, i, i+1), w)
	w.askedAt, w.cseq, w.missed = s.now(), w.cseq+1, w.missed+1
	if w.answers {
		s.unanswered = append(s.unanswered[max(0, len(s.unanswered)-maxWitnesses):], w.flow.Remote.Addr())
	}
	s.cfg.SendSIP(sip.Packet{Flow: w.flow, Data: w.options(s.view)})
}

func (w *witness) options(view *cluster.View) []byte {
	local := netip.AddrPortFrom(view.Advertised(w.flow.Local.Addr()), w.flow.Local.Port())
	target := "sip:" + w.flow.Remote.String()
	return sip.Lone{
		Method: sipgo.OPTIONS, Target: target, Transport: w.flow.Transport, SentBy: local, Branch: fmt.Sprintf("z9hG4bK%s-%d", w.callID, w.cseq),
		From: "sip:" + local.String(), To: target, CallID: w.callID, Seq: w.cseq,
	}.Bytes()
}

func (s *Server) probeAnswered(response *sipgo.Response) bool {
	if response.CSeq().MethodName != sipgo.OPTIONS {
		return false
	}
	i := slices.IndexFunc(s.witnesses, func(w *witness) bool { return w.callID == response.CallID().Value() })
	if i >= 0 {
		s.witnesses[i].missed, s.witnesses[i].answers = 0, true
		s.unanswered, s.answeredAt = nil, s.now()
		s.replaceCutOff()
	}
	return i >= 0
}

// lastInTouch is now, unless the ends have stopped answering: then a BYE may have gone unheard since.
func (s *Server) lastInTouch() time.Time {
	if len(s.unanswered) >= cutOffHosts {
		return s.answeredAt
	}
	return s.now()
}

func (s *Server) cutOff() bool {
	hosts := slices.Compact(slices.SortedFunc(slices.Values(s.unanswered), netip.Addr.Compare))
	return len(s.unanswered) >= cutOffProbes && len(hosts) >= cutOffHosts
}

// soleHolderCutOff reports whether one other server holds every address and is cut off. No server then has
// an end to ask, and any is worth a try.
func (s *Server) soleHolderCutOff() bool {
	var sole ident.Incarnation
	for _, address := range s.view.Addresses {
		if sole != 0 && address.Holder != sole {
			return false
		}
		sole = address.Holder
	}
	return s.view.Servers[sole].CutOff
}

// replaceCutOff fences the servers that ask for it. It is called just as an end has answered, so when
// several servers are cut off and no other is left, none is fenced.
func (s *Server) replaceCutOff() {
	for _, server := range s.view.SortedServers() {
		if server.CutOff && !server.Fenced && server.Incarnation != s.self {
			s.write(cluster.Fence(server))
		}
	}
}
