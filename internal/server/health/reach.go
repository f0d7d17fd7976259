package health

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip"
)

const (
	// ProbeEvery is how often Probe must be called.
	ProbeEvery = 100 * time.Millisecond
	// probeRest keeps a server with few phones from pestering them.
	probeRest = time.Second
	// After doubtProbes probes in a row without an answer a server is in doubt, and after cutOffProbes it is cut off.
	// Unless a call's audio depends on it, they must have gone to cutOffEnds ends.
	doubtProbes  = 4
	cutOffProbes = 15
	cutOffEnds   = 3
	// maxFar is more than one drain brings.
	maxFar = 1 << 15
	// arrivalTime is how long the network may take to follow an address that has been announced.
	arrivalTime = time.Second
	// A server that was cut off, and has yet to show that it is no longer, keeps calls silent while it finds out. So it
	// waits only retryArrival, and sends retryProbes at a time.
	retryArrival, retryProbes = 400 * time.Millisecond, 4
)

// Addresses are the service addresses that the server holds.
type Addresses interface {
	Holds(ip netip.Addr) bool
	// Usable lists those that work, the best first.
	Usable(near netip.Addr) []netip.Addr
	// InheritedAt returns when an address came from another holder, or zero.
	InheritedAt(ip netip.Addr) time.Time
}

// ReachConfig is what a Reach needs.
type ReachConfig struct {
	*part.Env
	Outages   *Outages
	Entry     *Entry
	Addresses Addresses
	Trunks    call.Trunks
	// TrunkHost returns the name by which a trunk's carrier is dialled.
	TrunkHost func(trunk string) string
	// WasCutOff says that the node's last incarnation was replaced for being cut off.
	WasCutOff bool
	// Landmarks are the node's. Ping calls answered, on any goroutine, if a host answers the machine's own address. Both may be nil.
	Landmarks *Landmarks
	Ping      func(host netip.Addr, answered func())
	// Drawn reports whether the network has been told to deliver a held address here.
	Drawn func(ip netip.Addr) bool
	// Bridging reports whether any call's audio depends on this server.
	Bridging func() bool
	// Hearing reports whether audio has come from any end in the last second.
	Hearing func() bool
	// OnProbe is told of each probe, once some end is known to answer them, and OnAnswer of each answer.
	OnProbe, OnAnswer func(sip.Flow)
	// Unproven reports whether an inherited address waits for its first message.
	Unproven func(ip netip.Addr) bool
	// Received counts the messages from phones and carriers.
	Received func() uint64
	// SamplePhones finds the flows of up to n phones that are registered on the server's addresses.
	SamplePhones func(n int, done func([]sip.Flow))
	SendSIP      func(sip.Packet)
	Fence        func(cluster.Server)
}

// Reach notices that the server has lost its way to the phones while its lease still holds, and replaces
// others that have. It goes by round trips, since a way can be lost in one direction.
type Reach struct {
	ReachConfig

	// targets are whom the server can ask: the ends of its addresses' calls and, when those do not do, carriers and
	// registered phones. They are probed in turn, the next one first.
	targets         []*target
	phonesSampledAt time.Time
	sampledAt       map[bool]time.Time // By whether it was urgent.

	// tested says that a round trip has shown the way to work. Until then, the silence of any target counts.
	tested     bool
	unanswered []netip.AddrPort // The ends of the probes that count, since touchedAt.
	touchedAt  time.Time        // Of the last round trip or, until it is tested, of the first probe that counts.
	doubtedAt  time.Time
	// awaited are the calls whose INVITE has passed since touchedAt. The first response or ACK ends a round trip.
	awaited map[connectedCall]bool
	// far are the ends that have never signalled with the address from which they are asked. followed says that audio
	// has come since the last of them was noted.
	far      map[netip.AddrPort]bool
	followed bool
	// travelling is when each address was last known not to have been drawn here yet.
	travelling map[netip.Addr]time.Time
	survey     survey // survey.go
	ways       ways   // ways.go

	// carriers.go
	opinions   map[string]*opinion // By trunk.
	secondedAt time.Time
	doubted    []string // The trunks that other servers doubted then.

	anchored map[netip.AddrPort]*carrierWay // anchored.go. By the lowest of its hosts.

	// replacing.go
	requesters     []cluster.Server
	askedSince     time.Time // Since when another server has asked to be replaced; zero while none does.
	severalAskedAt time.Time // When several last did.
	asideFor       time.Duration
	answeredLate   bool // The last answer took much longer than that end can.
}

type connectedCall struct {
	id   ident.CallID
	flow sip.Flow
}

// NewReach returns a Reach that asks nobody until Probe.
func NewReach(cfg ReachConfig) *Reach {
	cfg.Landmarks = cmp.Or(cfg.Landmarks, new(Landmarks))
	return &Reach{
		ReachConfig: cfg, anchored: map[netip.AddrPort]*carrierWay{},
		travelling: map[netip.Addr]time.Time{}, sampledAt: map[bool]time.Time{}, ways: ways{of: map[netip.Addr]*way{}},
	}
}

// DoubtedAt returns when the server was last in doubt that it reaches the ends.
func (r *Reach) DoubtedAt() time.Time { return r.doubtedAt }

// Judges reports whether a silence that has lasted so long is for Reach to judge: SIP has stopped too, and there are
// ends that would answer a probe.
func (r *Reach) Judges(silence time.Duration) bool {
	return r.Entry.ProbesWork && (!r.tested || r.Now().Sub(r.touchedAt) > min(silence-unfitAfter, 2*probeRest))
}

// NoteInvite is called for each INVITE that is sent or admitted on one of the server's addresses.
func (r *Reach) NoteInvite(id ident.CallID, flow sip.Flow) {
	r.addTarget(flow, maxTargets)
	if r.awaited == nil || len(r.awaited) >= maxTargets {
		r.awaited = map[connectedCall]bool{}
	}
	r.awaited[connectedCall{id, flow}] = true
}

// NoteFarEnd is called for an end that a drain moves to this server's anchors while its signalling stays on the old
// address. Nothing else would show that its audio cannot follow.
func (r *Reach) NoteFarEnd(flow sip.Flow) {
	if own := r.Addresses.Usable(flow.Remote.Addr()); len(own) > 0 && flow.Transport == sip.UDP {
		flow.Local = netip.AddrPortFrom(own[0], flow.Local.Port())
		if r.addTarget(flow, maxTargets); r.far == nil || len(r.far) >= maxFar {
			r.far = map[netip.AddrPort]bool{}
		}
		r.far[flow.Remote], r.followed = true, false
	}
}

// NoteReply is called for each message of a call. Most may be repeats from an end that hears nothing.
func (r *Reach) NoteReply(id ident.CallID, flow sip.Flow, message sipgo.Message) {
	if request, _ := message.(*sipgo.Request); (request == nil || request.IsAck()) && r.awaited[connectedCall{id, flow}] {
		r.touched()
	}
}

// touched notes a round trip. Only then is the server sure to do better than one that asks to be replaced.
func (r *Reach) touched() {
	if !r.askedSince.IsZero() {
		if min(r.Now().Sub(r.askedSince), r.Now().Sub(r.touchedAt)) > doubtProbes*ProbeEvery {
			r.doubtedAt = r.Now() // Nobody has answered this server either, though no silence counted.
		}
		r.replace()
	}
	r.tested, r.unanswered, r.touchedAt = true, nil, r.Now()
	r.survey.rounds, r.survey.limit, r.asideFor, r.Entry.Tries = 0, 0, 0, 0
	clear(r.awaited)
	r.find(cluster.InTouch)
}

// Probe is one round: it judges what came of the last ones, and asks again.
func (r *Reach) Probe() {
	if !r.Outages.Leased() {
		r.unanswered = nil
		return
	}
	r.planRetry()
	r.seekLandmarks()
	answering := len(r.answering(manyHosts))
	if answering == manyHosts && !r.survey.running {
		r.surveyRound()
	}
	// The relay is asked only when the answer matters.
	bridging := (answering == 0 || len(r.unanswered) >= cutOffProbes) && r.Bridging()
	r.followed = r.followed || len(r.far) > 0 && r.Hearing()
	mustAnswer := func(w *target) bool {
		// A connection dies in a takeover, and its phone may be slow to come back. The idle phones of an inherited
		// address may be why it was handed on.
		address := r.View.Addresses[w.flow.Local.Addr()]
		// A NAT lets no probe through from a fixed address to which only its phone's audio has moved.
		return w.answers || !r.tested && (bridging || address.Home == r.Name) && (w.flow.Transport == sip.UDP || address.Planned || address.Epoch == 1) &&
			(!r.far[w.flow.Remote] || !r.followed)
	}
	// While others answer, an end that stays silent has gone away.
	r.targets = slices.DeleteFunc(r.targets, func(w *target) bool {
		ip := w.flow.Local.Addr()
		return !r.sendsFrom(ip) || w.missed > 1 && !r.Unproven(ip) && (!mustAnswer(w) || w.askedAt.Before(r.touchedAt) && r.tested)
	})
	r.judgeReach(bridging)
	asked := r.heedRequesters(slices.ContainsFunc(r.targets, mustAnswer))

	doubts := len(r.unanswered) >= doubtProbes
	if doubts {
		r.doubtedAt = r.Now()
	}
	// One end that ignores OPTIONS is no reason for doubt, so others are asked before there is any.
	if urgent := doubts || answering == 0 && (bridging || asked || len(r.unanswered) > 0); urgent || answering < manyHosts {
		r.sampleTargets(urgent)
	}
	unproven := slices.ContainsFunc(r.targets, func(t *target) bool { return r.Unproven(t.flow.Local.Addr()) })
	if (doubts && len(r.unanswered) < cutOffProbes || unproven) && r.Now().Sub(r.phonesSampledAt) >= resampleEvery {
		r.samplePhones()
	}
	// Silence is followed up at once, so that a few targets tell as soon as many. New ones take none of their turns.
	rest := probeRest
	if len(r.unanswered) < cutOffProbes && (len(r.unanswered) > 0 || !r.tested || asked) {
		rest = 0
	}
	r.askCounting(mustAnswer, rest)
	r.askNext(func(w *target) bool { return !mustAnswer(w) }, probeRest)
	r.probeWays()
	r.probeAnchored()
	r.askOthersCarriers()
}

// askCounting sends a round's probes whose silence counts.
func (r *Reach) askCounting(mustAnswer func(*target) bool, rest time.Duration) {
	probes, arrival := 1, arrivalTime
	if !r.tested && r.Entry.ProbesWork && (r.WasCutOff || r.asideFor > 0) {
		probes, arrival = retryProbes, retryArrival
	}
	for range probes {
		if w := r.askNext(mustAnswer, rest); w != nil && r.arrived(w.flow.Local.Addr(), arrival) {
			if !r.tested && len(r.unanswered) == 0 {
				r.touchedAt = r.Now()
			}
			r.unanswered = append(r.unanswered[max(0, len(r.unanswered)-maxTargets):], w.flow.Remote)
		}
	}
}

// sendsFrom is false for an address that the server only keeps in the store, as it does another's fixed one.
func (r *Reach) sendsFrom(ip netip.Addr) bool { return r.Addresses.Holds(ip) && r.View.Reachable(ip) }

// arrived reports whether answers to the address can be expected here.
func (r *Reach) arrived(ip netip.Addr, after time.Duration) bool {
	if !r.Drawn(ip) {
		r.travelling[ip] = r.Now()
	}
	return min(r.Now().Sub(r.travelling[ip]), r.Now().Sub(r.Addresses.InheritedAt(ip))) > after
}

// judgeReach tells the cluster whether the server is cut off.
func (r *Reach) judgeReach(bridging bool) {
	silent := len(r.unanswered) >= cutOffProbes
	hosts, ends := countHosts(r.unanswered)
	floating := !slices.ContainsFunc(r.targets, func(t *target) bool { return r.View.Addresses[t.flow.Local.Addr()].Fixed })
	// A drain cannot bring a fixed address to a better server, and a fence would do its idle phones no good.
	// One carrier is enough if its trunk is here, since every server's calls to it depend on this one.
	cutOff := silent && (bridging || hosts >= manyHosts || floating && (ends >= cutOffEnds || r.trunkIsSilent()))
	if silent && !cutOff || len(r.targets) == 0 && (r.Entry.ProbesWork || len(r.unanswered) > 0) {
		// A few idle phones may simply have been switched off. Without them the server is as if it had just begun.
		r.targets, r.unanswered, r.tested, cutOff = nil, nil, false, false
	}
	switch {
	case r.survey.failed():
	case !cutOff:
		r.find(cluster.InTouch)
	case !r.tested && !r.Entry.ProbesWork:
		r.find(cluster.NeverAnswered)
	case floating && hosts < manyHosts:
		r.find(cluster.FewSilent)
	default:
		r.find(cluster.ManySilent)
	}
}

// lastInTouch is now, unless the ends have stopped answering: then a BYE may have gone unheard since.
func (r *Reach) lastInTouch() time.Time {
	if len(r.unanswered) >= doubtProbes {
		return r.touchedAt
	}
	return r.Now()
}
