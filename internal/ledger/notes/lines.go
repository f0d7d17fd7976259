package notes

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

// A ticket is a hold whose name has a line's prefix, and sorts by its turn. An agent is a name that calls hold while they
// offer it a caller, and use while they have a leg to it.

// Turn, in a name of Txn.Hold, becomes TurnLength characters that sort after those of every earlier Turn. So no clock
// decides who came first. In Txn.Release it stands for any.
const (
	Turn       = "\x00"
	TurnLength = 16
)

// LinePrefix begins the name of every ticket.
const LinePrefix = "line/"

// Lines begins the names of all the tenant's tickets.
func (t Tenant) Lines() string { return LinePrefix + t.Key("") }

// Line begins the names of one queue's tickets.
func (t Tenant) Line(queue string) string { return t.Lines() + queue + "/" }

// Offering names the hold that a call has while it offers a ticket. The ticket keeps its place, and no Survey lists it.
func Offering(ticket string) string { return "offering/" + ticket }

// RequestMark begins the note of a ticket whose caller is to be called back, and no call's id.
const RequestMark = "!"

// PutOffKey is that of a Rest during which no Survey lists such a ticket, or any of them in a Line. It needs level 3.
func PutOffKey(ticketOrLine string) string { return "put-off/" + ticketOrLine }

// Agent returns the name under which calls hold and use an agent.
func (t Tenant) Agent(agent string) string { return t.Key("agent/" + agent) }

// AwayKey is that of a note which exists while an agent takes no callers. name is from Tenant.Agent.
func AwayKey(name string) string { return name + "/away" }

// RestKey is that of an agent's Rest.
func RestKey(name string) string { return name + "/rest" }

// Rest is what became of an agent's last offer. Its times are in Unix milliseconds.
type Rest struct {
	// Since is when the agent became idle. It gets no offer before Until.
	Since int64 `cbor:"1,keyasint,omitempty"`
	Until int64 `cbor:"2,keyasint,omitempty"`
	// Missed begins with the turn of the ticket that it did not take, if that is why it rests. Then come the turns of
	// those that it passes over, the last first.
	Missed string `cbor:"3,keyasint,omitempty"`
}

const (
	// MissRest is how long an agent is left alone after an offer that it did not take.
	MissRest = 5 * time.Second
	// maxRefused bounds a Rest, which each offer stores for each of its agents.
	maxRefused = 31
)

// Refusing returns the Rest of an agent that cannot take one more ticket, but is free for others. It needs level 3.
func (r Rest) Refusing(turn string, now time.Time) (_ Rest, fits bool) {
	earlier := r.Refused()
	if slices.Contains(earlier, turn) { // Another round has begun.
		earlier = nil
	}
	return Rest{Since: now.UnixMilli(), Missed: turn + strings.Join(earlier, "")}, len(earlier) < maxRefused
}

// Declining returns the Rest of an agent whose refusal does not say whether it is of this ticket or of any. It rests, and
// passes the ticket over if this is the second in a row. It needs level 3.
func (r Rest) Declining(turn string, now time.Time) Rest {
	next, passed := RestFor(now, MissRest), r.Refused()
	if strings.HasPrefix(r.Missed, turn) || slices.Contains(passed, turn) {
		more, fits := r.Refusing(turn, now)
		if passed = more.Refused(); !fits {
			passed = nil
		}
	}
	next.Missed = turn + strings.Join(passed, "")
	return next
}

// Refused returns the turns that Refusing and Declining have listed.
func (r Rest) Refused() (turns []string) {
	for left := r.Missed; len(left) >= TurnLength; left = left[TurnLength:] {
		turns = append(turns, left[:TurnLength])
	}
	if r.Until != 0 && turns != nil {
		return turns[1:]
	}
	return turns
}

// Refuses reports whether the agent is not to be offered a ticket yet.
func (r Rest) Refuses(turn string, now int64) bool {
	return now < r.Since+MissRest.Milliseconds() && slices.Contains(r.Refused(), turn)
}

// PassesOver reports whether the agent is to be offered any other ticket before this one.
func (r Rest) PassesOver(turn string, now int64) bool {
	return r.Refuses(turn, now) || r.Until != 0 && slices.Contains(r.Refused(), turn)
}

// RestFor returns a Rest that begins now.
func RestFor(now time.Time, d time.Duration) Rest {
	if d == 0 { // Another server's clock may be behind.
		return Rest{Since: now.UnixMilli()}
	}
	return Rest{Since: now.UnixMilli(), Until: now.Add(d).UnixMilli()}
}

// Value returns its note's. An agent that has never had an offer has none.
func (r Rest) Value() []byte {
	if r == (Rest{}) {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(r.Since)), uint64(r.Until)), r.Missed...)
}

// ReadRest undoes Rest.Value.
func ReadRest(value []byte) Rest {
	if len(value) < 16 {
		return Rest{}
	}
	return Rest{int64(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:])), string(value[16:])}
}

// ParseTicket splits a ticket's name. place is what follows its line's prefix.
func ParseTicket(name string) (t Tenant, queue, place string) {
	t, rest, _ := ParseKey(strings.TrimPrefix(name, LinePrefix))
	queue, place, _ = strings.Cut(rest, "/")
	return t, queue, place
}

// Span is the keys from From to just before To.
type Span struct {
	From string `cbor:"1,keyasint"`
	To   string `cbor:"2,keyasint"`
}

// Under returns the keys that begin with a prefix.
func Under(prefix string) Span { return Span{prefix, prefix + "\xff"} }
