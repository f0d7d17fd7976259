package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/quorum"
)

const (
	retryEvery = 25 * time.Millisecond
	// soleFounderWait gives the members of a cluster that has grown from one founder the time to greet it.
	soleFounderWait = 1500 * time.Millisecond
	// standBack is how long a member that failed to start leaves its place in a majority to another.
	standBack = 2 * time.Second
	// quickPatience is what a dead member, or a majority that has just been lost, costs a try.
	quickPatience = 200 * time.Millisecond
)

// boot is one stopped member's way back to running.
type boot struct {
	*supervisor
	found   *disk
	began   time.Time
	ended   error         // What its last server stopped for, if one ran.
	reread  time.Duration // After this long without a majority, a disk with a problem is read again.
	wasFull bool
	// patience is for the others' write. It grows while they stay too slow for it.
	patience time.Duration
	slowest  atomic.Int64 // The longest that a member has taken to answer.
}

// decide returns once the member may start, and says how, or with errReadAgain.
func (m *supervisor) decide(ctx context.Context, found *disk, ended error, reread time.Duration) (plan, error) {
	b := &boot{supervisor: m, found: found, began: time.Now(), ended: ended, reread: reread, wasFull: errors.Is(ended, errDiskFull), patience: quickPatience}
	for pause := retryEvery; ; {
		plan, err := b.try(ctx)
		if err == nil || errors.Is(err, errReadAgain) {
			return plan, err
		}
		if time.Since(b.began) > time.Second && ctx.Err() == nil {
			m.wait(err.Error())
			pause = greetEvery / 2
		}
		if !clock.Pause(ctx, pause) {
			return plan, ctx.Err()
		}
	}
}

func (b *boot) try(ctx context.Context) (plan, error) {
	if b.disk.Load() != b.found { // A join has failed after the disk was given up.
		return plan{}, errReadAgain
	}
	hindrance := b.hindrance()
	if b.unable.Store(hindrance != nil); hindrance != nil {
		b.reviewOrder(ctx)
		return plan{}, hindrance
	}
	answers := b.canvass(ctx)
	own, err := b.report()
	if err != nil {
		return plan{}, err
	}
	known := situation{
		found: b.found, own: own, answers: answers, heard: b.peers.reports(), noted: *b.noted, cluster: b.book.Cluster,
		ordered: b.ordered(), bound: b.binding.given(), outvoted: errors.Is(b.ended, errOutvoted), waited: time.Since(b.began), reread: b.reread,
	}
	v := judge(known)
	if v.step != stepProve {
		b.patience = quickPatience
		return b.carryOut(ctx, v, known)
	}
	if known.proof, err = b.proveMajority(ctx, v.leader, answers); err != nil {
		return plan{}, err
	}
	return b.carryOut(ctx, judge(known), known)
}

func (b *boot) carryOut(ctx context.Context, v verdict, known situation) (_ plan, err error) {
	found := b.found
	found.fate = max(found.fate, v.fate) // The proof is gone once the seat is, and a join may fail after that.
	resumed := plan{path: found.Path, logStart: found.start.GetIndex(), sole: found.sole(), history: found.history()}
	switch v.step {
	case stepResume:
		if known.proof != nil {
			err = b.spendVotes(known.proof.Term)
		}
		return resumed, err
	case stepUnpause:
		if resumed.unbroken = true; b.raftLog.readDisk().continues(found) { // Whoever made room may have put another disk there.
			return resumed, nil
		}
		return plan{}, errReadAgain
	case stepForce:
		resumed.alone, resumed.history = true, b.fork(found.history().at(found.state.GetTerm()))
		if err = b.raftLog.obey(found, resumed.history); err == nil {
			b.log.Warn("store member starts as the only one, on the operator's order")
		}
		return resumed, err
	case stepJoin:
		return b.join(ctx, v, known.proof.Seats)
	case stepDisown:
		b.log.Warn("store member gives up the disk of another cluster", "leader", v.leader.Member.Name)
		return plan{}, cmp.Or(b.giveUp(), errReadAgain)
	case stepFound:
		return b.raftLog.found(ctx, b, append(known.answers, known.own))
	case stepReread:
		return plan{}, errReadAgain
	}
	return plan{}, errors.New(v.reason)
}

// spendVotes takes a disk that refuses the write for a damaged one, so that the member joins anew.
func (b *boot) spendVotes(term uint64) error {
	err := b.raftLog.spendVotes(b.found, term)
	if err != nil {
		b.found = &disk{Problem: err, remnant: b.found}
		b.disk.Store(b.found)
	}
	return err
}

// hindrance says what keeps the member from starting with any disk.
func (b *boot) hindrance() error {
	if b.wasFull = b.wasFull || store.FreeSpace(b.dir) < minFree; b.wasFull || b.found.empty() {
		if err := b.makeRoom(resumeFree); err != nil {
			return err
		}
	}
	switch refusal := b.health.refusal.Load(); {
	case refusal != nil:
		return fmt.Errorf("the disk refuses writes: %w", *refusal)
	case errors.Is(b.ended, errCannotStart) && !errors.Is(b.ended, errBroken) && time.Since(b.began) < standBack:
		return b.ended
	}
	return nil
}

// reviewOrder keeps an order that cannot be carried out yet from outliving the others' return.
func (b *boot) reviewOrder(ctx context.Context) {
	if !b.force.given() {
		return
	}
	answers := b.canvass(ctx)
	own, _ := b.report() // It has read its disk.
	if leader, found := leaderFor(own, answers); found {
		_, _ = b.proveMajority(ctx, leader, answers) // It is tried again while the order stands.
	}
}

// canvass greets every other member, and waits for no more once a leader that it may follow and a majority have answered.
// The greetings outlive it, so that a distant member is waited for the next time.
func (b *boot) canvass(ctx context.Context) (answers []report) {
	members, start := b.acquaintances(), time.Now()
	own, _ := b.report() // It has read its disk.
	arrivals := make(chan report, len(members))
	over := time.After(quickPatience + time.Duration(b.slowest.Load()))
	b.tasks.Go(func() {
		defer close(arrivals)
		b.greet(ctx, func(answer report) {
			b.slowest.Store(max(b.slowest.Load(), int64(time.Since(start))))
			arrivals <- answer
		}, members...)
	})
	for {
		select {
		case <-over:
			return answers
		case answer, more := <-arrivals:
			if !more {
				return answers
			}
			answers = append(answers, answer)
		}
		if leader, found := leaderFor(own, answers); found && !leader.sole() && len(answers) >= store.Majority(len(voters(leader.Seats))) {
			return answers
		}
	}
}

// acquaintances lists every other member that this one has heard of, from any source.
func (b *boot) acquaintances() []cluster.Member {
	members := slices.Concat(b.founders, b.client.Members())
	var seats []seat
	if b.found.Problem == nil {
		seats = slices.Clone(b.found.Seats)
	}
	for _, heard := range b.peers.all() {
		members, seats = append(members, heard.Member), append(seats, heard.Seats...)
	}
	for _, s := range seats {
		members = append(members, s.Member)
	}
	seen := map[ident.Endpoint]bool{b.self.Endpoint: true}
	return slices.DeleteFunc(members, func(member cluster.Member) bool {
		repeated := seen[member.Endpoint]
		seen[member.Endpoint] = true
		return repeated
	})
}

var (
	errNoMajority = errors.New("waiting for a majority of the other members")
	errRetired    = errors.New("this member is retired")
)

// proveMajority has the others commit a write, and then withdraws any order to go on without them.
func (b *boot) proveMajority(ctx context.Context, leader report, answers []report) (*standing, error) {
	for _, answer := range answers {
		if answer.Leader == leader.ID {
			b.client.Introduce(answer.Member)
		}
	}
	proving, cancel := context.WithTimeout(ctx, b.patience+2*b.pace().commit())
	defer cancel()
	b.patience = min(2*b.patience, leastPatience)
	seats, term, refusal := b.raftLog.prove(proving, leader.Member)
	if refusal != nil && !errors.Is(refusal, errRetired) {
		return nil, refusal
	}
	if _, seated := quorum.Find(seats, leader.ID); !seated {
		return nil, errNoMajority // Another answered in its place.
	}
	return &standing{term, seats}, cmp.Or(b.withdraw("the others have a majority"), refusal)
}

func (b *boot) join(ctx context.Context, v verdict, seats []seat) (plan, error) {
	if err := b.raftLog.mayJoin(ctx, seats); err != nil {
		return plan{}, err
	}
	if err := b.joins.Wait(ctx); err != nil {
		return plan{}, err
	}
	ctx, cancel := b.patiently(ctx)
	defer cancel()
	joined, err := b.raftLog.join(ctx, v.leader, seats)
	if err == nil {
		rejoins.Inc()
		b.log.Warn("store member joins as a learner", "because", v.reason)
	}
	return joined, err
}
