package health

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/media"
	"stayline/internal/sip"
)

// Any server may anchor a carrier's audio, and so depends on its own way there. It probes the carrier while it does. If that
// has answered and stops, the server says that it doubts the trunk, and others ask too. If they get answers, it misses the trunk.
const (
	// A carrier is doubted after doubtAfter, in which it is asked again every askAgain. So it is while others get answers.
	doubtAfter, askAgain = 900 * time.Millisecond, 300 * time.Millisecond
	// One that has never answered this server may answer only the trunk's address, and is seldom asked.
	askSeldom = 30 * time.Second
	// A carrier's anchors are gone when none has reported for anchoredFor.
	anchoredFor = 2 * media.ReportEvery
)

// carrierWay leads to one carrier, which may have several trunks.
type carrierWay struct {
	target
	// anchoredAt is when an anchor of each of its trunks last reported, and local is the address of the last.
	anchoredAt map[string]time.Time
	local      netip.Addr
	// silentSince is the time of the first probe without an answer, and outdoneAt since when another server has had answers.
	silentSince, outdoneAt time.Time
	// pinged says that a ping has been answered during that silence, so that none can show its end.
	pinged bool
	// pinned says that it was last asked from the trunk's own address.
	pinned bool
}

// NoteAnchor is called for each report of a carrier's anchor.
func (r *Reach) NoteAnchor(trunk string, ip netip.Addr) {
	hosts := r.View.Trunks[trunk].Hosts
	if len(hosts) == 0 || r.View.Level < level.Four {
		return
	}
	key := hosts[0].Remote
	for _, host := range hosts {
		if host.Remote.Compare(key) < 0 {
			key = host.Remote
		}
	}
	w := r.anchored[key]
	if w == nil {
		w = &carrierWay{target: target{callID: fmt.Sprintf("reach-%x-%x", uint64(r.Self), r.ways.probes)}, anchoredAt: map[string]time.Time{}}
		r.anchored[key], r.ways.probes = w, r.ways.probes+1
	}
	w.anchoredAt[trunk], w.local = r.Now(), ip
}

// probeAnchored is a part of each round.
func (r *Reach) probeAnchored() {
	r.Entry.Doubts = nil
	for _, key := range slices.SortedFunc(maps.Keys(r.anchored), netip.AddrPort.Compare) {
		w := r.anchored[key]
		maps.DeleteFunc(w.anchoredAt, func(_ string, at time.Time) bool { return r.Now().Sub(at) > anchoredFor })
		trunks := slices.Sorted(maps.Keys(w.anchoredAt))
		if len(trunks) == 0 || !r.sendsFrom(w.local) || !r.arrived(w.local, arrivalTime) || r.Outages.Suspended() || r.Outages.catchingUp() {
			if w.silentSince, w.outdoneAt = (time.Time{}), (time.Time{}); len(trunks) == 0 && r.Now().Sub(w.askedAt) > awaitFor {
				delete(r.anchored, key)
			}
			continue
		}
		r.judgeAnchored(w, trunks)
		if r.Now().Sub(w.askedAt) >= w.rest(r.Now()) {
			r.askAnchored(w, trunks[0])
		}
	}
	slices.Sort(r.Entry.Doubts)
}

func (w *carrierWay) rest(now time.Time) time.Duration {
	switch {
	case !w.answers && w.missed >= doubtProbes:
		return askSeldom
	case w.silentSince.IsZero():
		return probeRest
	case now.Sub(w.silentSince) < ownersLag || now.Sub(w.outdoneAt) < ownersLag:
		return askAgain
	}
	return sampleEvery
}

// judgeAnchored leaves a server that no end answers to judgeReach. After a carrier's return, a connection's next try may take
// as long again as it has been silent, so the others must have had answers for that long.
func (r *Reach) judgeAnchored(w *carrierWay, trunks []string) {
	if !w.answers || w.silentSince.IsZero() || r.Now().Sub(w.silentSince) < doubtAfter+r.Slack || len(r.unanswered) >= doubtProbes {
		w.outdoneAt = time.Time{}
		return
	}
	r.Entry.Doubts = append(r.Entry.Doubts, trunks...)
	if w.outdoneAt = cmp.Or(w.outdoneAt, r.Now()); !slices.ContainsFunc(trunks, r.View.ReachedByAny) {
		w.outdoneAt = time.Time{}
	} else if r.Now().Sub(w.outdoneAt) >= min(w.outdoneAt.Sub(w.silentSince), ownersLag) {
		r.Entry.miss(miss{ip: w.local, at: r.Now(), silences: true, pingShows: !w.pinged}, trunks)
	}
}

// askAnchored keeps to the host that has answered, and tries each in a silence. It opens no connection, and pings instead.
func (r *Reach) askAnchored(w *carrierWay, trunk string) {
	flows := r.Trunks.AllFlows(trunk)
	if len(flows) == 0 {
		return
	}
	turn := max(0, slices.IndexFunc(flows, func(f sip.Flow) bool { return f.Remote == w.flow.Remote }))
	if !w.silentSince.IsZero() {
		turn++
	}
	w.flow, w.askedAt, w.cseq, w.missed = flows[turn%len(flows)], r.Now(), w.cseq+1, w.missed+1
	pinned := r.sendsFrom(w.flow.Local.Addr())
	if w.pinned && !pinned { // It may answer no other.
		w.answers, w.silentSince = false, time.Time{}
	}
	silent := !w.silentSince.IsZero()
	if w.pinned = pinned; !pinned {
		w.flow.Local = netip.AddrPortFrom(w.local, w.flow.Local.Port())
	}
	w.silentSince = cmp.Or(w.silentSince, r.Now())
	switch host := w.flow.Remote.Addr(); {
	case pinned || w.flow.Transport == sip.UDP:
		r.SendSIP(sip.Packet{Flow: w.flow, Data: w.options(r.View), Dial: r.TrunkHost(trunk)})
		if silent && w.answers && r.Ping != nil {
			r.ping(host, func() { w.pinged = !w.silentSince.IsZero() })
		}
	case r.Ping != nil:
		r.ping(host, w.answered)
	}
}

func (w *carrierWay) answered() {
	w.answers, w.missed, w.silentSince, w.pinged = true, 0, time.Time{}, false
}

// answeredAnchored takes the response if it is to such a probe. Any status shows that the way works.
func (r *Reach) answeredAnchored(response *sipgo.Response) bool {
	for _, w := range r.anchored {
		if w.callID == response.CallID().Value() {
			w.answered()
			return true
		}
	}
	return false
}
