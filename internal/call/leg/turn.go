package leg

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// Call is all that a leg knows of its call, and all that it can do to it.
type Call interface {
	Status() Status
	// Far returns what a leg's end is connected to, and Tell gives that news of the end.
	Far(l *Leg) Far
	Tell(l *Leg, news News)
	// Keyed takes a digit of the end's, and returns the reply to it; zero if that is Owed.
	Keyed(l *Leg, k Keypress) Reply
	// RecordKey takes that key of the end's, and reports whether it may be used.
	RecordKey(l *Leg, on bool) bool
	Legs() []*Leg
	AddLeg(state State, party routing.Party, way path.Path) *Leg
	// End clears every leg of our own accord, and Cancelled at the caller's wish. Departed is for an end that was talking,
	// and ends the call unless that can do without it.
	End(why routing.Failure, now time.Time)
	Cancelled(at wiretime.Time)
	Departed(l *Leg, why routing.Failure, at wiretime.Time)

	// These tell what has become of our first INVITE. After Failed, Refused or Redial the leg is Clearing.
	Progressed(l *Leg, progress Progress)
	Answered(l *Leg)
	Refused(l *Leg, res *sipgo.Response)
	Failed(l *Leg, failure routing.Failure, failOver bool)
	Redial(l *Leg)
	// Spares reports whether a leg that has had no response by its GiveUp is to go on all the same.
	Spares(l *Leg) bool
	// TooLarge says that our INVITE does not reach the host, and that one without its location document may.
	TooLarge(l *Leg)

	// CallerAnswered says that the caller is being given its 200.
	CallerAnswered()
	Referred(l *Leg, req *sipgo.Request) Reply
	DialogReplaced(l *Leg)
}

// Status is how far a call has come.
type Status struct {
	// Admitted says that it has been saved. Nothing is sent before that.
	Admitted                  bool
	Answered, Ended, Recorded bool
	Emergency                 bool
	// TakesMessage says that the caller's anchor records a message or a greeting.
	TakesMessage bool
	// Announcing says that a party is hearing that it is recorded.
	Announcing bool
	// Progress is the status, 180 or 183, that a waiting caller should have; 0 for none.
	Progress int
	// RingsFor is the leg for which somebody is being rung; 0 for none.
	RingsFor ID
}

// Progress is a callee's provisional response.
type Progress struct {
	Status int
	// EarlyMedia says that it had a usable answer.
	EarlyMedia, Reliable bool
}

// Trunks is what a call needs to know about carriers.
type Trunks interface {
	// Flows lead from the trunk's pinned address to its hosts, healthy ones first; none if it is down.
	Flows(trunk string) []sip.Flow
	// AllFlows also has those that seem to be down, last.
	AllFlows(trunk string) []sip.Flow
	// Pace takes a turn for an end's re-INVITE, and returns now. If there is none, it returns about when there will be, and the
	// call gets a step as soon as there is.
	Pace(ticket session.Ticket, urgency session.Urgency, now time.Time) time.Time
	// Responded says when the first response came to the re-INVITE of a turn.
	Responded(trunk string, turn, at time.Time)
	// Queued reports whether re-INVITEs wait for their turns.
	Queued(trunk string) bool
	// Challenged takes the challenges that a request has answered, and Challenges returns the last for another dialog's, unless
	// KeepApart has said that the carrier forbids that.
	Challenged(trunk string, challenges auth.Challenges, now time.Time)
	Challenges(trunk string, now time.Time) auth.Challenges
	KeepApart(trunk string)
	// PulseCrowd returns how many silent dialogs take turns at each of the trunk's few places for frequent probes, or 0 if it
	// has none. A dialog counts for as long as it asks.
	PulseCrowd(trunk, dialog string, now time.Time) float64
}

// Allocation asks for an anchor on the holder of Near, or on the owner if Near is unset or unreachable.
type Allocation struct {
	Leg  ID
	Near netip.Addr
	IPv6 bool
	// Trunk is a carrier's, whose anchor keeps off the servers that it does not answer.
	Trunk string
	// Onward says that the end has an anchor which still works.
	Onward bool
	Leaves Reserve
}

// Reserve is the percentage of its server's anchors that an allocation must leave free, for those that are needed more.
type Reserve uint8

// One call can ring hundreds of devices, each with an anchor.
const (
	NoReserve      Reserve = 0 // An emergency call, or an end that has answered.
	ForEmergencies Reserve = 2 // Any other caller, and the first that is rung for it.
	ForCalls       Reserve = 15
	ForSmallGroups Reserve = 30
)

// Message is a packet for an end.
type Message struct {
	sip.Packet
	// Anchor is the end's. The message may tell the end that it hears nothing more, so it follows any order to that effect.
	Anchor netip.AddrPort
	// Repeated marks a request that the call sends again when its address moves. It follows the earlier ones of its Leg.
	Repeated bool
	Leg      ID // 0 for the answer to a stray message.
}

// Stay asks that an address which is being drained go on working, since an end on it has that long to wait for its re-INVITE.
type Stay struct {
	IP  netip.Addr
	For time.Duration
}

// Effects are what legs ask of their call's owner. Package call describes them.
type Effects struct {
	Messages    []Message
	Phones      []Phone
	Hosts       []sip.Host
	Allocations []Allocation
	Reports     []netip.AddrPort
	Stays       []Stay
}

// Locate asks for a phone's registrations.
func (e *Effects) Locate(phone Phone) {
	if !slices.Contains(e.Phones, phone) {
		e.Phones = append(e.Phones, phone)
	}
}

// Turn is one step of a call as its legs see it: the world, and their effects so far.
type Turn struct {
	Now       time.Time
	View      *cluster.View
	Directory directory.Directory
	Rand      *rand.Rand
	Home      path.Home
	Trunks    Trunks
	Call      Call
	OfCall    ident.CallID
	// Backlog is at most how long the events behind the step's have waited.
	Backlog time.Duration
	// FaultAt is the start of the outage of which the step's event tells, if it does.
	FaultAt time.Time
	// Arrived is set if the event is an end's message.
	Arrived wiretime.Time
	// Reason is for the ends that are cleared if the call ends in this turn, but for the one that reasonFrom names.
	Reason Reason
	Effects

	reasonFrom *Leg
	changes    Change
	// answeredBy is the flow of the event, if that is a response to an INVITE.
	answeredBy sip.Flow
	// answerOverdue says that its sender may have stopped waiting for the ACK.
	answerOverdue bool
	// skipped says that the event is a request that has overtaken others.
	skipped bool
}

// On returns a leg as it acts in this turn.
func (t *Turn) On(l *Leg) Side { return Side{l, t} }

// Departure dates what the call does of its own accord in this turn.
func (t *Turn) Departure() wiretime.Time { return wiretime.Departure(t.Now) }

// Advertised returns one of our addresses as ends know it.
func (t *Turn) Advertised(local netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(t.View.Advertised(local.Addr()), local.Port())
}

// NewCallID returns a SIP Call-ID.
func (t *Turn) NewCallID() string { return fmt.Sprintf("%016x%08x", t.Rand.Uint64(), t.Rand.Uint32()) }

// TrunkOf returns the zero Trunk for a leg that has none.
func (t *Turn) TrunkOf(l *Leg) directory.Trunk {
	if l.Trunk == "" {
		return directory.Trunk{}
	}
	trunk, _ := t.Directory.Trunk(l.Trunk)
	return trunk
}

// TrunkMoves reports whether a trunk has no address yet that its carrier knows.
func (t *Turn) TrunkMoves(name string) bool {
	trunk, _ := t.Directory.Trunk(name)
	record, known := t.View.Trunks[name]
	return known && (!t.View.Reachable(record.IP) || trunk.Register && !trunk.Disabled && record.Registering())
}

// TakenUntil returns a time before which the call has had all its events. A wait is given up as of then, since what it
// waits for may have come.
func (t *Turn) TakenUntil() time.Time { return t.Now.Add(-t.Backlog) }

// putsOff reports whether a deadline has passed, while events that may have come before it still wait.
func (t *Turn) putsOff(deadline time.Time) bool {
	return txn.Due(deadline, t.Now) && !txn.Due(deadline, t.TakenUntil())
}
