package server

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
)

const (
	maxWitnesses = 64
	// A server that is short of witnesses calls up to recruits carriers and as many phones, once in recruitEvery.
	recruits     = 3
	recruitEvery = 2 * time.Second
)

// witnessing is whom the server can ask whether it reaches the outside: the ends of its addresses' calls and,
// when those do not do, carriers and registered phones.
type witnessing struct {
	witnesses   []*witness // Probed in turn, the next one first.
	recruitedAt time.Time
}

type witness struct {
	flow    sip.Flow
	callID  string
	cseq    uint32
	askedAt time.Time
	missed  int
	answers bool // It has answered a probe. Some ends ignore them.
}

// addWitness does nothing if there are limit already.
func (s *Server) addWitness(flow sip.Flow, limit int) {
	if len(s.witnesses) < limit && !slices.ContainsFunc(s.witnesses, func(w *witness) bool { return w.flow.Remote == flow.Remote }) {
		s.witnesses = slices.Insert(s.witnesses, 0, &witness{flow: flow, callID: fmt.Sprintf("reach-%016x", s.cfg.Rand.Uint64())})
	}
}

// recruit has room beyond maxWitnesses, since all of those may be the ones that have gone.
func (s *Server) recruit() {
	own := s.usableAddresses(netip.Addr{})
	if len(own) == 0 || s.now().Sub(s.recruitedAt) < recruitEvery {
		return
	}
	s.recruitedAt = s.now()
	add := func(flows []sip.Flow) {
		for _, flow := range flows {
			s.addWitness(flow, maxWitnesses+2*recruits)
		}
	}
	add(s.carriers(own[0]))
	s.cfg.SamplePhones(recruits, func(flows []sip.Flow) { s.cfg.Loop.Post(func() { add(flows) }) })
}

// carriers returns flows to a few trunks. One that is pinned to another server is asked from the given address,
// unless that would take a connection.
func (s *Server) carriers(from netip.Addr) (flows []sip.Flow) {
	for _, name := range slices.Sorted(maps.Keys(s.view.Trunks)) {
		ways := s.cfg.Trunks.Flows(name)
		if len(ways) == 0 {
			continue
		}
		if flow := ways[0]; s.holds(flow.Local.Addr()) {
			flows = append(flows, flow)
		} else if flow.Transport == sip.UDP {
			flow.Local = netip.AddrPortFrom(from, flow.Local.Port())
			flows = append(flows, flow)
		}
	}
	s.cfg.Rand.Shuffle(len(flows), func(i, j int) { flows[i], flows[j] = flows[j], flows[i] })
	return flows[:min(len(flows), recruits)]
}

// askNext probes the first of the chosen witnesses, if it has had its rest, and returns it.
func (s *Server) askNext(chosen func(*witness) bool, rest time.Duration) *witness {
	i := slices.IndexFunc(s.witnesses, chosen)
	if i < 0 || s.now().Sub(s.witnesses[i].askedAt) < rest {
		return nil
	}
	w := s.witnesses[i]
	s.witnesses = append(slices.Delete(s.witnesses, i, i+1), w)
	w.askedAt, w.cseq, w.missed = s.now(), w.cseq+1, w.missed+1
	s.cfg.SendSIP(sip.Packet{Flow: w.flow, Data: w.options(s.view)})
	return w
}

func (w *witness) options(view *cluster.View) []byte {
	local := netip.AddrPortFrom(view.Advertised(w.flow.Local.Addr()), w.flow.Local.Port())
	target := "sip:" + w.flow.Remote.String()
	return sip.Lone{
		Method: sipgo.OPTIONS, Target: target, Transport: w.flow.Transport, SentBy: local, Branch: fmt.Sprintf("z9hG4bK%s-%d", w.callID, w.cseq),
		From: "sip:" + local.String(), To: target, CallID: w.callID, Seq: w.cseq,
	}.Bytes()
}

// probeAnswered takes the response if it is a witness's. Any status will do.
func (s *Server) probeAnswered(response *sipgo.Response) bool {
	if response.CSeq().MethodName != sipgo.OPTIONS {
		return false
	}
	i := slices.IndexFunc(s.witnesses, func(w *witness) bool { return w.callID == response.CallID().Value() })
	if i >= 0 {
		s.witnesses[i].missed, s.witnesses[i].answers, s.probesWork = 0, true, true
		s.touched()
	}
	return i >= 0
}
