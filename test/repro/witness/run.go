package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	drainTime  = 500 * time.Millisecond // for audio still in flight when the phones stop talking
	relayGrace = 4 * time.Second        // for a BYE to reach the other phone, retransmissions included
	probeTalk  = 500 * time.Millisecond
)

// witness is one run. mu guards all signalling state and the report; audio has
// its own locks, so signalling never delays it.
type witness struct {
	config
	media *media

	mu         sync.Mutex
	phones     []*phone
	legs       map[dialogID]*leg
	lastCallID uint32
	report     *report
	steadyAt   time.Duration
	registers  struct{ second, all, afterSteady int }
}

func newWitness(cfg config, accounts []account) (*witness, error) {
	w := &witness{config: cfg, media: startMedia(cfg.local, cfg.rtpPort), legs: map[dialogID]*leg{}, report: newReport()}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, a := range accounts {
		p := &phone{
			account: a, w: w, contactUser: a.extension, regCallID: randomToken() + randomToken(),
			regTag: randomToken(), regExpires: cfg.expires,
			server: max(0, i%(cfg.firstWeight+len(cfg.servers)-1)-cfg.firstWeight+1),
		}
		if i < cfg.sipSockets {
			var err error
			if p.socket, err = w.openSocket(); err != nil {
				return nil, err
			}
		} else {
			p.socket, p.contactUser = w.phones[i%cfg.sipSockets].socket, fmt.Sprint(a.extension, "-", i)
		}
		p.socket.phones[p.contactUser] = p
		w.phones = append(w.phones, p)
	}
	w.report.Phones.Total = len(w.phones)
	return w, nil
}

func (w *witness) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *witness) after(d time.Duration, f func()) { time.AfterFunc(d, func() { w.locked(f) }) }

func (w *witness) tracef(format string, args ...any) {
	if w.trace {
		fmt.Fprintf(os.Stderr, "--- %.3f %s\n", clock().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *witness) countRegister() {
	n, r := &w.registers, &w.report.Registers
	if second := int(clock() / time.Second); second != n.second {
		n.second, n.all, n.afterSteady = second, 0, 0
	}
	n.all++
	if w.steadyAt > 0 {
		n.afterSteady++
	}
	r.Sent++
	r.Peak, r.PeakAfterSteady = max(r.Peak, n.all), max(r.PeakAfterSteady, n.afterSteady)
}

// run goes through the phases. When ctx ends, those left are skipped; endHold cuts only the hold short.
func (w *witness) run(ctx context.Context, endHold <-chan struct{}) error {
	paced(ctx, w, w.phones, w.registerRate, (*phone).register)
	if w.churn > 0 {
		w.churnCalls(ctx)
		return nil
	}
	var calls []*call
	var err error
	w.locked(func() {
		phones := w.registeredPhones()
		w.report.Phones.Registered = len(phones)
		calls, err = w.pairUp(phones, w.calls)
	})
	if err != nil {
		return err
	}
	paced(ctx, w, calls, w.rate, func(c *call, done func()) {
		w.report.Calls.Attempted++
		c.dial(done)
	})
	talk := func(d time.Duration) {
		select {
		case <-time.After(d):
		case <-endHold:
		case <-ctx.Done():
		}
	}
	talk(w.settle)
	w.announce(calls)
	talk(w.hold)
	end := clock()
	for _, c := range calls {
		c.caller.stream.stop()
		c.callee.stream.stop()
	}
	time.Sleep(drainTime)
	w.hangUp(ctx, calls)
	w.locked(func() { w.report.addCalls(calls, w.steadyAt, end) })
	err = w.probePhones(ctx)
	w.locked(func() {
		w.report.Phones.RegisteredAtEnd = len(w.registeredPhones())
		w.report.TickLateMax = millis(w.media.worstLateness())
		w.report.TimedOut = ctx.Err() != nil
	})
	return err
}

// announce prints "steady" if every call that was asked for is up.
func (w *witness) announce(calls []*call) {
	up := 0
	w.locked(func() {
		w.steadyAt = clock()
		for _, c := range calls {
			c.caller.stream.endRamp()
			c.callee.stream.endRamp()
			if c.caller.up && c.callee.up {
				up++
			}
		}
	})
	if up == w.calls {
		fmt.Fprintln(os.Stderr, "steady")
	} else {
		fmt.Fprintf(os.Stderr, "incomplete: %d of %d calls are up\n", up, w.calls)
	}
}

func (w *witness) registeredPhones() []*phone {
	return slices.DeleteFunc(slices.Clone(w.phones), func(p *phone) bool { return !p.registered() })
}

// pairUp makes up to n calls, each between the next two unused phones of a tenant.
func (w *witness) pairUp(phones []*phone, n int) (calls []*call, err error) {
	waiting := map[string]*phone{}
	for _, p := range phones {
		if len(calls) == n {
			break
		}
		caller := waiting[p.tenant]
		if caller == nil {
			waiting[p.tenant] = p
			continue
		}
		delete(waiting, p.tenant)
		c, err := w.newCall(caller, p)
		if err != nil {
			return nil, err
		}
		calls = append(calls, c)
	}
	return calls, nil
}

// hangUp ends each call from one side, callers and callees in turn, and checks
// that the other side hears of it.
func (w *witness) hangUp(ctx context.Context, calls []*call) {
	byes, turn := &w.report.Byes, 0
	paced(ctx, w, calls, w.rate, func(c *call, done func()) {
		c.hangingUp = true
		c.callee.phone.expected = nil
		turn ^= 1
		near, far := c.legs()[turn], c.legs()[turn^1]
		if !near.up {
			near = far
		}
		if !near.up {
			done()
			return
		}
		byes.Sent++
		byes.No200++ // until one comes, so that a run cut short does not hide it
		near.bye(func(res *message) {
			if succeeded(res) {
				byes.No200--
			} else {
				byes.Failures[outcome(res)]++
			}
			done()
		})
	})
	var left []*leg
	for deadline := clock() + relayGrace; ; time.Sleep(50 * time.Millisecond) {
		left = nil
		w.locked(func() {
			for _, l := range w.legs {
				left = append(left, l)
			}
			byes.NotRelayed = len(left)
		})
		if len(left) == 0 || clock() > deadline || ctx.Err() != nil {
			break
		}
	}
	paced(ctx, w, left, w.rate, func(l *leg, done func()) { l.bye(func(*message) { done() }) })
}

// probePhones makes short calls to a random sample of the phones that ever registered.
func (w *witness) probePhones(ctx context.Context) (err error) {
	var calls []*call
	w.locked(func() {
		phones := slices.DeleteFunc(slices.Clone(w.phones), func(p *phone) bool { return p.registeredUntil.IsZero() })
		rand.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
		calls, err = w.pairUp(phones, w.probe)
	})
	probe := &w.report.Probe
	paced(ctx, w, calls, w.rate, func(c *call, done func()) {
		probe.Called++
		c.dial(func() {
			if !c.answered {
				probe.Failures[c.failure]++
				done()
				return
			}
			if c.callee.up {
				probe.Reached++
			} else {
				probe.Failures["answered_elsewhere"]++
			}
			w.after(probeTalk, func() {
				_, a := c.caller.stream.snapshot()
				_, b := c.callee.stream.snapshot()
				if a.received > 0 && b.received > 0 {
					probe.WithAudio++
				}
				c.caller.bye(func(*message) { done() })
			})
		})
	})
	return err
}

// paced starts one job per item, rate a second, under the witness's lock, and
// waits until each has called done or ctx ends.
func paced[T any](ctx context.Context, w *witness, items []T, rate float64, start func(item T, done func())) {
	finished := make(chan struct{}, len(items))
	began := clock()
	for i, item := range items {
		select {
		case <-time.After(began + time.Duration(float64(i)/rate*float64(time.Second)) - clock()):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return
		}
		w.locked(func() { start(item, func() { finished <- struct{}{} }) })
	}
	for range items {
		select {
		case <-finished:
		case <-ctx.Done():
			return
		}
	}
}
