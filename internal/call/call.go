package call

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// call is the stored value. Exported fields are stored; the others are hints that a new owner can do without.
type call struct {
	// Record grows as the call goes on. It lists a leg once that has left.
	Record records.Record `cbor:"1,keyasint"`
	Epoch  ident.Epoch    `cbor:"2,keyasint"`
	// Admitted is set by the first save. Nothing is sent before it.
	Admitted bool `cbor:"3,keyasint,omitempty"`
	// Ended says that every leg is clearing. The record is given, and Recorded set, once their bills are closed.
	Ended    bool   `cbor:"60,keyasint,omitempty"`
	Recorded bool   `cbor:"4,keyasint,omitempty"`
	Legs     []*leg `cbor:"5,keyasint,omitempty"`
	LastLeg  LegID  `cbor:"6,keyasint,omitempty"`
	// Pair holds the legs that hear each other; 0 is nobody.
	Pair     [2]LegID  `cbor:"7,keyasint"`
	Hunt     *hunt     `cbor:"8,keyasint,omitempty"`
	Transfer *transfer `cbor:"9,keyasint,omitempty"`
	// Until is the end of the longest call that the tenant may make.
	Until time.Time `cbor:"10,keyasint,omitzero"`
	// Emergency lifts every limit.
	Emergency bool   `cbor:"11,keyasint,omitempty"`
	Music     string `cbor:"12,keyasint,omitempty"`
	// GaveAway says that legs with this call's id in their tags live on in another call.
	GaveAway bool    `cbor:"13,keyasint,omitempty"`
	Pickup   *pickup `cbor:"30,keyasint,omitempty"`
	Alarm    *alarm  `cbor:"31,keyasint,omitempty"`
	Silence  silence `cbor:"32,keyasint,omitzero"`

	saved    []Scope // The Uses of the last save that anything waited for.
	counting bool    // A Counted is on its way, and first INVITEs wait for it.
}

// New returns a call at epoch 1. Its first event is Invited.
func New(id ident.CallID) Machine { return &call{Record: records.Record{ID: id}, Epoch: 1} }

// Decode restores a call. Its first event is Adopted, but its Anchors are right at once.
func Decode(data []byte) (Machine, error) {
	c, err := codec.Decode[call](data)
	if err != nil {
		return nil, fmt.Errorf("stored call: %w", err)
	}
	c.saved = c.Uses()
	return &c, nil
}

func (c *call) Encode() []byte { return codec.Encode(c) }

// step is a call while it handles one event.
type step struct {
	*call
	*Env
	out Effects
	// lostAt is the start of the outage of which the event tells, if it does.
	lostAt time.Time
	// answeredBy is the flow of the event, if that is a response to an INVITE.
	answeredBy sip.Flow
}

// Step notes what the event says, and then does whatever the call's state calls for. Since the second part
// looks only at the state, it is the same for a new owner as for the old.
func (c *call) Step(env *Env, event Event) Effects {
	s := step{call: c, Env: env}
	s.allowForStall(event)
	switch e := event.(type) {
	case Invited:
		s.invited(e)
	case Received:
		s.received(e)
	case Located:
		s.located(e)
		s.Alarm.located(&s, e)
	case Resolved:
		s.resolved(e)
	case Anchored:
		s.anchored(e)
	case Counted:
		s.counted(e)
	case Reported:
		s.reported(e)
	case FlowFailed:
		s.flowFailed(e.Flow)
	case Adopted:
		s.adopted(e)
	case Moved:
		s.moved(e)
	case AnchorLost:
		s.anchorLost(e.Anchor)
	case Resumed:
		s.resumed(e)
	case HangUp:
		s.end(byOperator, s.Now)
	case JoinFailed:
		s.joinFailed()
	case FoundRinging:
		s.Pickup.found(&s, e.Call)
	case Alerted:
		s.Alarm.alerted()
	}
	return s.settle()
}

// settle runs the timers, then moves every part as far as it can go. A part that moves may free another.
func (s *step) settle() Effects {
	if s.expired(&s.Until) {
		s.end(tooLong, s.Now)
	}
	for _, l := range s.Legs {
		s.runTimers(l)
	}
	s.settleTransfer()
	s.Pickup.settle(s)
	s.settleHunt()
	s.settleAnchors()
	s.prepareInvites()
	for _, l := range s.Legs {
		s.settleAnswer(l)
	}
	for _, l := range s.Legs {
		s.settleAck(l)
		s.settleLeaving(l)
		s.settleOffer(l)
		s.settleProbe(l)
	}
	s.releaseInvites()
	if s.Alarm.settle(s) {
		s.Alarm = nil
	}
	s.settleBills()
	for _, l := range s.Legs {
		s.settleNews(l)
		s.settleClearing(l)
		s.settleQueue(l)
	}
	s.Legs = slices.DeleteFunc(s.Legs, (*leg).cleared)
	s.out.Done = s.Ended && len(s.Legs) == 0 && s.Alarm == nil
	if s.out.Save {
		s.Admitted, s.saved, s.out.SaveSoon = true, s.Uses(), false
		for _, l := range s.Legs {
			l.savedSeq = l.Seq
		}
	}
	return s.out
}

// expired reports whether a deadline has come, and if so clears it.
func (s *step) expired(deadline *time.Time) bool {
	due := txn.Due(*deadline, s.Now)
	if due {
		*deadline = time.Time{}
	}
	return due
}

func (c *call) Deadline() time.Time {
	next := txn.Earliest(c.Until, c.Pickup.deadline(), c.Alarm.deadline())
	for _, l := range c.Legs {
		next = txn.Earliest(next, l.deadline())
	}
	if c.Hunt != nil {
		next = txn.Earliest(next, c.Hunt.deadline())
	}
	if c.Transfer != nil {
		next = txn.Earliest(next, c.Transfer.Until)
	}
	return next
}

func (c *call) leg(id LegID) *leg {
	return c.findLeg(func(l *leg) bool { return l.ID == id })
}

func (c *call) findLeg(match func(*leg) bool) *leg {
	if i := slices.IndexFunc(c.Legs, match); i >= 0 {
		return c.Legs[i]
	}
	return nil
}

// peer returns the leg that l hears, or nil.
func (c *call) peer(l *leg) *leg {
	if i := slices.Index(c.Pair[:], l.ID); i >= 0 {
		return c.leg(c.Pair[1-i])
	}
	return nil
}

func (c *call) legOf(m sipgo.Message) *leg {
	ours, theirs := tags(m)
	return c.findLeg(func(l *leg) bool {
		if id := m.CallID().Value(); l.CallID != id {
			return l.Out.replacing() && l.Out.Fresh.CallID == id || l.Callback != "" && l.State == up && l.Callback == callbackIn(m)
		}
		return l.LocalTag == ours || ours == "" && !l.Ours && l.RemoteTag == theirs
	})
}

func (c *call) Claims(m sipgo.Message) bool { return c.legOf(m) != nil }

func (c *call) Absorbed() []ident.CallID {
	var ids []ident.CallID
	for _, l := range c.Legs {
		if id, _ := callOfTag(l.LocalTag); id != c.Record.ID && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *call) Summary() cluster.CallSummary {
	r := &c.Record
	summary := cluster.CallSummary{
		Tenant: r.Tenant, From: r.From, To: r.To, SIPCallID: r.SIPCallID, StartedAt: r.StartedAt,
		Answered: r.AnsweredAt != nil, Ended: c.Recorded,
	}
	// A takeover is planned around the first ends, so those that are talking come first.
	legs := slices.Clone(c.Legs)
	slices.SortStableFunc(legs, func(a, b *leg) int { return cmp.Compare(a.State, b.State) })
	for _, l := range legs {
		end := cluster.End{Signal: l.Flow.Local.Addr()}
		if l.State != clearing || l.Life.Bill != nil {
			end.Anchor = l.Anchor
		}
		summary.Ends = append(summary.Ends, end)
	}
	return summary
}
