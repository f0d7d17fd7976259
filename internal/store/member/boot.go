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
	if leader, found := leaderFor(own, answers); found && !b.binding.given() {
		return b.besideMajority(ctx, own, leader, answers)
	}
	b.patience = quickPatience
	if b.found.ID != 0 && b.ordered() {
		if b.found.Problem != nil {
			return plan{}, fmt.Errorf("%w, and can be forced only there", b.found.Problem)
		}
		if err := b.raftLog.obey(b.found); err != nil {
			return plan{}, err
		}
		b.log.Warn("store member starts as the only one, on the operator's order")
		return b.resume(true), nil
	}
	switch {
	case b.found.Problem != nil && time.Since(b.began) > b.reread:
		return plan{}, errReadAgain
	case own.ID == 0:
		return b.raftLog.found(ctx, b, append(answers, own))
	}
	// What has once shown the disk to be replaced holds, even if that member is down again.
	if reason := own.replaced(b.peers.reports()); reason != "" {
		return plan{}, errors.New(reason + "; waiting for a majority to rejoin")
	}
	if err := b.noted.outdates(b.found.history(b.self)); err != nil {
		return plan{}, err
	}
	paused := !own.sole() && onlyPaused(own, b.peers.reports()) && dispute(own, answers) == ""
	if paused && !b.raftLog.readDisk().continues(b.found) { // Whoever made room may have put another disk there.
		return plan{}, errReadAgain
	}
	if reason := coldStart(own, answers); reason != "" && !paused {
		return plan{}, errors.New(reason)
	}
	if own.sole() && time.Since(b.began) < recently {
		return plan{}, errors.New("listening for members that this disk does not know")
	}
	resumed := b.resume(false)
	resumed.unbroken = paused
	return resumed, nil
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
		_, _, _ = b.proveMajority(ctx, leader, answers) // It is tried again while the order stands.
	}
}

func (b *boot) resume(alone bool) plan {
	return plan{path: b.found.Path, logStart: b.found.start.GetIndex(), alone: alone, sole: b.found.sole()}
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
func (b *boot) proveMajority(ctx context.Context, leader report, answers []report) ([]seat, uint64, error) {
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
		return nil, 0, refusal
	}
	if _, seated := quorum.Find(seats, leader.ID); !seated {
		return nil, 0, errNoMajority // Another answered in its place.
	}
	return seats, term, cmp.Or(b.withdraw("the others have a majority"), refusal)
}

// besideMajority resumes or rejoins, once the others have shown that they can commit without this member.
func (b *boot) besideMajority(ctx context.Context, own, leader report, answers []report) (plan, error) {
	seats, term, err := b.proveMajority(ctx, leader, answers)
	if err != nil {
		return plan{}, err
	}
	if own.ID != 0 && !own.related(leader) {
		// This comes first, since nothing would show that the member belongs here once its seat has been removed.
		b.log.Warn("store member gives up the disk of another cluster", "leader", leader.Member.Name)
		return plan{}, cmp.Or(b.giveUp(), errReadAgain)
	}
	reason := b.unfit(own, leader, seats, term, answers)
	if reason == "" {
		return b.resume(false), nil
	}
	// The proof is gone once the seat is, and the join may fail after that.
	b.found.spare = b.found.spare || !errors.Is(b.ended, errOutvoted) && supersedes(leader, seats, term, b.found.history(b.self))
	if err := b.raftLog.mayJoin(ctx, seats); err != nil {
		return plan{}, err
	}
	if err := b.joins.Wait(ctx); err != nil {
		return plan{}, err
	}
	b.found.unmerged = b.merges && own.ID != 0 && !b.found.spare
	ctx, cancel := b.patiently(ctx)
	defer cancel()
	joined, err := b.raftLog.join(ctx, leader.Member, seats)
	if err == nil {
		rejoins.Inc()
		b.log.Warn("store member joins as a learner", "because", reason)
	}
	return joined, err
}

// unfit says why the member must join anew, or readies its disk to resume.
func (b *boot) unfit(own, leader report, seats []seat, term uint64, answers []report) string {
	switch {
	case b.found.Problem != nil:
		return b.found.Problem.Error()
	case own.ID == 0:
		return "its disk is empty"
	case b.found.state.GetTerm()/forceLeap > term/forceLeap: // It may count entries as committed that the others have replaced.
		return "its disk was readied for a force, and the others have a majority again"
	}
	if reason := objection(own, leader, seats, answers); reason != "" {
		return reason
	}
	if err := b.raftLog.spendVotes(b.found, term); err != nil {
		return err.Error()
	}
	return ""
}
