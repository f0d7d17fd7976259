package health

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

// A trunk's owner cannot tell a carrier that is down from a cut of its own way there, and every server's calls depend on
// that way. So a few others ask the carrier too, and the trunk's address moves if it answers them. If the address cannot
// move, the trunk takes another.
const (
	seconders = 3
	// The owner may be the last to hear from a carrier that has only just returned, by up to ownersLag.
	ownersLag = 5 * time.Second
	// probesAwaited is how many of the last probes may still be answered.
	probesAwaited = 2
)

var errNoCarrier = errors.New("the carrier of one of its trunks answers only other servers; check its route to that")

// opinion is what a server finds of the carrier of another's trunk.
type opinion struct {
	target
	answeredAt time.Time
}

// miss says which address a trunk had to leave, and when.
type miss struct {
	ip netip.Addr
	at time.Time
	// silences says that calls had their audio there, and pingShows that pings were lost too.
	silences, pingShows bool
}

// askOthersCarriers is a part of each round.
func (r *Reach) askOthersCarriers() {
	doubted := r.doubtedByOthers()
	if r.Now().Sub(r.secondedAt) < sampleEvery && slices.Equal(doubted, r.doubted) {
		return
	}
	r.doubted = doubted
	r.Entry.LostTrunks = slices.DeleteFunc(r.Entry.LostTrunks, r.mayHaveBack)
	maps.DeleteFunc(r.Entry.Misses, func(name string, m miss) bool { return r.Now().Sub(m.at) >= firstRest && r.mayHaveBack(name) })
	before := r.opinions
	r.secondedAt, r.opinions = r.Now(), map[string]*opinion{}
	for _, name := range slices.Sorted(maps.Keys(r.View.Trunks)) {
		trunk := r.View.Trunks[name]
		lost := slices.Contains(r.Entry.LostTrunks, name) || !r.Entry.Misses[name].at.IsZero()
		if !lost && !slices.Contains(doubted, name) && (!trunk.Down() || !r.seconds(r.View.Addresses[trunk.IP])) {
			continue
		}
		flows, own := r.Trunks.AllFlows(name), r.Addresses.Usable(cmp.Or(r.Entry.Misses[name].ip, trunk.IP))
		pings := len(own) == 0 && r.Entry.Misses[name].pingShows && r.Ping != nil
		if len(flows) == 0 || len(own) == 0 && !pings {
			continue
		}
		o := before[name]
		if o == nil {
			o = &opinion{target: target{callID: fmt.Sprintf("reach-%016x", r.Rand.Uint64())}}
		}
		r.opinions[name], o.flow, o.cseq = o, flows[int(o.cseq)%len(flows)], o.cseq+1
		if r.Now().Sub(o.answeredAt) > time.Duration(len(flows)+1)*sampleEvery {
			o.answers = false
		}
		if pings {
			r.ping(o.flow.Remote.Addr(), func() { o.answers, o.answeredAt = true, r.Now() })
			continue
		}
		o.flow.Local = netip.AddrPortFrom(own[0], o.flow.Local.Port())
		r.SendSIP(sip.Packet{Flow: o.flow, Data: o.options(r.View), Dial: r.TrunkHost(name)})
	}
	r.noteOpinions()
}

// doubtedByOthers returns the doubted trunks that this server is to ask. The trunk's own is, since a carrier may answer no other.
func (r *Reach) doubtedByOthers() (names []string) {
	for _, other := range r.View.Servers {
		for _, name := range other.Doubts {
			if other.Incarnation != r.Self && !other.Fenced && (r.sendsFrom(r.View.Trunks[name].IP) || r.seconds(cluster.Address{Holder: other.Incarnation, Fixed: true})) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// mayHaveBack reports whether a trunk that this server has lost would do no worse here than where it is. A server that has
// no way to ask is tried again in the end.
func (r *Reach) mayHaveBack(name string) bool {
	trunk, exists := r.View.Trunks[name]
	o := r.opinions[name]
	return !exists || o != nil && o.answers || trunk.Down() && r.Now().Sub(r.Entry.GaveUpAt) >= r.Entry.Rest ||
		o == nil && !r.Entry.GaveUpAt.IsZero() && r.Now().Sub(r.Entry.GaveUpAt) > awaitFor && len(r.Addresses.Usable(trunk.IP)) == 0
}

// seconds reports whether this server is one of the few that could serve an address's trunks and follow its holder in a ring.
func (r *Reach) seconds(address cluster.Address) bool {
	moves := r.View.CanMove(address)
	able := func(inc ident.Incarnation) bool {
		s, listed := r.View.Servers[inc]
		return listed && inc != address.Holder && s.Sound() && (!moves || s.CanServe(address))
	}
	ahead := 0
	for inc := range r.View.Servers {
		if inc-address.Holder < r.Self-address.Holder && able(inc) {
			if ahead++; ahead == seconders {
				return false
			}
		}
	}
	return able(r.Self)
}

// answeredOpinion takes the response if it is to such a probe. As for the owner, a 503 counts as none, and so does one that
// takes over 4 s. A carrier that is slow for all would else have its trunk passed from server to server.
func (r *Reach) answeredOpinion(response *sipgo.Response) bool {
	for _, o := range r.opinions {
		if o.callID == response.CallID().Value() {
			o.answers, o.answeredAt = response.StatusCode != sipgo.StatusServiceUnavailable && o.cseq-response.CSeq().SeqNo < probesAwaited, r.Now()
			r.noteOpinions()
			return true
		}
	}
	return false
}

func (r *Reach) noteOpinions() {
	r.Entry.Reaches = nil
	for _, name := range slices.Sorted(maps.Keys(r.opinions)) {
		if r.opinions[name].answers {
			r.Entry.Reaches = append(r.Entry.Reaches, name)
		}
	}
}

// lostCarrier is the owner's part. A carrier may have barred the address itself, so one that came with its trunk down
// is passed on only by the first heir of a holder that gave it up.
func (s *Serving) lostCarrier(address cluster.Address, t *tenure) error {
	t.outdone = nil
	for name, trunk := range s.View.Trunks {
		switch m := s.Entry.Misses[name]; {
		case trunk.IP != address.IP:
		case m.silences && m.at.After(t.since) && s.Now().Sub(m.at) < probeRest && t.refusals < silentTries && s.Plan.Relief(address) != 0:
			t.outdone, t.failedAt = []string{name}, s.Now().Add(-giveUpAfter-s.Slack) // Calls are silent, and others have been asked.
			return errNoCarrier
		case !trunk.Down():
			t.trunksWorked[name] = true
		case t.trunksWorked[name] || t.refusals == 1 || !s.View.CanMove(address):
			if s.View.ReachedByAny(name) {
				t.outdone = append(t.outdone, name)
			}
		}
	}
	switch t.outdoneAt = cmp.Or(t.outdoneAt, s.Now()); {
	case len(t.outdone) == 0 || !s.Service.Drawn(address.IP): // No answer comes to one on its way.
		t.outdoneAt = time.Time{}
	case s.Now().Sub(t.outdoneAt) <= ownersLag:
	case !s.View.CanMove(address):
		s.Entry.miss(miss{ip: address.IP, at: s.Now()}, t.outdone)
	case s.Plan.Relief(address) != 0:
		return errNoCarrier
	}
	return nil
}

// miss sends trunks and their audio to a server that their carriers answer.
func (e *Entry) miss(m miss, trunks []string) {
	if e.Misses == nil {
		e.Misses = map[string]miss{}
	}
	for _, name := range trunks {
		e.Misses[name] = m
	}
}
