package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
)

const (
	// maxAwaited bounds the flows for which packets wait until the marks have come.
	maxAwaited = 1 << 14
	// bindingsTime is how soon the registrar has asked about every binding that it inherits.
	bindingsTime = 10 * time.Second
)

// arrivals takes on the connections of an address's last holder. Messages for them queue at once, while one
// goroutine makes them ready in turn: a thousand at once would hold up the address's audio.
type arrivals struct {
	site *site
	// settled is closed when every connection that could be is served. Until then the listeners are deaf.
	settled chan struct{}
	// decided is closed when no more marks will come.
	decided chan struct{}
	// paused counts the waits for a dying process's sockets. Only run uses it.
	paused int

	mu sync.Mutex
	// awaited has a stream for each flow that was sent something while marks may still come, with whom to dial if
	// none does. It is nil afterwards.
	awaited map[*stream]string
	// seen keeps a connection from going on twice, since its mark may come twice.
	seen    map[identity]bool
	waiting map[*stream]*arrival
	// Streams take their turns in these orders, hurried ones first. Either may list some that have had theirs.
	hurried, rest []*stream
	running       bool
	tally         tally
	// lastMarkAt is when the newest mark that has come was made.
	lastMarkAt time.Time
}

type identity struct {
	flow sip.Flow
	name string
}

// tally is for the log.
type tally struct {
	adopted, inCall int
	inCallAfter     time.Duration
	reset           map[connection.Obstacle]int
	unbacked        bool // Not all marks came.
}

func newArrivals(s *site, inherits bool) *arrivals {
	r := &arrivals{site: s, settled: make(chan struct{}), decided: make(chan struct{}), seen: map[identity]bool{}, waiting: map[*stream]*arrival{}}
	if r.tally.reset = map[connection.Obstacle]int{}; inherits {
		r.awaited = map[*stream]string{}
	} else {
		close(r.decided)
		r.settle()
	}
	return r
}

func (r *arrivals) settle() {
	if close(r.settled); r.site.backup != nil {
		r.site.backup.Adopted()
	}
}

// inherit adopts every connection that has a mark.
func (r *arrivals) inherit() {
	s := r.site
	err := s.backup.Inherit(s.ctx, func(mark marks.Mark) {
		if p, err := codec.Decode[connection.Mark](mark.Data); err == nil {
			a := &arrival{Mark: p, since: time.Now().Add(-mark.Age)}
			if r.amongLast(a) {
				a.hastenAhead(s)
			}
			r.add(a)
		}
	})
	if err != nil && s.ctx.Err() == nil {
		s.t.cfg.Log.Info("no connections to adopt", "address", s.local.Addr(), "reason", err)
	}
	s.mu.Lock()
	r.mu.Lock()
	awaited := r.awaited
	r.awaited, r.tally.unbacked = nil, err != nil
	close(r.decided)
	r.start()
	r.mu.Unlock()
	s.mu.Unlock()
	for c, name := range awaited {
		if name == "" {
			c.close()
		} else {
			s.dial(c, name)
		}
	}
}

// await is called under the site's lock. It reports whether a new stream may wait for a mark.
func (r *arrivals) await(c *stream, dial string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.awaited == nil || len(r.awaited) >= maxAwaited {
		return false
	}
	r.awaited[c] = dial
	return true
}

// undecided reports whether marks may still come.
func (r *arrivals) undecided() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.awaited != nil
}

// missed counts a binding that has no connection, if that was lost for want of its mark.
func (r *arrivals) missed(flow sip.Flow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tally.unbacked && !r.seen[identity{flow: flow}] && time.Since(r.site.opened) < bindingsTime {
		notAdopted.WithLabelValues(string(noBackup)).Inc()
	}
}

func (r *arrivals) add(a *arrival) {
	if replaced := r.place(a); replaced != nil {
		replaced.close()
	}
}

// place gives the arrival a stream, and returns any that waited in vain for another connection between its ports.
func (r *arrivals) place(a *arrival) (replaced *stream) {
	s := r.site
	s.mu.Lock()
	defer s.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	id, c := identity{a.Flow, a.Name}, s.streams.named(a.Flow, a.Name)
	if unnamed := s.streams.named(a.Flow, ""); c == nil && unnamed != nil && unnamed.flow == a.Flow {
		if _, awaited := r.awaited[unnamed]; awaited { // A response waits on it, which names no host.
			c = unnamed
		}
	}
	_, awaited := r.awaited[c]
	if a.Epoch >= s.epoch || r.seen[id] || c != nil && !awaited || s.leaving || s.ctx.Err() != nil {
		return nil
	}
	if s.returned && a.HoldsCalls() {
		a.Obstacle = formerOwner
	}
	if r.seen[id] = true; a.Obstacle != "" {
		r.count(a, a.Obstacle)
		return nil
	}
	delete(r.awaited, c)
	if awaited && c.flow == a.Flow {
		c.name, r.hurried = a.Name, append(r.hurried, c)
	} else {
		c = newStream(s, a.Flow)
		c.name, r.rest = a.Name, append(r.rest, c)
		replaced = s.streams.put(c)
	}
	a.adopt(c)
	r.waiting[c] = a
	r.start()
	return replaced
}

// hurry gives a stream that has something to send the next turn, if it waits for one.
func (r *arrivals) hurry(c *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting[c] != nil {
		r.hurried = append(r.hurried, c)
	}
}

// start is called with the lock held.
func (r *arrivals) start() {
	if !r.running {
		r.running = true
		r.site.t.group.Go(r.run)
	}
}

// amongLast reports whether a mark was made so shortly before its holder was lost that its ACK may never have left.
func (r *arrivals) amongLast(a *arrival) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.since.After(r.lastMarkAt) {
		r.lastMarkAt = a.since
	}
	return r.lastMarkAt.Sub(a.since) < 2*time.Second
}

func (r *arrivals) run() {
	for c, a := r.next(); c != nil; c, a = r.next() {
		if r.site.ctx.Err() != nil {
			continue
		}
		time.Sleep(time.Until(a.notBefore))
		obstacle := a.resume(c)
		if obstacle != "" {
			c.close()
		}
		r.mu.Lock()
		r.count(a, obstacle)
		r.mu.Unlock()
	}
	r.site.startHearing()
}

// next returns nil when none waits, and the goroutine must then end.
func (r *arrivals) next() (*stream, *arrival) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, queue := range [...]*[]*stream{&r.hurried, &r.rest} {
		for len(*queue) > 0 {
			c := (*queue)[0]
			*queue = (*queue)[1:]
			if a := r.waiting[c]; a != nil {
				delete(r.waiting, c)
				return c, a
			}
		}
		*queue = nil
	}
	if r.running = false; r.awaited == nil && !r.isSettled() {
		r.settle()
		r.report()
		if r.tally.unbacked || len(r.tally.reset) > 0 {
			r.site.t.group.Go(r.site.letReset)
		}
	}
	return nil, nil
}

func (r *arrivals) isSettled() bool {
	select {
	case <-r.settled:
		return true
	default:
		return false
	}
}

// count is called with the lock held.
func (r *arrivals) count(a *arrival, obstacle connection.Obstacle) {
	took := time.Since(r.site.opened)
	switch {
	case obstacle != "":
		notAdopted.WithLabelValues(string(obstacle)).Inc()
		r.tally.reset[obstacle]++
	case r.site.wasHanded(a):
		moved.WithLabelValues("unpacked").Inc()
	case a.Urge.InCall():
		adoptionTime.WithLabelValues("call").Observe(took.Seconds())
		r.tally.adopted, r.tally.inCall, r.tally.inCallAfter = r.tally.adopted+1, r.tally.inCall+1, took
	default:
		adoptionTime.WithLabelValues("idle").Observe(took.Seconds())
		r.tally.adopted++
	}
}

func (r *arrivals) report() {
	if t := r.tally; t.adopted > 0 || len(t.reset) > 0 {
		fields := []any{
			"address", r.site.local.Addr(), "adopted", t.adopted, "took_ms", time.Since(r.site.opened).Milliseconds(),
			"in_call", t.inCall, "in_call_took_ms", t.inCallAfter.Milliseconds(),
		}
		for _, reason := range slices.Sorted(maps.Keys(t.reset)) {
			fields = append(fields, "reset_"+string(reason), t.reset[reason])
		}
		r.site.t.cfg.Log.Info("connections adopted", fields...)
	}
}
