package health

import (
	"cmp"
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
	maxTargets = 64
	// A server that is short of targets picks up to manyHosts phones, once in sampleEvery, and in need sampleSize carriers.
	sampleSize  = 3
	sampleEvery = 2 * time.Second
	// While a silence counts against it, it looks more often: the phones may have come back on other flows.
	resampleEvery = 2 * ProbeEvery
)

// target is an end that is probed with OPTIONS.
type target struct {
	flow                sip.Flow
	callID              string
	cseq                uint32
	askedAt             time.Time
	missed              int
	roundTrip, quickest time.Duration
	answers             bool // It has answered a probe. Some ends ignore them.
}

// addTarget does nothing if the end is one already, or if there are limit.
func (r *Reach) addTarget(flow sip.Flow, limit int) {
	if len(r.targets) < limit && r.sendsFrom(flow.Local.Addr()) && !slices.ContainsFunc(r.targets, func(t *target) bool { return t.flow.Remote == flow.Remote }) {
		r.targets = slices.Insert(r.targets, 0, &target{flow: flow, callID: fmt.Sprintf("reach-%016x", r.Rand.Uint64())})
	}
}

// sampleTargets has room beyond maxTargets, since all of those may be the ones that have gone.
func (r *Reach) sampleTargets(urgent bool) {
	own := r.Addresses.Usable(netip.Addr{})
	if len(own) == 0 || r.Now().Sub(r.sampledAt[urgent]) < sampleEvery {
		return
	}
	r.sampledAt[urgent] = r.Now()
	if urgent {
		r.addSample(r.carriers())
	} else if r.answeringEnds() < cutOffEnds { // So few could not show a cut, which would take its trunks from all servers.
		own := r.ownCarriers()
		r.addSample(own[:min(len(own), sampleSize)])
	}
	r.samplePhones()
}

func (r *Reach) samplePhones() {
	r.phonesSampledAt = r.Now()
	r.SamplePhones(manyHosts, func(flows []sip.Flow) { r.Loop.Post(func() { r.addSample(flows) }) })
}

func (r *Reach) addSample(flows []sip.Flow) {
	for _, flow := range flows {
		r.addTarget(flow, maxTargets+sampleSize+manyHosts)
	}
}

// carriers returns flows to a few trunks. One that is pinned to another server is asked from one of our addresses,
// unless that would take a connection.
func (r *Reach) carriers() (flows []sip.Flow) {
	for _, name := range slices.Sorted(maps.Keys(r.View.Trunks)) {
		ways := r.Trunks.Flows(name)
		if len(ways) == 0 {
			continue
		}
		if flow := ways[0]; r.sendsFrom(flow.Local.Addr()) {
			flows = append(flows, flow)
		} else if own := r.Addresses.Usable(flow.Remote.Addr()); len(own) > 0 && flow.Transport == sip.UDP {
			flow.Local = netip.AddrPortFrom(own[0], flow.Local.Port())
			flows = append(flows, flow)
		}
	}
	r.Rand.Shuffle(len(flows), func(i, j int) { flows[i], flows[j] = flows[j], flows[i] })
	return flows[:min(len(flows), sampleSize)]
}

// ownCarriers returns a flow for each trunk on the server's addresses whose carrier is known to answer probes.
func (r *Reach) ownCarriers() (flows []sip.Flow) {
	for _, name := range slices.Sorted(maps.Keys(r.View.Trunks)) {
		trunk := r.View.Trunks[name]
		if !r.sendsFrom(trunk.IP) {
			continue
		}
		for _, flow := range r.Trunks.AllFlows(name) {
			if slices.ContainsFunc(trunk.Hosts, func(h cluster.TrunkHost) bool {
				return h.Remote == flow.Remote && h.Answered && h.Health == cluster.HostUp
			}) {
				flows = append(flows, flow)
				break
			}
		}
	}
	return flows
}

// trunkIsSilent reports whether one of those is among the ends that have not answered.
func (r *Reach) trunkIsSilent() bool {
	return slices.ContainsFunc(r.ownCarriers(), func(flow sip.Flow) bool { return slices.Contains(r.unanswered, flow.Remote) })
}

func (r *Reach) answeringEnds() (ends int) {
	for _, t := range r.targets {
		if t.answers {
			ends++
		}
	}
	return ends
}

// askNext probes the first of the chosen targets, if it has had its rest, and returns it.
func (r *Reach) askNext(chosen func(*target) bool, rest time.Duration) *target {
	i := slices.IndexFunc(r.targets, chosen)
	if i < 0 || r.Now().Sub(r.targets[i].askedAt) < rest {
		return nil
	}
	t := r.targets[i]
	r.targets = append(slices.Delete(r.targets, i, i+1), t)
	r.ask(t)
	return t
}

func (r *Reach) ask(t *target) {
	t.askedAt, t.cseq, t.missed = r.Now(), t.cseq+1, t.missed+1
	r.SendSIP(sip.Packet{Flow: t.flow, Data: t.options(r.View)})
	if r.Entry.ProbesWork {
		r.OnProbe(t.flow)
	}
}

func (t *target) options(view *cluster.View) []byte {
	local := netip.AddrPortFrom(view.Advertised(t.flow.Local.Addr()), t.flow.Local.Port())
	target := "sip:" + t.flow.Remote.String()
	return sip.Lone{
		Method: sipgo.OPTIONS, Target: target, Transport: t.flow.Transport, SentBy: local, Branch: fmt.Sprintf("z9hG4bK%s-%d", t.callID, t.cseq),
		From: "sip:" + local.String(), To: target, CallID: t.callID, Seq: t.cseq,
	}.Bytes()
}

// Answered takes the response if it is a target's. Any status will do.
func (r *Reach) Answered(response *sipgo.Response) bool {
	if response.CSeq().MethodName != sipgo.OPTIONS {
		return false
	}
	i := slices.IndexFunc(r.targets, func(t *target) bool { return t.callID == response.CallID().Value() })
	if i >= 0 {
		t := r.targets[i]
		t.missed, t.answers, t.roundTrip, r.Entry.ProbesWork = 0, true, r.Now().Sub(t.askedAt), true
		if r.answeredLate = response.CSeq().SeqNo != t.cseq; !r.answeredLate {
			t.quickest = min(t.roundTrip, cmp.Or(t.quickest, t.roundTrip))
			r.answeredLate = t.roundTrip > t.quickest+quietRounds*surveyEvery
		}
		r.OnAnswer(t.flow)
		r.tryLandmark(t.flow.Remote.Addr())
		r.touched()
	}
	return i >= 0 || r.answeredOpinion(response) || r.answeredAnchored(response)
}
