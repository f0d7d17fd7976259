package ledger

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

const (
	// maxInFlight is how many batches of one lane may wait for the log. Beyond freeInFlight each must be later than
	// the last, which spreads them over a commit between sites. Full ones leave at once, up to maxWhenFull.
	maxInFlight, freeInFlight, maxWhenFull = 16, 4, 24
	// maxUrgent is the same for urgent batches, which leave at once. A lost site brings some for each of its servers.
	maxUrgent = 256
	// A batch follows another that is still in flight only when it is full or that one is late. Each costs the members
	// a round of messages and a write to disk, so commands that come close together should share one.
	fullBatch = 256 << 10
	lateAfter = 2 * time.Millisecond
	// maxWaiting bounds the ordinary requests of a lane that have not been sent. Past it they get store.ErrBusy.
	maxWaiting = 1 << 16
	headerRoom = 64
)

// Priority is how urgent a request is. Only equally urgent commands apply in the order submitted.
type Priority bool

// Urgent work (fences, claims and heartbeats) goes ahead of the rest, and is never refused with store.ErrBusy.
const (
	Usual  Priority = false
	Urgent Priority = true
)

// SessionConfig is what a Session needs.
type SessionConfig struct {
	Log  replica.Log
	Self ident.Incarnation
	Run  uint64 // Random, and not 0.
	// Uptime reads a clock that is never set.
	Uptime func() time.Duration
	// OnFenced is called when the ledger refuses the incarnation, which must then end whatever the root store says.
	OnFenced func()
	Reserve  *Reserve // Optional.
	// Behind, if set, says how long ordinary batches have had to wait for room in the log.
	Behind func() time.Duration
	// Turns, if set, gathers the usual requests of each turn of a busy loop.
	Turns *loop.Turns
}

// Session is one incarnation's way to the ledger. It puts requests together in batches, and has each command applied at
// most once. It has no goroutine or timer, and is safe for concurrent use.
type Session struct {
	cfg           SessionConfig
	ctx           context.Context
	writes, reads [2]lane // The usual one, and the urgent one.
}

// NewSession serves the incarnation until ctx ends.
func NewSession(ctx context.Context, cfg SessionConfig) *Session {
	s := &Session{cfg: cfg, ctx: ctx}
	for i := range s.writes {
		s.writes[i].begin(s, i == 1, true)
		s.reads[i].begin(s, i == 1, false)
	}
	return s
}

// Crowded reports whether only emergency calls may be admitted.
func (s *Session) Crowded() bool { return s.cfg.Reserve != nil && s.cfg.Reserve.Reached() }

// Behind returns how far the ledger is behind with the whole cluster's ordinary writes. Slow disks and stalls do not count.
func (s *Session) Behind() time.Duration {
	if s.cfg.Behind == nil {
		return 0
	}
	return s.cfg.Behind()
}

// Submit never blocks, and is done with the command when it returns. It calls done once, from any goroutine, with the
// true outcome; done must not block. After store.ErrFenced or store.ErrClosed the outcome is not known.
func Submit[A any](s *Session, priority Priority, command Command[A], done func(A, error)) {
	s.writes[priority.lane()].push(command, decoding(done))
}

// Ask is Submit for a query. The answer reflects every command whose answer anyone had when Ask was called.
func Ask[A any](s *Session, priority Priority, query Query[A], done func(A, error)) {
	s.reads[priority.lane()].push(query, decoding(done))
}

// AskNearby is Ask for the nearest member's copy, which may be behind. It calls done only if it gets an answer.
func AskNearby[A any](s *Session, query Query[A], done func(A)) {
	receive := decoding(func(answer A, err error) {
		if err == nil {
			done(answer)
		}
	})
	s.cfg.Log.ReadNearby(appendRequest(nil, query), func(result []byte) { receive(answersOf(result, nil)) })
}

func (p Priority) lane() int {
	if p == Urgent {
		return 1
	}
	return 0
}

// receiver takes a request's answer from a result, unless there is an error.
type receiver func(result *coder, err error)

func decoding[A any](done func(A, error)) receiver {
	return func(result *coder, err error) {
		var answer A
		if err == nil {
			if any(&answer).(coded).code(result); result.failed {
				err = ErrUnreadable
			}
		}
		done(answer, err)
	}
}

// batch is requests that are encoded, and who waits for them.
type batch struct {
	data      []byte
	receivers []receiver
}

// lane sends one kind of request in order.
type lane struct {
	session        *Session
	urgent, writes bool
	flush          func() // Has what is due sent.

	mu             sync.Mutex
	unsent         []batch
	spare          []byte // Room that the last batch of writes has left.
	waiting        int    // The requests in them.
	sent, answered uint64
	sentAt         time.Duration
	sending        bool // One caller at a time passes batches to the log, which keeps their order without holding mu.
}

func (l *lane) begin(s *Session, urgent, writes bool) {
	l.session, l.urgent, l.writes, l.flush = s, urgent, writes, l.send
	if !urgent {
		l.flush = s.cfg.Turns.Output(l.send)
	}
}

func (l *lane) push(request coded, done receiver) {
	l.mu.Lock()
	if !l.urgent && l.waiting >= maxWaiting {
		l.mu.Unlock()
		done(nil, store.ErrBusy)
		return
	}
	if n := len(l.unsent); n == 0 || len(l.unsent[n-1].data) >= fullBatch {
		l.unsent, l.spare = append(l.unsent, batch{data: l.spare}), nil
	}
	b := &l.unsent[len(l.unsent)-1]
	data := appendRequest(b.data, request)
	if len(data) > replica.MaxBytes-headerRoom { // The log would refuse the batch, and the gap in their numbers fence the server.
		if len(b.receivers) == 0 {
			l.unsent = l.unsent[:len(l.unsent)-1]
		}
		l.mu.Unlock()
		done(nil, replica.ErrTooLarge)
		return
	}
	b.data, b.receivers = data, append(b.receivers, done)
	l.waiting++
	l.mu.Unlock()
	l.flush()
}

func (l *lane) due(now time.Duration) bool {
	inFlight := l.sent - l.answered
	switch {
	case len(l.unsent) == 0:
		return false
	case l.urgent:
		return inFlight < maxUrgent
	case inFlight == 0 || len(l.unsent) > 1:
		return inFlight < maxWhenFull
	case inFlight < freeInFlight:
		return now-l.sentAt >= lateAfter
	}
	return inFlight < maxInFlight && now-l.sentAt >= lateAfter*time.Duration(inFlight-freeInFlight+2)
}

func (l *lane) send() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.session
	for now := s.cfg.Uptime(); !l.sending && l.due(now); {
		b := l.unsent[0]
		l.unsent[0] = batch{}
		l.unsent, l.waiting, l.sent, l.sentAt, l.sending = l.unsent[1:], l.waiting-len(b.receivers), l.sent+1, now, true
		h := header{writer: s.cfg.Self, run: s.cfg.Run, urgent: l.urgent, number: l.sent, answered: l.answered, uptime: uint64(now / time.Second)}
		l.mu.Unlock()
		done := func(result []byte, err error) { l.receive(b.receivers, result, err) }
		if l.writes {
			s.cfg.Log.Propose(s.ctx, withHeader(h, b.data), l.urgent, done)
		} else {
			s.cfg.Log.Read(s.ctx, b.data, l.urgent, done)
		}
		l.mu.Lock()
		if l.sending = false; l.writes && cap(b.data) <= 2*fullBatch {
			l.spare = b.data[:0]
		}
	}
}

func withHeader(h header, requests []byte) []byte {
	c := coder{data: make([]byte, 0, headerRoom+len(requests))}
	h.code(&c)
	return append(c.data, requests...)
}

func (l *lane) receive(receivers []receiver, result []byte, err error) {
	s := l.session
	if s.ctx.Err() != nil {
		err = store.ErrClosed
	}
	answers, err := answersOf(result, err)
	for _, receive := range receivers {
		receive(answers, err)
	}
	if errors.Is(err, store.ErrFenced) {
		s.cfg.OnFenced()
	}
	l.mu.Lock()
	l.answered++
	l.mu.Unlock()
	l.send()
}

func answersOf(result []byte, err error) (*coder, error) {
	if err == nil {
		err = errorOf(result)
	}
	if err != nil {
		return nil, err
	}
	return reader(result[1:]), nil
}

// Do sends a command outside any session, and waits for its answer, and for that until the ledger is open. The command
// may be applied again at any later time.
func Do[A any](ctx context.Context, log replica.Log, command Command[A]) (A, error) {
	return OnceOpen(ctx, func() (A, error) { return await[A](ctx, log.Propose, Lone(command)) })
}

// OnceOpen repeats a request until the ledger is open, or ctx ends.
func OnceOpen[A any](ctx context.Context, request func() (A, error)) (A, error) {
	for {
		answer, err := request()
		if !errors.Is(err, ErrNotOpen) || !clock.Pause(ctx, openPoll) {
			return answer, err
		}
	}
}

// Lone returns the batch of a command outside any session.
func Lone[A any](command Command[A]) []byte { return withHeader(header{}, appendRequest(nil, command)) }

// Get asks a query outside any session, and waits for its answer.
func Get[A any](ctx context.Context, log replica.Log, query Query[A]) (A, error) {
	return await[A](ctx, log.Read, appendRequest(nil, query))
}

// GetAll is Get for several queries in one read. The answers are in their order.
func GetAll[A any](ctx context.Context, log replica.Log, queries []Query[A]) (answers []A, err error) {
	var requests []byte
	for _, query := range queries {
		requests = appendRequest(requests, query)
	}
	answered := make(chan struct{})
	receive := decoding(func(answer A, failure error) { answers, err = append(answers, answer), cmp.Or(err, failure) })
	log.Read(ctx, requests, false, func(result []byte, failure error) {
		all, failure := answersOf(result, failure)
		for range queries {
			receive(all, failure)
		}
		close(answered)
	})
	<-answered
	return answers, err
}

func await[A any](ctx context.Context, send func(context.Context, []byte, bool, func([]byte, error)), request []byte) (answer A, err error) {
	answered := make(chan struct{})
	receive := decoding(func(a A, failure error) {
		answer, err = a, failure
		close(answered)
	})
	send(ctx, request, false, func(result []byte, err error) { receive(answersOf(result, err)) })
	<-answered
	return answer, err
}
