package health

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

const (
	// limpingProof is the least that a server which limped must be without trouble. It outlasts any measurement.
	limpingProof = 5 * time.Second
	// PartedProof is the same for a group, so that a link between sites which flaps does not move half the calls each time.
	PartedProof = time.Minute
)

// Findings are what the server's detectors have found. They decide nothing.
type Findings struct {
	// Links is what Links has measured, and TroubledAt when that last may have been this server's fault.
	Links      cluster.LinkHealth
	TroubledAt time.Time
	// Ends, ProbesWork and Tries, those of the holders before it, are Reach's.
	// RetryAt is when a server that is drained as Unanswered tries again.
	Ends       cluster.Ends
	ProbesWork bool
	Tries      uint8
	RetryAt    time.Time
	// Reaches and Doubts are Reach's too, and so is StillCutOff, which says that it awaits Landmarks.
	Reaches, Doubts []string
	StillCutOff     bool
	// FaultSince is zero while Serving finds no fault. For Rest after it has given an address up, the server wants none.
	FaultSince, GaveUpAt time.Time
	Rest                 time.Duration
	// LostTrunks are those for which Serving has given an address up, until Reach finds that their carriers answer again.
	LostTrunks []string
	// Misses is the same for trunks whose anchors must keep off this server, or that had to leave an address which cannot move.
	Misses map[string]miss
	// Unrouted is Serving's too.
	Unrouted string
	// Stored says that the store has taken a heartbeat of this incarnation.
	Stored bool
	// MixersFull and Anchors are the relay's.
	MixersFull bool
	Anchors    int
	// NoStandby follows from the audio engine.
	NoStandby bool
}

// Entry publishes the findings in the server's entry, with the standing that follows from them.
type Entry struct {
	*part.Env
	Findings

	Outages *Outages
	// SteadyAfter is how long the server must have had its lease, and no trouble, before it asks for work.
	SteadyAfter time.Duration
	// Located has the server's Place and Segments.
	Located cluster.Server
	Raise   func(trouble.Kind, string)

	linksAt time.Time // When Links were last published.
}

// Publish is called every ProbeEvery, and by a detector that cannot wait so long.
func (e *Entry) Publish() {
	if !e.Outages.Leased() || !e.View.Live(e.Self) {
		return
	}
	was := e.View.Servers[e.Self]
	self := was
	self.Place, self.Segments = e.Located.Place, e.Located.Segments
	self.Ends, self.ProbesWork, self.Reaches = e.Ends, e.ProbesWork, e.Reaches
	self.Misses, self.Doubts = slices.Sorted(maps.Keys(e.Misses)), e.Doubts
	self.MixersFull, self.Unrouted, self.NoStandby = e.MixersFull, e.Unrouted, e.NoStandby
	self.Load = e.load(was.Load)
	if self.Tries = 0; e.Ends.Silent() {
		self.Tries = e.Tries + 1
	}
	publishes := !was.Standing.SetAside() || was.Standing == cluster.Parted
	// Each write spoils a fence that is on its way. So hints only grow while the links are the same, and nothing is added
	// to the finding of a cut until that has had time to be decided.
	cut := len(silentPeers(was.Health)) > 1 && e.Now().Sub(e.linksAt) < e.Allow(settleTime, 4*part.WriteTrips) && slices.Equal(silentPeers(e.Links), silentPeers(was.Health))
	// Every node reads each write, and in a common stall every server's findings change all the time. A fence waits for all the slack.
	rested := e.Now().Sub(e.linksAt) >= e.Slack/2
	if publishes && !cut && rested && e.addsTo(was.Health) {
		self.Health, e.linksAt = e.Links, e.Now()
	}
	calm := e.Now().Sub(txn.Latest(e.Outages.steadySince(), e.TroubledAt))
	if self.Standing = decide(e.View, was, e.Findings, e.Now(), calm, e.SteadyAfter); was.Standing == cluster.Unanswered {
		self.Draining = self.Standing == cluster.Unanswered
	}
	if e.name(self.Standing); !reflect.DeepEqual(self, was) && !e.Root.Writes(self.Key()) {
		if self.Standing != was.Standing {
			e.Log.Info("the server's standing has changed", "standing", self.Standing.String())
		}
		e.Root.Write(cluster.Update(self))
	}
}

// load changes seldom, since every node reads each write, and never in a takeover, whose deal it would change.
func (e *Entry) load(was cluster.Load) cluster.Load {
	now := was.Follow(e.Anchors)
	if now == was || e.View.Level < level.Five || e.Slack > 0 || slices.ContainsFunc(e.View.SortedServers(), func(s cluster.Server) bool { return s.Fenced }) {
		return was
	}
	return now
}

// addsTo reports whether the links' findings are worth a write.
func (e *Entry) addsTo(had cluster.LinkHealth) bool {
	found := e.Links
	return !slices.Equal(found.Links, had.Links) || found.Shaky > had.Shaky || found.SlowStore && !had.SlowStore ||
		found.Roomy != had.Roomy && (had.Roomy || e.Now().Sub(e.linksAt) >= limpingProof)
}

// decide is the one rule for a server's own standing. Calm is how long it has had its lease and no trouble.
// Only other servers make it Unanswered, Parted or Limping, since only they can know that they would do better.
func decide(view *cluster.View, self cluster.Server, f Findings, now time.Time, calm, steadyAfter time.Duration) cluster.Standing {
	another := func(is func(cluster.Server) bool) bool {
		return slices.ContainsFunc(view.SortedServers(), func(s cluster.Server) bool { return s.Incarnation != self.Incarnation && is(s) })
	}
	// Servers that limp may not reach each other, so the oldest takes all.
	limpsLess := func(s cluster.Server) bool {
		return s.Stays() && (s.Standing != cluster.Limping || s.Incarnation < self.Incarnation)
	}
	doesBetter := func(s cluster.Server) bool { return s.Relieves() && !s.NeedsAnyRelief() }
	// While it takes a site's work across the cut it stays parted, since a cut between steady servers replaces one side.
	relieves := slices.ContainsFunc(self.Health.Links, func(l cluster.BadLink) bool { return view.Live(l.Peer) && view.DrainsRound(l.Peer, self.Incarnation) })
	faulty, rested := !f.FaultSince.IsZero(), now.Sub(f.GaveUpAt)
	switch was := self.Standing; {
	case was == cluster.Unanswered && (f.RetryAt.IsZero() || now.Before(f.RetryAt) || f.StillCutOff) && another(doesBetter),
		was == cluster.Parted && calm < max(steadyAfter, PartedProof) && (another(cluster.Server.Sound) || view.BeyondCut(self)) && !holdsAny(view, self.Incarnation),
		was == cluster.Parted && relieves,
		was == cluster.Limping && calm < max(steadyAfter, limpingProof) && another(limpsLess),
		was == cluster.Unfit && (faulty || !f.Stored): // One that joins as unfit follows an incarnation whose writes hung.
		return was
	case faulty && now.Sub(f.FaultSince) >= unfitAfter, rested < f.Rest/4 && another(cluster.Server.Stays):
		return cluster.Unfit
	// A parted server that is needed early is steady, or it would hand its addresses back to servers that have only just returned.
	case was == cluster.Steady, was == cluster.Parted, !faulty && rested >= f.Rest && len(f.LostTrunks) == 0 && !f.StillCutOff && calm >= steadyAfter:
		return cluster.Steady
	}
	return cluster.OnProbation
}

func silentPeers(health cluster.LinkHealth) []cluster.BadLink {
	return slices.DeleteFunc(slices.Clone(health.Links), func(link cluster.BadLink) bool { return link.Fault != cluster.NoAudio })
}

func holdsAny(view *cluster.View, server ident.Incarnation) bool {
	return slices.ContainsFunc(view.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == server })
}

func (e *Entry) name(standing cluster.Standing) {
	switch standing {
	case cluster.Unanswered:
		e.Raise(CutOff, "the few phones and carriers that it could probe did not answer, so other servers have its work for a while")
	case cluster.Parted:
		e.Raise(SetAside, "it was replaced with a group of servers that lost their links to the others, and gets no work until those have been good for a minute or more")
	case cluster.Limping:
		e.Raise(SetAside, "it was replaced for a bad link or a lack of CPU, and gets no work until that has been over for a while")
	default:
	}
}
