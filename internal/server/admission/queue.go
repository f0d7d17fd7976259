// Package admission decides which new calls a server lets in, so that one which is offered more than it can carry
// refuses the rest quickly and fairly. It works on the goroutines that read from the network, ahead of the call loop.
//
// Only so many calls may be in set-up at once, from their INVITE to their first response. That spans every queue
// on the way: this server's loop, other servers' and the store's. The number follows the time that set-ups take
// (window.go). The other calls wait here, each tenant's by themselves (tenants.go). A burst or a stall only makes them
// wait. If more and more wait although set-ups go on, the server is overloaded: it then keeps the queue short, at
// the cost of the tenants that have had the most.
package admission

import (
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/txn"
)

const (
	// Patience is how long after its arrival a call may still be admitted. By then its caller may have given up, and
	// cannot say so: CANCEL needs a provisional response first (RFC 3261 §9.1).
	Patience = 4 * time.Second
	// TickEvery is how often Tick must be called. Under load the calls themselves keep the time.
	TickEvery = 100 * time.Millisecond

	// longestWait leaves a call a part of its Patience for the set-up.
	longestWait = Patience - time.Second
	// maxWaiting bounds the queue in a stall. Past it the busiest tenant's oldest call is refused.
	maxWaiting = 4096
	// Overload begins once the queue has grown for growingTicks in a row and a call has waited for standingWait,
	// unless it may be a burst. It ends when nothing has been refused for calmTime.
	growingTicks = 3
	standingWait = 150 * time.Millisecond
	calmTime     = 2 * time.Second
	// In a burst up to burstSize calls wait, for up to burstTime. A queue within relapseTime of an overload is none.
	burstSize, burstTime, relapseTime = 500, time.Second, 30 * time.Second
	// remembered calls' fates are kept, at least, for their retransmissions.
	remembered = 1 << 15
)

// Fate is what has become of a call here.
type Fate uint8

// The fates. A retransmitted INVITE must meet the same one as the first copy.
const (
	Unknown Fate = iota
	Waiting
	Admitted
	Refused
)

type memo struct {
	fate            Fate
	unansweredSince int64 // When an admitted call arrived, in Unix nanoseconds; 0 once it has had a response.
}

type refusal struct {
	id ident.CallID
	at time.Time
}

// Call is an authenticated new call. Exactly one of its functions is called. They must not block or use the Queue.
type Call struct {
	ID            ident.CallID
	Tenant        string
	Emergency     bool // It neither waits nor is refused.
	At            time.Time
	Admit, Refuse func()
}

// Queue is safe for concurrent use.
type Queue struct {
	mu      sync.Mutex
	memos   *recent.Map[ident.CallID, memo]
	window  window
	tenants tenants
	paused  bool
	swamped bool
	// refusals are the latest, oldest first, for the next holder of an address.
	refusals []refusal
	// Those of emergency calls are apart, so that no others crowd them out.
	unsent, unsentUrgent unsent

	tickedAt                time.Time
	overloaded              bool
	refusedAt, overloadedAt time.Time
	// growing counts the ticks with finished set-ups at which more calls waited than at the one before: lastWaiting.
	growing, lastWaiting int
}

// New returns an empty queue.
func New() *Queue {
	return &Queue{memos: recent.New[ident.CallID, memo](remembered), window: newWindow(), tenants: tenants{byName: map[string]*tenant{}}}
}

// Fate returns what has become of a call.
func (q *Queue) Fate(id ident.CallID) Fate {
	q.mu.Lock()
	defer q.mu.Unlock()
	m, _ := q.memos.Get(id)
	return m.fate
}

// Arrived returns when the first copy of a call's INVITE came, while that has no response, and else the given time.
// So all copies run out of Patience together, and none is admitted after another has been refused.
func (q *Queue) Arrived(id ident.CallID, at time.Time) time.Time {
	q.mu.Lock()
	defer q.mu.Unlock()
	if m, _ := q.memos.Get(id); m.unansweredSince != 0 {
		return at.Add(time.Duration(m.unansweredSince - at.UnixNano()))
	}
	return at
}

// Overloaded reports whether Sheds may refuse anything.
func (q *Queue) Overloaded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.overloaded || q.swamped
}

// Sheds reports whether to refuse a tenant's call before it is even challenged, which costs a fraction of refusing it
// afterwards. Anyone can name a tenant, so asking takes nothing from the tenant's share.
func (q *Queue) Sheds(id ident.CallID, tenant string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := q.tenants.byName[tenant]
	if shed := q.swamped && !q.paused || q.overloaded && t != nil && !t.challenges(); !shed {
		return false
	}
	q.memos.Put(id, memo{fate: Refused})
	return true
}

// Offer admits a call now or in its turn, or refuses it.
func (q *Queue) Offer(call Call, now time.Time) {
	q.change(now, func() {
		if call.Emergency {
			q.memos.Put(call.ID, memo{Admitted, call.At.UnixNano()})
			call.Admit()
		} else {
			q.memos.Put(call.ID, memo{fate: Waiting})
			q.tenants.add(call)
		}
	})
}

// Withdraw refuses a call whose caller has given up, if it still waits. It returns the call's fate.
func (q *Queue) Withdraw(id ident.CallID, now time.Time) Fate {
	q.mu.Lock()
	defer q.mu.Unlock()
	if m, _ := q.memos.Get(id); m.fate != Waiting {
		return m.fate
	}
	for _, call := range q.tenants.remove(func(call Call) bool { return call.ID == id }) {
		q.refuse(call, now)
	}
	return Refused
}

// Responded is called for each response to a caller or callee. A call's first ends its set-up, and may be a refusal.
// It returns the call's fate until then.
func (q *Queue) Responded(id ident.CallID, refusal bool, now time.Time) (was Fate) {
	q.change(now, func() {
		q.window.leave(id, now)
		m, _ := q.memos.Get(id)
		switch was = m.fate; {
		case m.unansweredSince == 0:
		case refusal:
			q.noteRefused(id, now)
		default:
			q.memos.Put(id, memo{fate: Admitted})
		}
	})
	return was
}

// SetPaused says whether the server is unable to send. Calls then wait, for it could not even refuse them.
func (q *Queue) SetPaused(paused bool, now time.Time) {
	q.change(now, func() {
		if q.paused = paused; !paused {
			q.unsentUrgent.flush(now)
			q.unsent.flush(now)
			q.expire(now)
		}
	})
}

// SetSwamped says whether the server lacks the processor time for the calls that it has. It then admits only emergency calls.
func (q *Queue) SetSwamped(swamped bool, now time.Time) {
	q.change(now, func() { q.swamped = swamped })
}

// SetLedger says how many servers share the ledger, and how far behind it is with their writes.
func (q *Queue) SetLedger(servers int, behind time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.window.ration.servers, q.window.ration.behind = servers, behind
}

// Tick refuses the calls that have waited too long.
func (q *Queue) Tick(now time.Time) { q.change(now, func() {}) }

// change applies an event, and then admits and refuses whatever it calls for.
func (q *Queue) change(now time.Time, event func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	event()
	if now.Sub(q.tickedAt) >= TickEvery && !q.paused {
		q.tick(now)
	}
	for q.swamped && !q.paused && q.tenants.waiting > 0 {
		q.refuse(q.tenants.take(q.tenants.heaviest()), now)
	}
	for !q.paused && q.tenants.waiting > 0 && q.window.hasRoom() {
		call := q.tenants.takeLightest()
		q.window.enter(call.ID, now)
		q.memos.Put(call.ID, memo{Admitted, call.At.UnixNano()})
		call.Admit()
	}
	for q.tenants.waiting > maxWaiting || q.overloaded && !q.paused && q.tenants.tooMany() {
		q.refuse(q.tenants.reject(q.tenants.heaviest()), now)
	}
	for q.overloaded && !q.paused {
		t := q.tenants.passedOver(now)
		if t == nil {
			break
		}
		q.refuse(q.tenants.reject(t), now)
	}
}

func (q *Queue) tick(now time.Time) {
	q.tickedAt = now
	q.expire(now)
	if q.window.finished > 0 {
		if q.growing++; q.tenants.waiting <= q.lastWaiting {
			q.growing = 0
		}
		q.lastWaiting = q.tenants.waiting
	}
	waited := now.Sub(q.tenants.oldest(now))
	burst := q.tenants.waiting <= burstSize && waited <= burstTime && now.Sub(q.overloadedAt) > relapseTime
	if waited > standingWait && (q.growing >= growingTicks && !burst || q.window.rationed()) {
		q.overloaded, q.refusedAt = true, now
	} else if now.Sub(q.refusedAt) > calmTime {
		q.overloaded = false
	}
	if q.overloaded {
		q.overloadedAt = now
	}
	q.window.adjust(now, q.overloaded)
	q.tenants.age(q.overloaded)
	observe(q.overloaded || q.swamped, q.tenants.waiting)
}

func (q *Queue) expire(now time.Time) {
	longest := longestWait
	if q.window.rationed() {
		longest = rationedWait
	}
	for _, call := range q.tenants.remove(func(call Call) bool { return now.Sub(call.At) > longest }) {
		q.refuse(call, now)
	}
}

func (q *Queue) refuse(call Call, now time.Time) {
	q.noteRefused(call.ID, now)
	q.refusedAt = now
	call.Refuse()
}

func (q *Queue) noteRefused(id ident.CallID, now time.Time) {
	q.memos.Put(id, memo{fate: Refused})
	q.refusals = append(q.refusals[max(0, len(q.refusals)-remembered+1):], refusal{id, now})
}

// Refusals lists the calls that were refused so lately that copies of their INVITEs may still come.
func (q *Queue) Refusals(now time.Time) (ids []ident.CallID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range q.refusals {
		if now.Sub(r.at) < txn.Timeout {
			ids = append(ids, r.id)
		}
	}
	return ids
}

// Inherit takes the Refusals of an address's last holder. A call that is known here keeps its fate.
func (q *Queue) Inherit(ids []ident.CallID, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, id := range ids {
		if m, _ := q.memos.Get(id); m.fate == Unknown {
			q.noteRefused(id, now)
		}
	}
}
