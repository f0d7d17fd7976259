package call

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/pairing"
	"stayline/internal/call/supervisor"
	"stayline/internal/call/transfer"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// call is the stored value. Exported fields are stored; the others are hints that a new owner can do without.
type call struct {
	billing
	Epoch ident.Epoch `cbor:"2,keyasint"`
	// Admitted is set by the first save. Nothing is sent before it.
	Admitted bool `cbor:"3,keyasint,omitempty"`
	// Begun is set by the next, and so tells an heir that the first was in time and its messages were sent.
	Begun bool `cbor:"38,keyasint,omitempty" level:"2"`
	// Ended says that every leg is clearing. The record is given once their bills are closed.
	Ended    bool               `cbor:"60,keyasint,omitempty"`
	Legs     []*leg.Leg         `cbor:"5,keyasint,omitempty"`
	LastLeg  LegID              `cbor:"6,keyasint,omitempty"`
	Pair     pairing.Pair       `cbor:"7,keyasint"`
	Hunt     *dialler           `cbor:"8,keyasint,omitempty"`
	Transfer *transfer.Transfer `cbor:"9,keyasint,omitempty"`
	// Until is the end of the longest call that the tenant may make.
	Until time.Time `cbor:"10,keyasint,omitzero"`
	// Excused says that the caller lacks the encryption that it needs, and was let in only since it calls for help.
	Excused bool `cbor:"80,keyasint,omitempty"`
	// Emergency lifts every limit.
	Emergency bool   `cbor:"11,keyasint,omitempty"`
	Music     string `cbor:"12,keyasint,omitempty"`
	// GaveAway says that legs with this call's id in their tags live on in another call.
	GaveAway bool      `cbor:"13,keyasint,omitempty"`
	Pickup   *pickup   `cbor:"30,keyasint,omitempty"`
	Alarm    *alarm    `cbor:"31,keyasint,omitempty"`
	Yielding *yielding `cbor:"86,keyasint,omitempty" level:"3"`
	// LaterAlarms are those raised while Alarm was unfinished.
	LaterAlarms []*alarm `cbor:"87,keyasint,omitempty" level:"3"`
	// Returned is the last transfer, if it failed while its transferor was in the call.
	Returned *transfer.Transfer `cbor:"40,keyasint,omitempty"`

	// Script is set while the cluster itself answers a leg. ScriptSerial is the Serial at which the last one ended.
	Script       *scripted `cbor:"36,keyasint,omitempty" level:"2"`
	ScriptSerial uint32    `cbor:"37,keyasint,omitempty" level:"2"`

	Orders    order.Log `cbor:"81,keyasint,omitempty" level:"2"`
	Recorders recorders `cbor:"82,keyasint,omitempty" level:"2"`
	// Reversed says that the first of Pair is the callee, or has taken its place.
	Reversed bool `cbor:"85,keyasint,omitempty" level:"3"`
	// Placing is the order that began the call, until its phone answers.
	Placing *order.Order `cbor:"83,keyasint,omitempty" level:"2"`
	// Published is what the call's events have said so far.
	Published facts `cbor:"84,keyasint,omitempty" level:"2"`

	// Unlisted counts the legs that have no line in the record.
	Unlisted LegID `cbor:"122,keyasint,omitempty" level:"2"`
	// StandIn is the caller of a call that the cluster has begun, until somebody answers. It is no end, and not among Legs.
	StandIn *leg.Leg `cbor:"123,keyasint,omitempty" level:"2"`

	// Watch is set while the call is supervised.
	Watch *supervisor.Watch `cbor:"150,keyasint,omitempty" level:"2"`

	Verifying *verification `cbor:"160,keyasint,omitempty" level:"2"`

	// Rounds counts the calls with this one's two numbers that a program has answered, since they may be a loop.
	Rounds Scope `cbor:"213,keyasint,omitempty" level:"3"`

	Retry *retry `cbor:"231,keyasint,omitempty" level:"3"`

	// Offered says that its owner has given it up, so that the next epoch is no takeover.
	Offered bool `cbor:"70,keyasint,omitempty"`

	limits limits
	// judged are the talkers for whom the settings of recording were last read.
	judged talkers
	// orphaned is the time between the loss of the last owner and this one's first step.
	orphaned Outage
	cut      cut
	// referredAt is the arrival of a REFER that the last step accepted.
	referredAt  time.Time
	departures  departures
	unmade      *unmade
	unpublished unpublished
	// undoable moves to undone when it is used.
	undoable, undone *undoable
	// unsent are the messages of a revoked step that still hold.
	unsent []Message
}

// New returns a call at epoch 1. Its first event is Invited.
func New(id ident.CallID) Machine {
	return &call{billing: billing{Record: records.Record{ID: id}}, Epoch: 1}
}

// Decode restores a call. Its first event is Adopted, but its Anchors are right at once.
func Decode(data []byte) (Machine, error) {
	c, err := codec.Decode[call](data)
	if err == nil && data[0] == 1 {
		err = c.readFormat1(data)
	}
	if err != nil {
		return nil, fmt.Errorf("stored call: %w", err)
	}
	return &c, nil
}

func (c *call) Offer() { c.Offered = true }

func (c *call) Confidential() bool { return c.Script != nil }

func (c *call) Encode(l level.Level) []byte { return codec.Encode(level.Trim(l, c)) }

func (c *call) Deadline() time.Time {
	next := txn.Earliest(c.lengthLimit(), c.Pickup.deadline(), c.Yielding.deadline(), c.alarmsDeadline(), c.Script.deadline(), c.Recorders.deadline(), c.Watch.Deadline(), c.Verifying.deadline())
	next = txn.Earliest(next, c.unpublished.since, c.Retry.deadline())
	for _, l := range c.Legs {
		if next = txn.Earliest(next, l.Deadline()); l.Calling() {
			next = txn.Earliest(next, l.Place.Vigil.Until, l.Place.Vigil.Round)
		}
	}
	if c.Hunt != nil {
		next = txn.Earliest(next, c.Hunt.Deadline(), c.Hunt.Sleepers.deadline())
	}
	if c.Script != nil {
		next = txn.Earliest(next, c.limits.rounds.countAt)
	}
	if c.Transfer != nil {
		next = txn.Earliest(next, c.Transfer.Until)
	}
	return next
}

func (c *call) leg(id LegID) *leg.Leg {
	if c.StandIn != nil && id == callerLeg {
		return c.StandIn
	}
	return c.findLeg(func(l *leg.Leg) bool { return l.ID == id })
}

func (c *call) findLeg(match func(*leg.Leg) bool) *leg.Leg {
	if i := slices.IndexFunc(c.Legs, match); i >= 0 {
		return c.Legs[i]
	}
	return nil
}

// peer returns the leg that l hears, or nil.
func (c *call) peer(l *leg.Leg) *leg.Leg { return c.Pair.Other(l, c.Legs) }

// far returns what l hears.
func (c *call) far(l *leg.Leg) leg.Far {
	if peer := c.peer(l); peer != nil {
		return l.Sees(peer)
	}
	return c.Script.far(l)
}

func (c *call) legOf(m sipgo.Message) *leg.Leg {
	return c.findLeg(func(l *leg.Leg) bool { return l.Claims(m) })
}

func (c *call) Claims(m sipgo.Message) bool { return c.legOf(m) != nil }

// connect has two legs hear each other.
func (c *call) connect(a, b *leg.Leg) {
	c.Pair, c.Emergency = pairing.Connect(a, b), c.Emergency || b.Place.Emergency
}

// takeLeg gives a leg that comes from another call its place in this one.
func (c *call) takeLeg(l *leg.Leg) {
	c.LastLeg++
	l.ID, l.Place.Counted, c.Legs = c.LastLeg, true, append(c.Legs, l)
	l.Audio.AskAgain()
}

// Anchors leaves Owner and Planned to the host.
func (c *call) Anchors() []media.Spec { return c.AnchorsIn(make([]media.Spec, 0, len(c.Legs))) }

func (c *call) AnchorsIn(room []media.Spec) []media.Spec {
	if !c.Admitted {
		return nil
	}
	specs := room[:0]
	for _, l := range c.Legs {
		if l.Audio.Anchor.IsValid() && (l.State != leg.Clearing || l.Described() || l.Life.Cancelled()) {
			spec := l.Spec(c.far(l), c.Music)
			spec.Translated, spec.Absent = l.Translated(c.seeksHelp), l.Absent()
			spec.Call, spec.Epoch = c.Record.ID, c.Epoch
			if c.Transfer != nil && c.Transfer.Target == l.ID { // baresip drops a stream that follows only a few packets of another.
				spec.Music = media.Music{}
			}
			c.Recorders.track(l, &spec)
			spare, hasSpare := l.SpareSpec(spec)
			c.Script.direct(l, &spec)
			c.Recorders.announce(l, &spec)
			c.seat(l, &spec)
			if specs = append(specs, spec); hasSpare {
				specs = append(specs, spare)
			}
		}
	}
	return specs
}

func (c *call) AwaitsAnswer() bool {
	return c.findLeg(func(l *leg.Leg) bool { return l.State == leg.Up && l.In != nil && l.In.Exchange.Delayed() }) != nil
}

func (c *call) Absorbed() []ident.CallID {
	var ids []ident.CallID
	for _, l := range c.Legs {
		if id, _ := leg.CallOfTag(l.LocalTag); id != c.Record.ID && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *call) Summary() cluster.CallSummary {
	r := &c.Record
	summary := cluster.CallSummary{
		Tenant: r.Tenant, From: r.From, To: r.To, SIPCallID: r.SIPCallID, StartedAt: r.StartedAt,
		Answered: r.AnsweredAt != nil, Ended: c.Recorded, Others: c.othersSummaries(), InRoom: c.Script.party().Summary(),
	}
	if summary.Parties = c.otherParties(summary); summary.Answered {
		summary.AnsweredAt, summary.Direction = *r.AnsweredAt, r.Direction
	}
	// A takeover is planned around the first ends, so those that are talking come first.
	legs := append(make([]*leg.Leg, 0, 4), c.Legs...)
	summary.Ends = slices.Grow(summary.Ends, len(legs))
	slices.SortStableFunc(legs, func(a, b *leg.Leg) int { return cmp.Compare(a.State, b.State) })
	for _, l := range legs {
		end := cluster.End{Signal: l.Path.Flow.Local.Addr()}
		if l.State != leg.Clearing || l.Life.Open() {
			end.Anchor = l.Audio.Anchor
		}
		summary.Ends = append(summary.Ends, end)
	}
	return summary
}
