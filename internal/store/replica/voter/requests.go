package voter

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var errNotLeader = errors.New("this member does not lead the ledger")

// request is a proposal or a read.
type request struct {
	ctx     context.Context // Ends when nobody waits for the answer.
	data    []byte
	reply   func([]byte) // It must not block.
	index   uint64       // Of the proposal's entry, or the one that a read must see.
	urgent  bool         // Only a read says so.
	askedAt time.Time
	// When the proposal was given to Raft, and how many bytes were unapplied with it.
	admittedAt time.Time
	ahead      int
}

// proposals are a leader's, in one term.
type proposals struct {
	urgent, ordinary []request // Not yet in the log. Each connection bounds its own.
	admitted         []request // Given to Raft, which has yet to say where it put them.
	placed           []request // In the log, in order.
	queued, backlog  int       // Bytes that wait for the log, and that wait in it for a majority.
	// Since leftSince, each group has left batches behind. See noteLeft.
	leftSince time.Time
	behind    time.Duration
	window    window
}

func (p *proposals) add(r request, urgent bool) {
	if p.queued += cost(r.data); urgent {
		p.urgent = append(p.urgent, r)
	} else {
		p.ordinary = append(p.ordinary, r)
	}
}

// admit gives Raft what may go now. Ordinary batches gather until a group is due or an urgent batch starts one, and
// then share one sync and one message to each follower.
func (p *proposals) admit(node *raft.RawNode, room func(joining bool) int, applying int) {
	p.urgent = p.take(p.urgent, applying, math.MaxInt)
	if used := p.backlog + applying; len(p.ordinary) > 0 && used < p.window.size() {
		waiting := len(p.ordinary)
		p.ordinary = p.take(p.ordinary, applying, used+min(p.window.size()-used, room(len(p.admitted) > 0)))
		if len(p.ordinary) < waiting {
			p.noteLeft(time.Now())
		}
	}
	if len(p.admitted) == 0 {
		return
	}
	entries := make([]*raftpb.Entry, len(p.admitted))
	for i, r := range p.admitted {
		entries[i] = &raftpb.Entry{Data: r.data}
	}
	// Raft takes all that a leader proposes outside a transfer. To go on without these would leave a gap.
	if err := node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: entries}); err != nil {
		panic(err)
	}
}

// noteLeft follows a group. The leader is behind by the wait of the batches that it has left, but by no more than it has
// been leaving some: what a stall has gathered soon goes.
func (p *proposals) noteLeft(now time.Time) {
	if len(p.ordinary) == 0 {
		p.leftSince, p.behind = time.Time{}, 0
		return
	}
	p.leftSince = cmp.Or(p.leftSince, now)
	p.behind = min(now.Sub(p.ordinary[0].askedAt), now.Sub(p.leftSince))
}

func (p *proposals) take(waiting []request, applying, limit int) []request {
	taken := 0
	for ; taken < len(waiting) && p.backlog+applying < limit; taken++ {
		r := waiting[taken]
		if p.queued -= cost(r.data); r.ctx.Err() == nil {
			p.backlog += cost(r.data)
			r.admittedAt, r.ahead = time.Now(), p.backlog+applying
			p.admitted = append(p.admitted, r)
		}
	}
	return slices.Delete(waiting, 0, taken)
}

// place learns the indexes of those just admitted: they are the last of the new entries.
func (p *proposals) place(entries []*raftpb.Entry) {
	for i, r := range p.admitted {
		r.index = entries[len(entries)-len(p.admitted)+i].GetIndex()
		p.placed = append(p.placed, r)
	}
	p.admitted = slices.Delete(p.admitted, 0, len(p.admitted))
}

// upTo removes those that are committed.
func (p *proposals) upTo(index uint64) []request {
	count := 0
	for ; count < len(p.placed) && p.placed[count].index <= index; count++ {
		p.backlog -= cost(p.placed[count].data)
	}
	committed := slices.Clone(p.placed[:count])
	p.placed = slices.Delete(p.placed, 0, count)
	return committed
}

func (p *proposals) noteApplied(applied []request) {
	now := time.Now()
	for _, r := range applied {
		p.window.note(cost(r.data), r.ahead, now.Sub(r.admittedAt))
	}
}

// A round of reads follows one that is under way after overlapAfter, so that far members cost a read one round trip and not two.
const overlapAfter, mostRounds = 2 * time.Millisecond, 64

// reads are a leader's, in one term. A majority confirms that it still leads, once for all that waited (Raft thesis §6.4).
type reads struct {
	waiting    []request
	urgent     bool // One of those is.
	confirming []round
	confirmed  []request // In order of index.
	// riding has copies of the first ridden of waiting, in order of index.
	riding []request
	ridden int
}

type round struct {
	name  []byte
	began time.Time
	reads []request
}

func (r *reads) add(read request, urgent bool) {
	read.urgent = urgent
	r.waiting, r.urgent = append(r.waiting, read), r.urgent || urgent
}

// rideOn lets the commit of a new entry confirm the reads that came before it. A new leader can begin no round until its
// first commit, so that is often a round trip sooner. Where disks are slow, the round still answers first.
func (r *reads) rideOn(index uint64) {
	for ; r.ridden < len(r.waiting); r.ridden++ {
		read := &r.waiting[r.ridden]
		ctx, answered := context.WithCancel(read.ctx)
		reply := read.reply
		read.ctx, read.index, read.reply = ctx, index, func(answer []byte) {
			answered()
			reply(answer)
		}
		r.riding = append(r.riding, *read)
	}
}

func (r *reads) confirm(node *raft.RawNode, rounds *uint64) {
	if under := len(r.confirming); len(r.waiting) == 0 || under == mostRounds || under > 0 && time.Since(r.confirming[under-1].began) < overlapAfter {
		return
	}
	*rounds++
	next := round{binary.BigEndian.AppendUint64(nil, *rounds), time.Now(), r.waiting}
	r.confirming, r.waiting, r.urgent, r.ridden = append(r.confirming, next), nil, false, 0
	node.ReadIndex(next.name)
}

// startOver gives up the rounds under way when the voters change. Raft ends a round only at an answer, and may have nobody left to give one.
func (r *reads) startOver() {
	var again []request
	for _, round := range r.confirming {
		again = append(again, round.reads...)
	}
	r.waiting, r.confirming = append(again, r.waiting...), nil
}

// note is given the rounds that have ended. Each confirms those before it too.
func (r *reads) note(states []raft.ReadState) {
	for _, state := range states {
		ended := 1 + slices.IndexFunc(r.confirming, func(r round) bool { return bytes.Equal(r.name, state.RequestCtx) })
		for _, round := range r.confirming[:ended] {
			for _, read := range round.reads {
				read.index = state.Index
				r.confirmed = append(r.confirmed, read)
			}
		}
		r.confirming = slices.Delete(r.confirming, 0, ended)
	}
}

// due removes those that the applier can answer after the entries that it has.
func (r *reads) due(handed uint64) (due []request) {
	for _, line := range [...]*[]request{&r.riding, &r.confirmed} {
		for len(*line) > 0 && (*line)[0].index <= handed {
			due, *line = append(due, (*line)[0]), (*line)[1:]
		}
	}
	return due
}

// whileLeading calls do under the core's lock, if the member leads in that term.
func (c *core) whileLeading(term uint64, do func(*raft.RawNode)) error {
	err := errNotLeader
	c.drive(func(node *raft.RawNode) {
		if status := c.status.Load(); status.Term == term && status.Leader == c.self.ID {
			do(node)
			err = nil
		}
	})
	return err
}
