package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/ledger"
	files "stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// ledgerLog is an incarnation's replica.Log. The ledger's State and Session are the real ones. Its four lanes overtake
// one another and the root store's freely, and in a rough run it has elections of its own and applies late copies.
type ledgerLog struct {
	*incarnation
	lanes [4]lane
}

func (r *replicas) openLedger() {
	r.ledger = ledger.New()
	r.ledger.Fork(0, "founding")
	r.ledger.Apply(0, ledger.Lone(&ledger.Open{}))
	r.ledger.Apply(0, ledger.Lone(&ledger.Raise{To: r.world.plan.level()}))
}

func (in *incarnation) ledgerSession() *ledger.Session {
	return ledger.NewSession(context.Background(), ledger.SessionConfig{
		Log: &ledgerLog{incarnation: in}, Self: in.self.Incarnation, Run: 1,
		Uptime: func() time.Duration { return in.world.now }, OnFenced: func() { in.renewer.do(in.end) },
	})
}

func (l *ledgerLog) Propose(_ context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	commands := ledger.Commands(batch)
	for i, command := range commands { // Faults and judges take a commit for the save that it is.
		switch command := command.(type) {
		case *ledger.Commit:
			commands[i] = &command.Save
		case *ledger.Supersede:
			commands[i] = &command.Commit.Save
		case *ledger.Admit:
			commands[i] = &command.Commit.Save
		}
	}
	forCall := slices.ContainsFunc(commands, func(command any) bool {
		_, saves := command.(*ledger.Save)
		_, claims := command.(*ledger.Claim)
		return saves || claims
	})
	beats := slices.ContainsFunc(commands, func(command any) bool { _, is := command.(*ledger.Alive); return is })
	if beats {
		l.beatAt = l.world.now
	}
	write := func() {
		l.enqueue(l.lane(0, urgent), func() func() {
			var result []byte
			if spoil := l.world.store.spoil; spoil != nil {
				result = spoil(commands, func(whole bool) []byte {
					if !whole {
						return l.commit(batch[:len(batch)-1], nil)
					}
					return l.commit(batch, commands)
				})
			} else {
				result = l.commit(batch, commands)
			}
			return func() {
				if slices.ContainsFunc(commands, func(command any) bool { _, fences := command.(*ledger.Fence); return fences }) {
					l.fenceAnsweredAt = l.loop.Now()
				}
				if beats {
					l.beatAt = 0
				}
				done(result, nil)
			}
		})
	}
	l.act(forCall, func() { l.afterSync(urgent, write) })
}

func (l *ledgerLog) afterSync(urgent bool, write func()) {
	w := l.world
	if urgent || w.store.saveTime == 0 {
		write()
		return
	}
	w.after(w.store.saveTime, write)
}

func (l *ledgerLog) Read(_ context.Context, query []byte, urgent bool, done func([]byte, error)) {
	l.act(false, func() {
		l.enqueue(l.lane(2, urgent), func() func() {
			answer := l.world.store.ledger.Read(query)
			return func() { done(answer, nil) }
		})
	})
}

// ReadNearby gives the last answer again in a rough run, or if a story wants that, as a member does that is far behind.
func (l *ledgerLog) ReadNearby(query []byte, done func([]byte)) {
	w := l.world
	if l.node.noStore || l.node.cut() {
		return
	}
	if w.store.nearby[string(query)] == nil || !w.store.nearbyLags && !w.mishap(0.5) {
		put(&w.store.nearby, string(query), w.store.ledger.Read(query))
	}
	answer := w.store.nearby[string(query)]
	l.loop.later(w.delay(lateCommit), func() { done(answer) })
}

func (*ledgerLog) Poll(context.Context, []byte) ([]byte, error) { return nil, errors.ErrUnsupported }

func (l *ledgerLog) lane(first int, urgent bool) *lane {
	if urgent {
		first++
	}
	l.lanes[first].stalled = &l.world.store.ledgerStalled
	if first == 0 && l.world.store.savesStalled > l.world.now {
		l.lanes[first].stalled = &l.world.store.savesStalled
	}
	if first >= 2 && l.world.store.readsStalled > l.world.now {
		l.lanes[first].stalled = &l.world.store.readsStalled
	}
	return &l.lanes[first]
}

func (l *ledgerLog) commit(batch []byte, commands []any) []byte {
	w := l.world
	fmt.Fprint(w.digest, w.now, len(commands))
	check := w.judge.applying(l.incarnation, commands)
	result := w.store.ledger.Apply(0, batch)
	check()
	if len(w.store.notes(files.DraftPrefix).Notes)+len(w.store.notes(mailbox.LampPrefix).Notes) > 0 {
		w.store.tendMailboxes()
	}
	if w.mishap(0.02) {
		w.after(w.between(0, lateCommit), func() {
			check := w.judge.applying(l.incarnation, nil)
			w.store.ledger.Apply(0, batch)
			check()
		})
	}
	return result
}

// liveCalls lists what the ledger holds.
func (r *replicas) liveCalls() []ledger.Call {
	return ledger.Inspect(r.ledger, &ledger.ListCalls{}).Calls
}
