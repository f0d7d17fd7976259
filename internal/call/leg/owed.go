package leg

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

// longestOwed leaves time for a refusal, and for copies of the request, before its sender would give the dialog up.
const longestOwed = txn.Timeout / 2

// sender names the INFO with which an end gave us a digit. The tag is ours, and stays with a leg that changes calls.
type sender struct {
	Tag string `cbor:"1,keyasint"`
	Seq uint32 `cbor:"2,keyasint"`
}

// Owed are the end's digits that we have yet to answer. One gets 200 only once the other end has given that, since a
// fault can keep it from there, and then a copy might be played twice.
type Owed []*owed

// owed stays for the step in which it is answered, so that an heir can repeat an answer that was saved and not sent.
type owed struct {
	txn.Server `cbor:"1,keyasint"`
	At         time.Time `cbor:"2,keyasint"`

	answeredAt time.Time
}

func (o *Owed) find(seq uint32) *owed {
	if i := slices.IndexFunc(*o, func(d *owed) bool { return d.Seq == seq && !d.Final() }); i >= 0 {
		return (*o)[i]
	}
	return nil
}

// deadline is zero once nothing is owed.
func (o *Owed) deadline() (next time.Time) {
	for _, d := range *o {
		if !d.Final() {
			next = txn.Earliest(next, d.At.Add(longestOwed))
		}
	}
	return next
}

// settle refuses the digits that are no longer on their way, and those that have had their time.
func (o *Owed) settle(s Side) {
	*o = slices.DeleteFunc(*o, func(d *owed) bool { return d.Final() && !d.answeredAt.Equal(s.Now) })
	for _, d := range *o {
		if d.Final() {
			continue
		}
		carries := func(r *request) bool { return r.From == sender{s.LocalTag, d.Seq} }
		if slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return slices.ContainsFunc(l.Queue, carries) }) && s.Now.Sub(d.At) < longestOwed {
			continue
		}
		for _, l := range s.Call.Legs() {
			l.Queue = slices.DeleteFunc(l.Queue, carries) // No copy may follow the refusal.
		}
		if s.State == Clearing {
			d.answer(s, sipgo.StatusRequestTerminated)
		} else {
			d.answer(s, sipgo.StatusInternalServerError)
		}
	}
}

// inherit repeats the last owner's last answers on a connection, where the end does not repeat its request.
func (o *Owed) inherit(s Side) {
	for _, d := range *o {
		if d.Final() && d.Flow.Transport.Reliable() && s.Now.Sub(d.At) < txn.Timeout {
			Reply{Status: d.Status}.send(s, d.way(s))
		}
	}
}

func (d *owed) answer(s Side, status int) {
	s.Replies.give(s, d.way(s), Reply{Status: status})
	d.Status, d.answeredAt = status, s.Now
	s.Note(Decided)
}

// way follows an end that has lost its connection or its service address since it sent the digit.
func (d *owed) way(s Side) txn.Server {
	server := d.Server
	switch gone := !s.View.Reachable(server.Flow.Local.Addr()); {
	case server.Flow.Transport != s.Path.Flow.Transport:
	case !s.datagrams() && (gone || s.IsPhone()): // A carrier may have a connection for each direction.
		server.Flow = s.Path.Flow
	case gone:
		server.Flow.Local = s.Path.Flow.Local
	}
	return server
}

// confirm tells the sender of a digit that the other end has accepted it.
func (from sender) confirm(t *Turn) {
	for _, l := range t.Call.Legs() {
		if d := l.Replies.Owed.find(from.Seq); d != nil && l.LocalTag == from.Tag {
			d.answer(t.On(l), sipgo.StatusOK)
		}
	}
}
