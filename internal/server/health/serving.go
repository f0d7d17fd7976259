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

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip"
)

// Unserved says that the server cannot serve an address, or could not if it had one.
const Unserved trouble.Kind = "address_unserved"

const (
	// A fault is published after unfitAfter and acted on after giveUpAfter. So one that all servers share moves nothing.
	unfitAfter, giveUpAfter = 500 * time.Millisecond, time.Second
	// drawTime is how long an address whose calls are silent may take to be drawn beyond the longest move, unless it has taken as long before.
	drawTime = 3500 * time.Millisecond
	// An inherited address that has been drawn for answerTime must have had a message if it has asked for one for as
	// long, and goes on asking for proofSpan. The ends may be what has gone, so only silentTries servers in a row give it up for that.
	proofSpan, answerTime = 15 * time.Second, 1500 * time.Millisecond
	silentTries           = 2
	// The audio ports are taken for blocked when deafEnds have stopped together, and no other has been heard for deafTime.
	deafEnds, deafTime = 3, 1500 * time.Millisecond
	// Servers whose phones fall silent together find that out within lostSpread of each other.
	lostSpread = probeRest
	// An address that has had audio within talkedWithin has calls, and two silent phones are then enough.
	talkedWithin, talkingEnds = 10 * time.Second, 2
	// A server that has given an address up asks for work again after firstRest, and four times as late each further
	// time within forgiveAfter. Nothing shows that a hook is mended, so for the first quarter of that it stays unfit,
	// unless no other server is left.
	firstRest, lastRest, forgiveAfter = 20 * time.Second, 5 * time.Minute, 10 * time.Minute
)

var (
	errSlow   = errors.New("the network was not told in time to deliver it here")
	errSilent = errors.New("nothing arrives at it, though it has been announced")
	errLost   = errors.New("all its phones have stopped answering, though other ends answer this server; check its route to them")
	errDeaf   = errors.New("the audio of all its ends has stopped; check the way to the phones, and that the firewall passes the audio ports")
)

// Service is what serves the addresses.
type Service interface {
	// Drawn reports whether the network delivers a held address here: a packet has come, or it was told and has had its time.
	Drawn(ip netip.Addr) bool
	// Mend tries again what has failed for a held address, and says why it is still not served.
	Mend(ip netip.Addr) error
	// Unfit says why no further address could be served here.
	Unfit() error
	// Routed is false where addresses are announced to routers, and no session carries this one's family.
	Routed(ip netip.Addr) bool
}

// ServingConfig is what a Serving needs.
type ServingConfig struct {
	*part.Env
	Outages   *Outages
	Addresses Addresses
	Service   Service
	Move      config.Move
	Entry     *Entry
	// Silence says for how long no audio has come to a held address, and how many ends stopped at the start of that.
	Silence func(ip netip.Addr) (length time.Duration, ends int)
	// ReachJudges reports whether a silence of that length is a cut that the probes will find.
	ReachJudges func(time.Duration) bool
	// LostPhones says how many phones of an address have stopped answering, if all have and other ends still answer.
	LostPhones func(ip netip.Addr) int
	// Arrived tells an address's giver that it has been drawn.
	Arrived func(cluster.Address)
	// GiveUp passes a held address to another server, and says how many holders in a row have then done so.
	GiveUp func(ip netip.Addr, heir ident.Incarnation, refusals int)
	Raise  func(trouble.Kind, string)
}

// Serving holds the rule that holding an address is a result: a server that does not serve one gives it up to a server
// that can, and keeps those that work. With no such server it goes on trying.
type Serving struct {
	ServingConfig

	tenures     map[netip.Addr]*tenure
	slowestDraw time.Duration
}

// tenure is what is known of one held address. Each time is zero until it has come.
type tenure struct {
	epoch                  ident.Epoch
	since, drawnAt         time.Time
	invitedAt, drawnInvite time.Time // The first INVITE from it, and the first since it was drawn.
	probed                 []netip.AddrPort
	heard                  bool
	// refusals is the address's count, until this server has served it for proofSpan.
	refusals int
	// returned says that it is back with its giver, which the network may never have left.
	returned bool
	failedAt time.Time
	// hasFailed says that its draw took longer than the network needs.
	hasFailed bool
	// noted is the last failure that an order met, or that a look at its audio found.
	noted               error
	notedAt, listenedAt time.Time
	// trunksWorked has its trunks that have been up here, and outdoneAt is since when one has answered only other servers.
	trunksWorked map[string]bool
	outdoneAt    time.Time
	outdone      []string // Those trunks.
}

// NewServing returns a Serving that does nothing until Check.
func NewServing(cfg ServingConfig) *Serving {
	return &Serving{ServingConfig: cfg, tenures: map[netip.Addr]*tenure{}}
}

// Faulty reports whether something fails here now. If that is the hook, an address that is sent home would fail there too.
func (s *Serving) Faulty() bool { return !s.Entry.FaultSince.IsZero() }

// NoteInvite is called for each INVITE that is sent from an address.
func (s *Serving) NoteInvite(ip netip.Addr) {
	if t := s.tenureOf(ip); !t.heard && t.epoch > 1 {
		if s.Now().Sub(t.invitedAt) >= s.proofTime() {
			t.invitedAt, t.drawnInvite = time.Time{}, time.Time{}
		}
		if t.invitedAt = cmp.Or(t.invitedAt, s.Now()); t.drawnInvite.IsZero() && s.Service.Drawn(ip) {
			t.drawnInvite = s.Now()
		}
	}
}

// NoteProbe is called for each probe in a cluster whose ends answer some. Probes to several idle phones count like an
// INVITE, unless the address's last holder passed it on while it worked: those phones may have been gone by then.
func (s *Serving) NoteProbe(flow sip.Flow) {
	ip := flow.Local.Addr()
	t, address := s.tenureOf(ip), s.View.Addresses[ip]
	if t.heard || address.Planned && address.Refusals == 0 || s.Now().Sub(t.since) > s.proofTime() {
		return
	}
	if len(t.probed) < cutOffEnds && !slices.Contains(t.probed, flow.Remote) {
		t.probed = append(t.probed, flow.Remote)
	}
	if len(t.probed) == cutOffEnds {
		s.NoteInvite(ip)
	}
}

// NoteMessage is called for each message from an end. An adopted connection begins with those that its last holder had
// read, so only the answer to an INVITE counts there, and NoteAnswer.
func (s *Serving) NoteMessage(flow sip.Flow, message sipgo.Message) {
	if response, is := message.(*sipgo.Response); flow.Transport == sip.UDP || is && response.CSeq().MethodName == sipgo.INVITE {
		s.NoteAnswer(flow)
	}
}

// NoteAnswer is called when an end has answered a probe of this server.
func (s *Serving) NoteAnswer(flow sip.Flow) { s.tenureOf(flow.Local.Addr()).heard = true }

// NoteFailure says that an anchor on the address could not be opened. That is tried again more often than unfitAfter.
func (s *Serving) NoteFailure(ip netip.Addr, err error) {
	t := s.tenureOf(ip)
	t.noted, t.notedAt = err, s.Now()
}

// Unproven reports whether an inherited address waits for its first message, so that its ends are worth asking again.
func (s *Serving) Unproven(ip netip.Addr) bool {
	t := s.tenures[ip]
	return t != nil && !t.heard && !t.invitedAt.IsZero() && s.Now().Sub(t.invitedAt) < s.proofTime()
}

func (s *Serving) proofTime() time.Duration { return s.Move.Longest + s.Move.Usual + proofSpan }

func (s *Serving) tenureOf(ip netip.Addr) *tenure {
	t, address := s.tenures[ip], s.View.Addresses[ip]
	if t == nil || t.epoch != address.Epoch {
		t = &tenure{epoch: address.Epoch, since: s.Now(), refusals: address.Refusals, returned: address.Giver == s.Self, trunksWorked: map[string]bool{}}
		s.tenures[ip] = t
	}
	return t
}

// Check is called every ProbeEvery.
func (s *Serving) Check() {
	if !s.Outages.Leased() || !s.View.Live(s.Self) || s.Outages.thawing() { // Nothing could be sent or read, so the waits begin again.
		for _, t := range s.tenures {
			*t = tenure{epoch: t.epoch, since: s.Now(), heard: t.heard, refusals: t.refusals, returned: t.returned, trunksWorked: t.trunksWorked}
		}
		return
	}
	maps.DeleteFunc(s.tenures, func(ip netip.Addr, _ *tenure) bool { return !s.Addresses.Holds(ip) })
	fault, addresses := s.Service.Unfit(), s.View.SortedAddresses()
	stranded := s.strandedFamily(addresses)
	for _, address := range addresses {
		switch {
		case !s.Addresses.Holds(address.IP):
		case inet.FamilyName(address.IP) == stranded && fault == nil:
			s.keepStranded(address)
		default:
			if err := s.check(address); fault == nil && err != nil {
				fault = fmt.Errorf("%s is not served: %w", address.IP, err)
			}
		}
	}
	if s.report(fault); fault == nil && len(s.Entry.LostTrunks) > 0 {
		s.Raise(Unserved, fmt.Sprintf("it takes no address back until the carrier of the trunk %s answers it; check its route to that", s.Entry.LostTrunks[0]))
	} else if missed := s.View.Servers[s.Self].Misses; fault == nil && len(missed) > 0 {
		s.Raise(Unserved, fmt.Sprintf("the trunk %s and its audio keep off this server, since its carrier answers only other servers; check the route to that", missed[0]))
	}
}

// strandedFamily notes the family that this server cannot announce, and returns it if no other server can.
func (s *Serving) strandedFamily(sorted []cluster.Address) string {
	s.Entry.Unrouted = ""
	for i, address := range sorted {
		if (i == 0 || !inet.SameFamily(address.IP, sorted[i-1].IP)) && !s.Service.Routed(address.IP) {
			s.Entry.Unrouted = inet.FamilyName(address.IP)
		}
	}
	for _, other := range s.View.Servers {
		if other.Incarnation != s.Self && !other.Fenced && other.Unrouted != s.Entry.Unrouted {
			return ""
		}
	}
	return s.Entry.Unrouted
}

// keepStranded holds an address that no server could serve. That is not held against this one, which serves the other family.
func (s *Serving) keepStranded(address cluster.Address) {
	delete(s.tenures, address.IP) // Its waits begin with the first session.
	if address.Giver != 0 {
		s.Arrived(address) // Nothing comes to the giver that it could pass on.
	}
	s.Raise(Unserved, fmt.Sprintf("%s is not served: no server has a BGP session over %s", address.IP, inet.FamilyName(address.IP)))
}

// check gives an address up if that is due, and returns its fault.
func (s *Serving) check(address cluster.Address) error {
	if !s.View.Reachable(address.IP) { // That is no fault of this server, whose mode cannot draw the address.
		if heir := s.Plan.Relief(address); heir != 0 {
			s.GiveUp(address.IP, heir, address.Refusals+1)
		}
		return nil
	}
	t, fault := s.tenureOf(address.IP), s.Service.Mend(address.IP)
	if s.listen(address, t); fault == nil && s.Now().Sub(t.notedAt) < unfitAfter {
		fault = t.noted
	}
	if fault == nil {
		fault = cmp.Or(s.lostWay(address), s.lostCarrier(address, t))
	}
	t.hasFailed = t.hasFailed || fault != nil
	if fault != nil && t.returned && t.drawnAt.IsZero() && (t.heard || s.Now().Sub(t.since) < proofSpan) { // It works without the hook.
		if t.heard && address.Giver != 0 {
			s.Arrived(address)
		}
		return fault
	}
	if t.failedAt = cmp.Or(t.failedAt, s.Now()); fault == nil {
		t.failedAt = time.Time{}
		if fault = s.overdue(address, t); fault == nil {
			if address.Giver != 0 && !t.drawnAt.IsZero() {
				s.Arrived(address)
			}
			return nil
		}
	} else if lost := errors.Is(fault, errLost); s.Plan.Relief(address) == 0 || lost && s.mostAreFaulty() {
		t.failedAt = time.Time{} // The others may share the fault, and so recover from it together.
		return fault
	} else if waited := s.Now().Sub(t.failedAt) - s.slackFor(fault); waited < giveUpAfter || lost && waited < giveUpAfter+lostSpread {
		return fault
	}
	if heir := s.Plan.Relief(address); heir != 0 {
		s.giveUp(address.IP, heir, fault)
	} else if errors.Is(fault, errSlow) || errors.Is(fault, errSilent) {
		return nil // It is only a guess, and not worth being unfit for.
	}
	return fault
}

// slackFor returns how much longer a fault must last while stalls are common. Silence has outlasted them before it counts as one:
// half the slack is at least a stall's length, and still brings the audio back within 5 s.
func (s *Serving) slackFor(fault error) time.Duration {
	if errors.Is(fault, errDeaf) {
		return 0
	}
	return s.Slack
}

// lostWay finds a cut between one address and its phones. They may have lost their power instead, and only another
// holder can tell, since a NAT lets nothing through from another address. So it is a fault only if the address can move.
func (s *Serving) lostWay(address cluster.Address) error {
	phones := s.LostPhones(address.IP)
	if phones < talkingEnds {
		return nil
	}
	if silence, _ := s.Silence(address.IP); phones < cutOffEnds && silence > talkedWithin {
		return nil
	}
	if !s.View.CanMove(address) {
		s.Raise(Unserved, fmt.Sprintf("%s is not served: %v", address.IP, errLost))
		return nil
	}
	return errLost
}

// mostAreFaulty reports whether this server and those that are unfit or cut off are a majority. Phones that are silent
// to so many would not answer the rest either.
func (s *Serving) mostAreFaulty() bool {
	live, faulty := 0, 0
	for _, server := range s.View.Servers {
		if server.Fenced {
			continue
		}
		if live++; server.Incarnation == s.Self || server.Standing == cluster.Unfit || server.CutOff() {
			faulty++
		}
	}
	return 2*faulty > live
}

// listen finds a firewall that passes SIP and no audio, and a cut from ends that ignore probes.
func (s *Serving) listen(address cluster.Address, t *tenure) {
	if t.drawnAt.IsZero() || s.Now().Sub(t.listenedAt) < unfitAfter/2 {
		return
	}
	t.listenedAt = s.Now()
	length, ends := s.Silence(address.IP)
	switch length = min(length, s.Now().Sub(t.drawnAt)); {
	case length < deafTime && t.heard && s.Now().Sub(t.drawnAt) > proofSpan:
		t.refusals = 0
	case ends < deafEnds || length < deafTime+s.Slack/2 || s.ReachJudges(length):
	case t.refusals < silentTries && !address.Fixed:
		s.NoteFailure(address.IP, errDeaf)
	default:
		s.Raise(Unserved, fmt.Sprintf("%s is not served: %v", address.IP, errDeaf))
	}
}

// overdue finds the faults that no step reports.
func (s *Serving) overdue(address cluster.Address, t *tenure) error {
	if t.drawnAt.IsZero() && s.Service.Drawn(address.IP) {
		if t.drawnAt = s.Now(); !t.hasFailed {
			s.slowestDraw = max(s.slowestDraw, s.Now().Sub(t.since))
		}
	}
	switch {
	case t.drawnAt.IsZero():
		// Every hook may be as slow, so the next server waits for its own. So does one whose giver passes the audio on.
		orphaned := !address.Planned && address.Epoch > 1 || address.Giver != 0 && !s.View.Live(address.Giver)
		if orphaned && address.Refusals == 0 && s.Now().Sub(t.since) > max(s.Move.Longest+drawTime, 2*s.slowestDraw)+s.Slack {
			return errSlow
		}
	case s.Unproven(address.IP) && !t.drawnInvite.IsZero() && t.refusals < silentTries:
		if min(s.Now().Sub(t.drawnAt), s.Now().Sub(t.invitedAt)) > s.Move.Usual+answerTime+s.Slack && s.Now().Sub(t.drawnInvite) > unfitAfter {
			return errSilent
		}
	}
	return nil
}

func (s *Serving) giveUp(ip netip.Addr, heir ident.Incarnation, fault error) {
	switch since := s.Now().Sub(s.Entry.GaveUpAt); {
	case since > forgiveAfter:
		s.Entry.Rest = firstRest
	case since > s.Entry.Rest/4: // Addresses that go together count once.
		s.Entry.Rest = min(4*s.Entry.Rest, lastRest)
	}
	if s.Entry.GaveUpAt = s.Now(); errors.Is(fault, errNoCarrier) {
		s.Entry.LostTrunks = slices.Compact(slices.Sorted(slices.Values(append(s.Entry.LostTrunks, s.tenureOf(ip).outdone...))))
	}
	s.Log.Warn("giving up an address that is not served", "address", ip, "to", s.View.Servers[heir].Name, "error", fault)
	s.GiveUp(ip, heir, s.tenureOf(ip).refusals+1)
}

// report notes the fault, and names it once it has lasted.
func (s *Serving) report(fault error) {
	if s.Entry.FaultSince = cmp.Or(s.Entry.FaultSince, s.Now()); fault == nil {
		s.Entry.FaultSince = time.Time{}
	} else if s.Now().Sub(s.Entry.FaultSince) >= unfitAfter || s.Now().Sub(s.Entry.GaveUpAt) < s.Entry.Rest/4 {
		s.Raise(Unserved, fault.Error())
	}
}
