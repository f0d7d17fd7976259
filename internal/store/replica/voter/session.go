package voter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/semaphore"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/wire"
)

// sessionWindow bounds the bytes of one connection's unanswered requests. Past it, the member stops reading.
const sessionWindow = 4 << 20

// session serves one connection from a client.
type session struct {
	core    *core
	machine replica.Machine // Only to vet batches.
	ctx     context.Context
	end     context.CancelFunc
	voice
	window  *semaphore.Weighted
	term    atomic.Uint64 // That of its first request.
	pending atomic.Int64
	timer   *time.Timer // For the next beat.
	// urgent says that it is the client's lane for urgent requests, which an older server shows only by its heartbeats.
	urgent bool
	spare  []byte // The last batch that was vetted.
}

func (v *Voter) serveClient(ctx context.Context, conn *wire.Conn) error {
	s := &session{
		core: v.core, machine: v.config.State.machine, voice: voice{outbox: wire.NewOutbox(), crowd: &v.crowd},
		window: semaphore.NewWeighted(sessionWindow), timer: time.NewTimer(time.Hour),
	}
	s.ctx, s.end = context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer s.end()
	tasks.Go(func() {
		defer s.end()
		s.outbox.Drain(s.ctx, conn)
	})
	tasks.Go(s.inform)
	for {
		frame, err := conn.ReadReporting(s.sendBeat)
		if err != nil {
			return err
		}
		if frame.Kind == wire.Relay {
			return s.relay(v.config.Dialer, conn, &tasks)
		}
		if err := s.submit(frame); err != nil {
			return err
		}
	}
}

func (s *session) sendBeat() { s.outbox.Add(wire.Frame{Kind: wire.Beat}) }

func (s *session) submit(frame wire.Frame) error {
	size := int64(min(cost(frame.Body), sessionWindow))
	askedAt := time.Now()
	silence := s.hear(frame, askedAt)
	if s.pending.Add(1) == 1 {
		s.timer.Reset(silence)
	}
	if err := s.window.Acquire(s.ctx, size); err != nil {
		return err
	}
	id := frame.ID
	r := request{ctx: s.ctx, data: frame.Body, askedAt: askedAt, reply: func(result []byte) {
		sooner := s.answer(wire.Frame{Kind: wire.Result, ID: id, Body: result}, askedAt)
		s.window.Release(size)
		if s.pending.Add(-1) == 0 {
			s.timer.Stop()
			if s.pending.Load() > 0 { // The next request has set the timer meanwhile.
				s.timer.Reset(wire.BeatEvery)
			}
		} else if sooner {
			s.timer.Reset(wire.BeatEvery)
		}
	}}
	s.term.CompareAndSwap(0, s.core.Status().Term)
	switch frame.Kind {
	case wire.Read:
		return s.core.whileLeading(s.term.Load(), func(*raft.RawNode) { s.core.reads.add(r, s.urgent || frame.ID&wire.Hurried != 0) })
	case wire.Propose, wire.ProposeUrgent:
		s.urgent = frame.Kind == wire.ProposeUrgent
		if sound, err := s.vet(r); !sound {
			return err
		}
		return s.core.whileLeading(s.term.Load(), func(*raft.RawNode) { s.core.proposals.add(r, s.urgent) })
	}
	return fmt.Errorf("a client sent a frame of kind %d", frame.Kind)
}

// vet answers a proposal that must stay out of the log, and marks one that not every build can read.
func (s *session) vet(r request) (sound bool, err error) {
	if len(r.data) == 0 || r.data[0] != wire.BatchEntry {
		return false, errors.New("a client proposed something other than a batch")
	}
	batch, err := wire.Unpack(s.spare, r.data)
	if err != nil {
		return false, err
	}
	s.spare = batch
	needs, refusal := s.machine.Vet(batch)
	if refusal != nil {
		r.reply(refusal)
	} else if needs > level.Base {
		r.data[0] = wire.LevelEntry
	}
	return refusal == nil, nil
}

// inform tells the client who leads, and that its requests are in hand. It ends the session with its term.
func (s *session) inform() {
	defer s.end()
	for {
		status := s.core.Status()
		if term := s.term.Load(); term != 0 && (status.Term != term || status.Leader != s.core.self.ID) {
			return
		}
		leader, _ := quorum.Find(status.Seats, status.Leader)
		s.outbox.Add(wire.Frame{Kind: wire.News, Body: codec.Encode(wire.Leadership{Term: status.Term, Leader: leader.Member})})
		for changed := false; !changed; {
			select {
			case <-s.ctx.Done():
				return
			case <-status.Changed:
				changed = true
			case <-s.timer.C:
				if s.pending.Load() > 0 {
					s.timer.Reset(s.beat())
				}
			}
		}
	}
}

// relay joins the client to the leader, which it cannot reach by itself.
func (s *session) relay(dialer *wire.Dialer, client *wire.Conn, tasks *sync.WaitGroup) error {
	status := s.core.Status()
	leader, known := quorum.Find(status.Seats, status.Leader)
	if !known {
		return errNotLeader
	}
	onward, err := dialer.Dial(s.ctx, leader.Member.Endpoint, wire.ClientPath)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, onward.Close)
	tasks.Go(func() {
		defer s.end()
		for frame, err := onward.Read(); err == nil; frame, err = onward.Read() {
			s.outbox.Add(frame)
		}
	})
	for {
		frame, err := client.ReadReporting(s.sendBeat)
		if err == nil {
			err = onward.Send(frame)
		}
		if err != nil {
			return err
		}
	}
}
