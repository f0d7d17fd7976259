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
	"stayline/internal/cluster/peer"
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
	// WatchEvery is the pace of probes on a link that has missed one.
	WatchEvery = 20 * time.Millisecond
	// settleTime lets the other servers publish what they see, and lets one take back what a stall made it see.
	settleTime = 700 * time.Millisecond
	// noticeTime is the longest that a connection between servers takes to be found blocked, from its next ping.
	noticeTime = 2600 * time.Millisecond
	// A starved server tells every other the same, so only the starvedReporters that follow it in a ring publish that.
	starvedReporters = 5
	// A link that loses shakyLoss hints at which end is at fault. One that loses deadLoss carries no speech.
	shakyLoss, deadLoss = 0.06, 0.8
)

// Vitals is what the node measures outside the server's loop, so that a busy loop is not taken for a bad link.
type Vitals struct {
	media.Vitals
	// Unconnected lists the servers to or from which no connection can be made.
	Unconnected []ident.Incarnation
	// Slack is for part.Env.
	Slack time.Duration
}

// LinksConfig is what a Links needs.
type LinksConfig struct {
	*part.Env
	Outages   *Outages
	Entry     *Entry
	Vitals    func() Vitals
	SlowStore func() bool
	// HalfEmpty reports whether the server runs at most half the calls that it may.
	HalfEmpty func() bool
	Raise     func(trouble.Kind, string)
	// Patience is how long a stalled server is waited for. Its links look dead for as long.
	Patience time.Duration
	// Reported reports whether the grantors have found that a server's lease has run out.
	Reported func(ident.Incarnation) bool
}

// Links finds and names the server's bad links, and replaces the servers that findCulprit names.
type Links struct {
	LinksConfig

	judged      *cluster.View
	verdict     verdict
	blamedSince time.Time
	late        bool // As of the last Check.
	swamped     bool
	// unconnected has the servers that cannot be connected to, each with when that was found.
	unconnected map[ident.Incarnation]time.Time
	// unheard has those whose audio link is silent or bad, each with the last Check before that was found.
	unheard   map[ident.Incarnation]time.Time
	checkedAt time.Time
}

// NewLinks returns a Links that does nothing until Check.
func NewLinks(cfg LinksConfig) *Links { return &Links{LinksConfig: cfg} }

// BlockedSince returns from when a server may have been unable to pass the ends' messages on to this one, or zero.
func (l *Links) BlockedSince(inc ident.Incarnation) time.Time {
	if found, blocked := l.unconnected[inc]; blocked {
		return found.Add(-noticeTime - peer.PingEvery(len(l.View.Servers)))
	}
	// The audio link shows a cut sooner, and may have the server replaced before its connections are missed.
	if standing := l.View.Servers[inc].Standing; standing == cluster.Limping || standing == cluster.Parted {
		return l.unheard[inc]
	}
	return time.Time{}
}

// Check is called every ProbeEvery.
func (l *Links) Check() {
	if !l.Outages.Leased() || !l.View.Live(l.Self) || l.Outages.thawing() {
		l.blamedSince = l.Now()
		return
	}
	vitals := l.Vitals()
	l.RoundTrip, l.Slack = 0, vitals.Slack
	for _, quality := range vitals.Links {
		l.RoundTrip = max(l.RoundTrip, quality.RoundTrip)
	}
	unconnected := map[ident.Incarnation]time.Time{}
	for _, inc := range vitals.Unconnected {
		unconnected[inc] = cmp.Or(l.unconnected[inc], l.Now())
	}
	unheard := map[ident.Incarnation]time.Time{}
	for inc, quality := range vitals.Links {
		if quality.Silent || quality.Bad {
			unheard[inc] = cmp.Or(l.unheard[inc], l.checkedAt)
		}
	}
	l.unconnected, l.unheard, l.checkedAt = unconnected, unheard, l.Now()
	health := l.assess(vitals)
	l.name(vitals, health)
	if vitals.Starved || slices.ContainsFunc(health.Links, l.mayBeOwnFault) {
		l.Entry.TroubledAt = l.Now()
	}
	l.Entry.Links, l.Entry.MixersFull, l.Entry.Anchors = health, vitals.MixersFull, vitals.Anchors
	l.late, l.swamped = vitals.Late, vitals.Swamped
	l.replace()
}

// Swamped is what the last Check found of media.Vitals.Swamped.
func (l *Links) Swamped() bool { return l.swamped }

// Watch is called every WatchEvery where there are sites. It is Check and Publish, while a working server's link is silent.
func (l *Links) Watch() {
	for inc, quality := range l.Vitals().Links {
		if quality.Silent && l.View.Servers[inc].Standing == cluster.Steady && l.View.Servers[l.Self].Standing == cluster.Steady {
			l.Check()
			l.Entry.Publish()
			return
		}
	}
}

// NoteView does not wait for the next Check, since a cut between sites is silence.
func (l *Links) NoteView() {
	if l.Outages.Leased() && l.View.Live(l.Self) && len(l.View.Servers[l.Self].Health.Links) > 0 && !l.Outages.thawing() {
		l.replace()
	}
}

// assess returns what there is to publish.
func (l *Links) assess(vitals Vitals) (health cluster.LinkHealth) {
	troubled := func(q media.LinkQuality) bool { return q.Bad || q.PeerStarved || q.Silent }
	if len(vitals.Unconnected) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(vitals.Links)), troubled) {
		return health
	}
	workers := working(l.View)
	severed := severedSites(l.View, l.Self, workers, func(inc ident.Incarnation) bool { return vitals.Links[inc].Silent && !l.Reported(inc) })
	row := slices.Sorted(maps.Keys(workers))
	own, _ := slices.BinarySearch(row, l.Self)
	for i, peer := range row {
		quality, fault := vitals.Links[peer], cluster.LinkFault("")
		switch {
		case quality.Bad && quality.Loss >= deadLoss, severed[l.View.Servers[peer].Place.Site]:
			fault = cluster.NoAudio
		case quality.PeerStarved:
			if (own-i+len(row))%len(row) <= starvedReporters {
				fault = cluster.PeerStarved
			}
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
		if aside := l.View.Live(peer) && l.View.Servers[peer].Standing == cluster.Limping; (works || aside) && quality.Loss >= shakyLoss {
			health.Shaky++
		}
	}
	health.SlowStore = l.SlowStore()
	seesStarved := slices.ContainsFunc(health.Links, func(link cluster.BadLink) bool { return link.Fault == cluster.PeerStarved })
	health.Roomy = seesStarved && !vitals.Late && l.HalfEmpty()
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
	for _, kind := range slices.Sorted(maps.Keys(details)) {
		l.Raise(kind, strings.Join(slices.Sorted(slices.Values(details[kind])), "; "))
	}
}

// replace fences the culprits once they have been the same for settleTime, or at once if no finding can change that. A server
// that is late itself leaves that to others: if all are, the cause is common.
func (l *Links) replace() {
	if l.judged != l.View {
		next := findCulprit(l.View)
		if !slices.Equal(next.culprits, l.verdict.culprits) {
			l.blamedSince = l.Now()
		}
		l.judged, l.verdict = l.View, next
	}
	// In a common stall that slows the store too, the others can neither add to their findings nor take them back.
	if l.Slack > 0 && l.SlowStore() && !l.verdict.certain {
		l.blamedSince = l.Now()
	}
	culprits, peer := l.verdict.culprits, l.View.Servers[l.verdict.peer]
	wait := l.Allow(max(settleTime, l.Patience), 2)
	if l.verdict.certain {
		wait = l.Patience.Truncate(ProbeEvery)
	}
	if culprits == nil || slices.Contains(culprits, l.Self) || l.late || l.Now().Sub(l.blamedSince) < wait+l.Slack || l.Root.Writes(l.View.Servers[culprits[0]].Key()) {
		return
	}
	var fences []cluster.Server
	after := l.Plan.Without(culprits...)
	for _, inc := range culprits {
		culprit := l.View.Servers[inc]
		l.Log.Warn("replacing a server that limps", "server", culprit.Name, "against", peer.Name, "its_links", culprit.Health, "peers_links", peer.Health)
		culprit.Heirs = after.Heirs(inc)
		fences = append(fences, culprit)
	}
	l.Root.Write(l.View.SetAside(fences, peer))
}
