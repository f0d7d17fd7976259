package leg

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

// keptReplies covers the requests that an heir may be given again, even from a dialler that sends ten digits a second.
const keptReplies = 64

// Reply is our final response to a request other than INVITE, or to one that is refused at once.
type Reply struct {
	Seq    uint32     `cbor:"1,keyasint"`
	Status int        `cbor:"2,keyasint"`
	Fields txn.Fields `cbor:"3,keyasint,omitempty"`
	// Refreshes adds our Contact and the session timer, and Described the session's Local description.
	Refreshes bool `cbor:"4,keyasint,omitempty"`
	Described bool `cbor:"5,keyasint,omitempty"`
}

func (r Reply) send(s Side, server txn.Server) {
	content := txn.Content{Fields: r.Fields}
	if r.Refreshes {
		content.Fields += s.wire().introduction() + s.Timer.ResponseFields()
	}
	if r.Described {
		content = s.Session.LocalContent(content.Fields)
	}
	server.Status = r.Status
	s.wire().respond(&server, content)
}

// Replies holds our answers to the end's last requests, for their copies. A request is decided once, so an answer leaves
// only after a save, unless an heir would give the same one and do nothing more.
type Replies struct {
	Kept []Reply `cbor:"1,keyasint,omitempty"`
	// Finished has the CSeqs of its last re-INVITEs that have had their final response.
	Finished []uint32 `cbor:"2,keyasint,omitempty"`
	Owed     Owed     `cbor:"3,keyasint,omitempty"`

	// overStream is the last that went over a connection, on which the end will not repeat its request.
	overStream *sentReply
	// bye is the end's, while it is left unanswered so that its next copy may date it.
	bye *txn.Server
}

type sentReply struct {
	server txn.Server
	reply  Reply
	at     time.Time
}

func (r *Replies) give(s Side, server txn.Server, reply Reply) {
	reply.Seq = server.Seq
	r.Kept = keepLast(r.Kept, reply)
	s.NoteIf(reply.Status >= 300 && s.State != Clearing, Decided)
	if reply.send(s, server); server.Flow.Transport.Reliable() {
		r.overStream = &sentReply{server, reply, s.Now}
	}
}

func (r *Replies) giveBye(s Side, server txn.Server) {
	reply := Reply{Seq: server.Seq, Status: sipgo.StatusOK}
	if s.Life.DrawsCopy() {
		r.Kept, r.bye = keepLast(r.Kept, reply), &server
	} else {
		r.give(s, server, reply)
	}
}

func (r *Replies) settle(s Side) {
	if r.bye != nil && !s.Life.DrawsCopy() {
		Reply{Status: sipgo.StatusOK}.send(s, *r.bye)
		r.bye = nil
	}
	r.Owed.settle(s)
}

func keepLast[T any](kept []T, next T) []T {
	return append(kept[max(0, len(kept)-keptReplies+1):], next)
}

// finish notes the final response to a re-INVITE, which its Incoming gives.
func (r *Replies) finish(s Side, seq uint32, status int) {
	r.Finished = keepLast(r.Finished, seq)
	s.NoteIf(status >= 300, Decided)
}

func (r *Replies) finished(seq uint32) bool { return slices.Contains(r.Finished, seq) }

func (r *Replies) find(seq uint32) (Reply, bool) {
	if i := slices.IndexFunc(r.Kept, func(reply Reply) bool { return reply.Seq == seq }); i >= 0 {
		return r.Kept[i], true
	}
	return Reply{}, false
}

// repeatAfter repeats a reply that the fault which began at the given time may have taken.
func (r *Replies) repeatAfter(s Side, fault time.Time) {
	if last := r.overStream; last != nil && sentNear(last.at, fault) {
		last.reply.send(s, last.server)
	}
}
