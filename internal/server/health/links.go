package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/server/part"
)

// The troubles that a server's measurements name.
const (
	AudioLink      trouble.Kind = "audio_link"
	SignallingLink trouble.Kind = "signalling_link"
	StoreLink      trouble.Kind = "store_link"
	Starved        trouble.Kind = "starved"
	PeerStarved    trouble.Kind = "peer_starved"
	SetAside       trouble.Kind = "set_aside"
)

const (
	// settleTime lets the other servers publish what they see, and lets one take back what a stall made it see.
	settleTime = 700 * time.Millisecond
	// proofTime is the least that a server which was set aside must be without trouble. It outlasts any measurement.
	proofTime = 5 * time.Second
	// noticeTime is the longest that a connection between servers takes to be found blocked.
	noticeTime = 3 * time.Second
	// A link that loses shakyLoss hints at which end is at fault. One that loses deadLoss carries no speech.
	shakyLoss, deadLoss = 0.06, 0.8
)

// Vitals is what the node measures outside the server's loop, so that a busy loop is not taken for a bad link.
type Vitals struct {
	media.Vitals
	// Unconnected lists the servers to or from which no connection can be made.
	Unconnected []ident.Incarnation
}

// LinksConfig is what a Links needs.
type LinksConfig struct {
	*part.Env
	Outages *Outages
	// SteadyAfter is how long a server must have been without trouble before it asks for work back.
	SteadyAfter time.Duration
	Vitals      func() Vitals
	SlowStore   func() bool
	Raise       func(trouble.Kind, string)
}

// Links names and publishes the server's bad links, replaces the server that findCulprit blames, and keeps one that
// was so replaced from work while its trouble lasts.
type Links struct {
	LinksConfig

	troubledAt  time.Time // When the server last had a trouble of its own.
	judged      *cluster.View
	verdict     verdict
	blamedSince time.Time
	// unconnected has the servers that cannot be connected to, each with when that was found.
	unconnected map[ident.Incarnation]time.Time
}

// NewLinks returns a Links that does nothing until Check.
func NewLinks(cfg LinksConfig) *Links { return &Links{LinksConfig: cfg} }

// BlockedSince returns from when a server may have been unable to pass the ends' messages on to this one, or zero.
func (l *Links) BlockedSince(inc ident.Incarnation) time.Time {
	if found, blocked := l.unconnected[inc]; blocked {
		return found.Add(-noticeTime)
	}
	return time.Time{}
}

// Sound reports whether the server has no reason to refuse work.
func (l *Links) Sound() bool {
	return !l.View.Servers[l.Self].Limping && (l.troubledAt.IsZero() || l.Now().Sub(l.troubledAt) >= l.SteadyAfter)
}

// Check is called every ProbeEvery.
func (l *Links) Check() {
	self := l.View.Servers[l.Self]
	if !l.Outages.Leased() || !l.View.Live(l.Self) {
		l.blamedSince = l.Now()
		return
	}
	vitals := l.Vitals()
	unconnected := map[ident.Incarnation]time.Time{}
	for _, inc := range vitals.Unconnected {
		unconnected[inc] = cmp.Or(l.unconnected[inc], l.Now())
	}
	l.unconnected = unconnected
	health := l.assess(vitals)
	l.name(vitals, health)
	if vitals.Starved || slices.ContainsFunc(health.Links, l.mayBeOwnFault) {
		l.troubledAt = l.Now()
	}
	if self.Limping {
		l.proveItself(self)
		return
	}
	// Hints only grow while the links are the same, since each write spoils a fence that is on its way.
	if was := self.Health; !slices.Equal(health.Links, was.Links) || health.Shaky > was.Shaky || health.SlowStore && !was.SlowStore {
		self.Health = health
		l.Root.Write(cluster.Update(self))
	}
	l.replace(vitals.Late)
}

// assess returns what there is to publish.
func (l *Links) assess(vitals Vitals) (health cluster.LinkHealth) {
	troubled := func(q media.LinkQuality) bool { return q.Bad || q.PeerStarved }
	if len(vitals.Unconnected) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(vitals.Links)), troubled) {
		return health
	}
	workers := working(l.View)
	for _, peer := range slices.Sorted(maps.Keys(workers)) {
		quality, fault := vitals.Links[peer], cluster.LinkFault("")
		switch {
		case quality.Bad && quality.Loss >= deadLoss:
			fault = cluster.NoAudio
		case quality.PeerStarved:
			fault = cluster.PeerStarved
		case quality.Bad:
			fault = cluster.LossyAudio
		}
		if fault != "" {
			health.Links = append(health.Links, cluster.BadLink{Peer: peer, Fault: fault})
		}
		if slices.Contains(vitals.Unconnected, peer) && !quality.PeerStarved {
			health.Links = append(health.Links, cluster.BadLink{Peer: peer, Fault: cluster.NoSignalling})
		}
	}
	if len(health.Links) == 0 {
		return cluster.LinkHealth{}
	}
	for peer, quality := range vitals.Links {
		// A link to a server that is set aside replaces nobody, but is a hint like any other: that server may have
		// gone for this one's fault, and may keep the marks that an heir must fetch.
		_, works := workers[peer]
		if aside := l.View.Live(peer) && l.View.Servers[peer].Limping; (works || aside) && quality.Loss >= shakyLoss {
			health.Shaky++
		}
	}
	health.SlowStore = l.SlowStore()
	return health
}

// mayBeOwnFault is false where the other end is the likelier cause, so that a wrong choice between two is undone.
func (l *Links) mayBeOwnFault(link cluster.BadLink) bool {
	return link.Fault != cluster.PeerStarved && (l.SlowStore() || !l.View.Servers[link.Peer].Health.SlowStore)
}

func (l *Links) name(vitals Vitals, health cluster.LinkHealth) {
	details := map[trouble.Kind][]string{}
	for _, link := range health.Links {
		switch peer := l.View.Servers[link.Peer]; link.Fault {
		case cluster.NoSignalling:
			details[SignallingLink] = append(details[SignallingLink], fmt.Sprintf("a connection to %s (TCP %s) or from it cannot be made", peer.Name, peer.Endpoint.For(ident.PeerLink)))
		case cluster.LossyAudio, cluster.NoAudio:
			details[AudioLink] = append(details[AudioLink],
				fmt.Sprintf("%.0f%% of its round trips to %s (UDP %s) are lost", 100*vitals.Links[link.Peer].Loss, peer.Name, peer.Endpoint.For(ident.MediaLink)))
		}
	}
	for inc, quality := range vitals.Links {
		if quality.PeerStarved { // Whether it has work or not, it may be too slow to say so.
			details[PeerStarved] = append(details[PeerStarved], fmt.Sprintf("other programs keep %s from its cores", l.View.Servers[inc].Name))
		}
	}
	if vitals.Starved {
		details[Starved] = []string{"other programs keep it from its cores"}
	}
	if l.View.Servers[l.Self].Limping {
		details[SetAside] = []string{"it was replaced for a bad link or a lack of CPU, and gets no work until that has been over for a while"}
	}
	for _, kind := range slices.Sorted(maps.Keys(details)) {
		l.Raise(kind, strings.Join(slices.Sorted(slices.Values(details[kind])), "; "))
	}
}

// proveItself ends the server's time aside once its trouble is over, or if no better server is left.
func (l *Links) proveItself(self cluster.Server) {
	wait := max(l.SteadyAfter, proofTime)
	over := l.Now().Sub(l.Outages.leaseSince) >= wait && l.Now().Sub(l.troubledAt) >= wait
	better := slices.ContainsFunc(l.View.SortedServers(), func(other cluster.Server) bool {
		return !other.Fenced && !other.Draining && (!other.Limping || other.Incarnation < l.Self)
	})
	if over || !better {
		self.Limping, self.Steady = false, over
		l.Root.Write(cluster.Update(self))
	}
}

// replace fences the culprit once it has been the same for settleTime. A server that is late itself leaves that
// to others: if all are, the cause is common.
func (l *Links) replace(late bool) {
	if l.judged != l.View {
		next := findCulprit(l.View)
		if next.culprit != l.verdict.culprit {
			l.blamedSince = l.Now()
		}
		l.judged, l.verdict = l.View, next
	}
	if l.verdict.culprit == 0 || l.verdict.culprit == l.Self || late || l.Now().Sub(l.blamedSince) < settleTime {
		return
	}
	culprit, peer := l.View.Servers[l.verdict.culprit], l.View.Servers[l.verdict.peer]
	if l.Root.Writes(culprit.Key()) {
		return
	}
	l.Log.Warn("replacing a server that limps", "server", culprit.Name, "against", peer.Name, "its_links", culprit.Health.Links, "peers_links", peer.Health.Links)
	l.Root.Write(cluster.SetAside(culprit, peer))
}
