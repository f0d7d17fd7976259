package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/probe"
	"stayline/internal/store/quorum"
)

const (
	// firstLeaderPatience is how long a new disk waits for a leader. It holds nothing yet, so it can start over.
	firstLeaderPatience = 10 * time.Second
	// maxLost bounds the reports of dead nodes that wait. Past it, the leader's silence has to tell.
	maxLost = 128
	// Each join removes a seat, which the log remembers for ever. So a member whose joins keep failing slows down.
	quickJoins, joinEvery = 10, 10 * time.Second
	// A disk that has failed is read again if no majority takes the member back, after pauses between these.
	firstReread, lastReread = time.Second, 8 * time.Second
)

// site is what a member's two logs share.
type site struct {
	self     cluster.Member
	dir      string
	client   *etcd.Client
	founders []cluster.Member
	book     SeatBook
	health   health
	paced    atomic.Pointer[pace]
	rank     atomic.Int32
	leaving  atomic.Bool
	logs     []*supervisor // The root's, and then the ledger's.
	tasks    sync.WaitGroup
}

// supervisor keeps a member fit to vote in one log.
type supervisor struct {
	*site
	raftLog         raftLog
	dirs            diskDirs
	exchange        probe.Method[report, report]
	force           order
	binding         order // Only the ledger has one.
	merges          bool  // Its disks hold call records.
	noted           *seatNote
	log             *slog.Logger
	onWait, onStart func()

	joins *rate.Limiter
	peers *peers
	lost  chan ident.NodeName // Nodes reported dead.
	// disk is what the stopped member's disk holds, or held when it started, and nil while that is not known.
	disk     atomic.Pointer[disk]
	unable   atomic.Bool
	unbroken atomic.Bool
	server   atomic.Pointer[server]  // nil while it does not run.
	runsIn   atomic.Pointer[history] // That of its last server.
	waiting  atomic.Pointer[string]
	last     atomic.Pointer[disk] // What its server last reported.
}

// running returns nil while no server runs.
func (m *supervisor) running() server {
	if r := m.server.Load(); r != nil {
		return *r
	}
	return nil
}

// reason says why the member does not vote. It is empty when it does.
func (m *supervisor) reason() string {
	if reason := m.waiting.Load(); reason != nil {
		return *reason
	}
	return "starting"
}

func (m *supervisor) wait(reason string) {
	if m.reason() == reason {
		return
	}
	m.waiting.Store(&reason)
	m.onWait()
	if reason == "" {
		m.log.Info("store member votes")
	} else {
		m.log.Warn("store member does not vote", "reason", reason)
	}
}

// supervise runs one server after another, each only after its disk has been judged.
func (m *supervisor) supervise(ctx context.Context) {
	var (
		ended  error // What the last server stopped for.
		failed bool  // Its files have not been renewed since.
		reread = firstReread
	)
	for ctx.Err() == nil {
		found := &disk{Problem: ended, remnant: m.last.Load()}
		if !failed {
			found = m.readDisk()
		}
		if !errors.Is(ended, errDiskFull) || !found.continues(m.last.Load()) {
			m.unbroken.Store(false)
		}
		m.disk.Store(found)
		plan, err := m.decide(ctx, found, ended, reread)
		if errors.Is(err, errReadAgain) {
			m.unbroken.Store(false)
			if failed {
				if err := m.dirs.renew(m.dir); err != nil {
					m.log.Warn("store member cannot use its files again yet", "error", err)
				} else {
					failed = false
				}
			}
			reread = min(2*reread, lastReread)
			continue
		}
		if err != nil {
			return
		}
		began := time.Now()
		ended = m.run(ctx, plan)
		if failed = errors.Is(ended, errBroken); time.Since(began) > lastReread {
			reread = firstReread
		}
		if ctx.Err() == nil {
			m.wait(ended.Error())
			clock.Pause(ctx, retryEvery)
		}
	}
}

// readDisk also finds out a disk that was made for another member, of this cluster or any.
func (m *supervisor) readDisk() *disk {
	found := m.raftLog.readDisk()
	if own, seated := quorum.Find(found.Seats, found.ID); seated && own.Member.Endpoint != m.self.Endpoint {
		found.Problem = fmt.Errorf("its disk is that of the member at %s", own.Member.Endpoint)
	} else {
		m.peers.mention(report{Seats: found.Seats, Removed: found.Removed})
	}
	return found
}

// run serves until ctx ends or the server has to stop, and returns the cause.
func (m *supervisor) run(ctx context.Context, plan plan) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	m.last.Store(m.disk.Load())
	m.unbroken.Store(plan.unbroken)
	m.runsIn.Store(&plan.history)
	r, err := m.raftLog.start(ctx, plan)
	if err != nil {
		return fmt.Errorf("%w: %w", errCannotStart, err)
	}
	m.forgetLost()
	m.server.Store(&r)
	m.onStart()
	var duties sync.WaitGroup
	for _, duty := range []func(context.Context, server){m.watchLeader, m.resignIfSlow} {
		duties.Go(func() { duty(ctx, r) })
	}
	for _, duty := range r.duties() {
		duties.Go(func() { duty(ctx) })
	}
	stop(r.guard(func() error { return m.watchFitness(ctx, r) }))
	m.disk.Store(nil)
	m.server.Store(nil)
	return cmp.Or(r.close(duties.Wait), context.Cause(ctx))
}

// watchFitness returns when the server must stop.
func (m *supervisor) watchFitness(ctx context.Context, r server) error {
	for led, pause := time.Now(), retryEvery; clock.Pause(ctx, pause); {
		pause = retryEvery
		if err := r.stopped(); err != nil {
			return err
		}
		own, _ := m.report() // It runs.
		m.last.Store(&disk{ID: own.ID, Last: own.Last, Seats: own.Seats, Removed: own.Removed, header: own.history()})
		if reason := own.replaced(m.peers.reports()); reason != "" && (!r.alone() || !m.ordered()) {
			return errors.New(reason)
		}
		switch leaderless := r.leaderID() == 0; {
		case slices.ContainsFunc(m.peers.all(), func(h hearing) bool { return time.Since(h.at) < recently && own.yields(h.report) }):
			return errors.New("another member leads a history that was forced later")
		case m.health.free.Load() < minFree:
			m.wait(errDiskFull.Error())
			resigning, cancel := context.WithTimeout(ctx, m.pace().timeout())
			_ = m.resign(resigning) // Failing that, the others elect.
			cancel()
			return errDiskFull
		case !r.alone() && (leaderless && m.force.given() || m.binding.given()):
			return errors.New("the operator ordered a restart as the only member")
		case leaderless && !r.followed() && time.Since(led) > firstLeaderPatience+3*m.pace().election():
			return errors.New("no leader has made contact since the member took its seat")
		case leaderless:
			if time.Since(led) > lastRound {
				m.wait("no leader is elected")
			}
			continue
		case !votes(r):
			m.wait("catching up as a learner")
		case r.withheld() != "":
			m.wait(r.withheld())
		default:
			if err := m.noted.keep(own); err != nil {
				m.log.Warn("store member cannot note the seats outside its disk", "error", err)
			}
			m.unbroken.Store(true)
			m.wait("")
			pause = healthEvery
		}
		// An order must not apply to some later start. One that is being carried out stands until the member votes.
		if m.ordered() && (!r.alone() || m.reason() == "") && r.settled(ctx) {
			_ = m.force.clear() // It is tried again while the order stands.
			if r.alone() && m.binding.given() {
				_ = m.binding.clear()
			}
		}
		led = time.Now()
	}
	return ctx.Err()
}
