package sim

import (
	"iter"
	"slices"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/sip/txn"
)

const (
	// silenceLimit is the promise for a saved call, counted from the last fault.
	silenceLimit = 5 * time.Second
	// patience is how long a party waits for a call to ring, be answered or be transferred.
	patience = 40 * time.Second
	ringTime = 200 * time.Millisecond
	talkTime = 600 * time.Millisecond
	// A hasty party talks for up to longestTalk, and bears an outage's silence for up to longestSilence.
	longestTalk, longestSilence = 8 * time.Second, 45 * time.Second
)

// stage is the parties of one story, and the verbs in which stories are written. A verb returns when it
// is done. One that cannot be done ends the story, and breaks a promise unless a fault excuses it.
type stage struct {
	world                      *world
	tenant                     int
	carrier, alice, bob, carol *party
	pbx                        *party // Only in an office.

	yield func(struct{}) bool
	// rivals have answered one call. Until the losers are cleared, the story cannot tell which has it.
	rivals  []*end
	queuers []*queuer
	// aside is a call that goes on while the story is busy with another.
	aside [2]*end
	// dialledAt is when the story last placed a call.
	dialledAt time.Duration
	// tooSlow, if a story sets it, reports whether delays have rightly cost it a race against its own timing.
	tooSlow func() bool
	over    bool
}

// curtain unwinds a story.
type curtain struct{}

func (s *stage) script(story func(*stage)) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (curtain{}) {
				panic(cause)
			}
			s.over = true
		}()
		s.yield = yield
		if s.world.plan.Rough {
			s.pause(s.world.between(0, time.Second))
		}
		story(s)
		s.world.outcome.Told++
	}
}

func (s *stage) wait() {
	if !s.yield(struct{}{}) {
		panic(curtain{})
	}
}

// overdue reports whether the cluster has had that long since the given time, not counting its outages.
func (s *stage) overdue(since, limit time.Duration) bool {
	now := s.world.now
	for _, o := range s.world.judge.outages {
		limit += max(0, min(o.to, now)-max(o.from, since))
	}
	return now-since >= limit
}

// await reports whether the condition came true in time.
func (s *stage) await(limit time.Duration, holds func() bool) bool {
	for since := s.world.now; !holds(); s.wait() {
		if s.overdue(since, limit) {
			return false
		}
	}
	return true
}

func (s *stage) pause(d time.Duration) {
	for until := s.world.now + d; s.world.now < until; {
		s.wait()
	}
}

// broken ends the story with a broken promise.
func (s *stage) broken(format string, args ...any) {
	s.world.fail(format, args...)
	panic(curtain{})
}

// excuse ends the story if one of the ends has timed out through no fault of the cluster's. The story's other calls must go on.
func (s *stage) excuse(ends ...*end) {
	if !slices.ContainsFunc(ends, s.world.judge.gaveUp) {
		return
	}
	if a, b := s.aside[0], s.aside[1]; a != nil && !slices.Contains(ends, a) {
		s.aside = [2]*end{}
		until := s.world.now + silenceLimit
		s.keep(a, b, func() bool { return a.TwoWay() && !s.hears(a, b) }, func() bool { return s.world.now > until })
	}
	s.world.note("story %d ends early, since an end gave up", s.tenant)
	panic(curtain{})
}

// hope ends the story if something that a fault may prevent did not happen, such as the ringing of a call.
func (s *stage) hope(happened bool, what string) {
	if happened {
		return
	}
	if !s.struckSince(s.dialledAt) && (s.tooSlow == nil || !s.tooSlow()) {
		s.broken("without a fault, this did not happen: %s", what)
	}
	s.world.note("story %d ends early, without: %s", s.tenant, what)
	panic(curtain{})
}

// struckSince reports whether a fault, or the recovery from one, has been under way since the given time. The specification lets
// new calls be refused then, and ringing ones be dropped.
func (s *stage) struckSince(at time.Duration) bool {
	w := s.world
	return slices.ContainsFunc(w.faults.blows, func(b *blow) bool { return b.to >= at }) ||
		slices.ContainsFunc(w.street.ends, func(e *end) bool { return e.party.stage == s && w.judge.troubleIn(e, span{at, w.now}) })
}

func (s *stage) dial(from *party, number string) *end {
	if from == s.carrier {
		return s.dialAs(from, outside, numberOf(s.tenant, number))
	}
	return s.dialAs(from, from.User, number)
}

// ring returns the party's next incoming call once it has rung for a moment, or nil if the caller gives up first.
func (s *stage) ring(at *party, givenUp func() bool) *end {
	s.await(patience, func() bool { return len(at.offered) > 0 || givenUp() })
	if len(at.offered) == 0 {
		return nil
	}
	e := at.offered[0]
	at.offered = at.offered[1:]
	s.pause(ringTime)
	return e
}

func (s *stage) mustRing(caller *end, at *party) *end {
	e := s.ring(at, caller.Over)
	s.hope(e != nil && e.Ringing(), "the call rings")
	return e
}

// connected waits for the caller to hear that the call is answered. From then on it is saved.
func (s *stage) connected(caller *end) {
	s.await(patience, func() bool { return caller.Answered != 0 || caller.Over() })
	s.hope(caller.Answered != 0, "the call is answered")
}

// call sets up a call and lets its ends talk.
func (s *stage) call(from *party, number string, to *party) (caller, callee *end) {
	caller = s.dial(from, number)
	callee = s.mustRing(caller, to)
	callee.Answer()
	s.connected(caller)
	s.talk(caller, callee)
	return caller, callee
}

func (s *stage) hears(listener, speaker *end) bool {
	if !speaker.TwoWay() || !listener.TwoWay() {
		return false
	}
	source := speaker.Stream.Local()
	heardAt := s.world.destination(source, speaker.anchor)
	if heardAt.IsValid() && s.world.judge.reached.stage == nil && heardAt.Addr().As4()[3]/10 != source.Addr().As4()[3]/10 {
		s.world.fail("the audio of %v reaches another tenant at %v", speaker, heardAt)
	}
	return heardAt == listener.Stream.Local()
}

// keep runs until done, while the ends must stay up and, whenever silent says so, not be silent for too long.
func (s *stage) keep(a, b *end, silent, done func() bool) {
	w := s.world
	for since := w.now; ; s.wait() {
		for _, e := range []*end{a, b} {
			if e.Over() {
				s.excuse(append(s.rivals, a, b)...)
				s.broken("a saved call was lost: %v ended with %s", e, e.Cause)
			}
		}
		if !silent() {
			since = w.now
		} else if w.now-max(since, w.judge.excusedAt, w.faults.lastAt) > silenceLimit {
			s.broken("a saved call between %v and %v has been silent since %v", a, b, since)
		}
		if done() {
			return
		}
	}
}

// talk returns once the two have heard each other for talkTime without a break.
func (s *stage) talk(a, b *end) {
	w := s.world
	began, brokenAt, length, borne := w.now, w.now, talkTime, runLimit
	if w.plan.Hasty {
		length, borne = w.between(talkTime, longestTalk), w.between(0, longestSilence)
	}
	if w.plan.Reticent && w.rand.IntN(2) == 0 {
		e := pick(w.rand, a, b)
		w.after(w.between(0, length), func() {
			e.muted, e.mutedAt = !e.muted, w.now
			w.note("%v: muted=%v", e, e.muted)
		})
	}
	s.keep(a, b, func() bool {
		silent := !s.hears(a, b) || !s.hears(b, a)
		if silent {
			brokenAt = s.world.now
		}
		return silent
	}, func() bool { return w.now-brokenAt >= length || w.judge.excusedAt-began > borne })
}

// reinvite has an end send a re-INVITE, which must be accepted in the end.
func (s *stage) reinvite(by, other *end, send func(done func(status int))) {
	for status, since := 0, s.world.now; status != 200; {
		answered := false
		send(func(final int) { status, answered = final, true })
		s.keep(by, other, func() bool { return false }, func() bool { return answered || s.overdue(since, patience) })
		if status != 200 && s.overdue(since, patience) {
			s.broken("the re-INVITE of %v was not accepted; its last answer was %d", by, status)
		}
		if status != 200 {
			s.pause(time.Second)
		}
	}
}

func (s *stage) hold(by, other *end, hold bool) {
	by.holding = false
	s.reinvite(by, other, func(done func(int)) {
		by.Hold(hold, func(status int) {
			by.holding = hold && status == 200
			done(status)
		})
	})
}

// stayHeld checks that a hold lasts, through whatever happens meanwhile.
func (s *stage) stayHeld(by, other *end) {
	until := s.world.now + talkTime
	if s.world.plan.Hasty {
		until += s.world.between(0, longestTalk)
	}
	s.keep(by, other, func() bool { return false }, func() bool {
		if by.TwoWay() {
			s.broken("%v was taken off hold", by)
		}
		return s.world.now > until
	})
}

// hangUp ends a call. The other end must be cleared as promptly as audio must return, once a server has had the BYE
// and the end has a connection. Without a BYE, the cluster must first miss the end and ask it.
func (s *stage) hangUp(e, other *end) { s.hangUpUntil(e, other, other.Over) }

func (s *stage) hangUpUntil(e, other *end, done func() bool) {
	w := s.world
	e.HangUp(trace.HungUp)
	for since, heard := w.now, false; !done(); s.wait() {
		if heard != w.judge.hasBye(e) || !e.Over() || other.party.disconnected() {
			since, heard = w.now, w.judge.hasBye(e)
		}
		limit := silenceLimit
		if !heard {
			limit = patience
		} else if w.plan.Rough {
			limit += txn.T2 // Our BYE has backed off, and its next copy may be lost.
		}
		if w.now-max(since, w.judge.excusedAt, w.faults.lastAt) > limit {
			s.broken("%v is not cleared, though %v has hung up", other, e)
		}
	}
}

// tidy hangs up what an unfinished story has left of answered calls, as people would. A callee whose caller
// never got the answer, and a phone that rings, are for the cluster to clear.
func (s *stage) tidy() {
	for _, e := range s.world.street.ends {
		if e.party.stage != s {
			continue
		}
		if e.Caller {
			e.Cancel()
		}
		if e.Up() && e.Caller {
			e.HangUp(trace.HungUp)
		}
	}
}
