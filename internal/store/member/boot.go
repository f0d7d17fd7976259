package member

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	retryEvery    = 25 * time.Millisecond
	storePatience = 3 * time.Second
	// soleFounderWait gives the members of a cluster that has grown from one founder the time to greet it.
	soleFounderWait = 1500 * time.Millisecond
	// quickPatience is what a dead member, or a majority that has just been lost, costs a try.
	quickPatience = 200 * time.Millisecond
)

// boot is one stopped member's way back to running.
type boot struct {
	*supervisor
	found *disk
	began time.Time
	// patience is for the others' write. It grows while they stay too slow for it.
	patience time.Duration
	slowest  atomic.Int64 // The longest that a member has taken to answer.
}

// decide returns once the member may start, and says how.
func (m *supervisor) decide(ctx context.Context, found *disk) (plan, error) {
	b := &boot{supervisor: m, found: found, began: time.Now(), patience: quickPatience}
	for pause := retryEvery; ; {
		plan, err := b.try(ctx)
		if err == nil {
			return plan, nil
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
	if store.FreeSpace(b.dir) < resumeFree {
		return plan{}, errDiskFull
	}
	own, err := b.report()
	if err != nil {
		return plan{}, err
	}
	answers := b.canvass(ctx)
	if leader := slices.IndexFunc(answers, report.commits); leader >= 0 {
		return b.besideMajority(ctx, own, answers[leader].Member, answers)
	}
	b.patience = quickPatience
	switch {
	case own.ID == 0:
		return b.raftLog.found(ctx, b, append(answers, own))
	case b.force.given():
		b.log.Warn("store member starts as the only one, on the operator's order")
		return b.resume(true), nil
	}
	if reason := coldStart(own, answers); reason != "" {
		return plan{}, errors.New(reason)
	}
	return b.resume(false), nil
}

func (b *boot) resume(alone bool) plan {
	return plan{path: b.found.Path, logStart: b.found.start.GetIndex(), alone: alone}
}

// canvass greets every other member, and waits for no more once a leader and a majority have answered.
// The greetings outlive it, so that a distant member is waited for the next time.
func (b *boot) canvass(ctx context.Context) (answers []report) {
	members, start := b.acquaintances(), time.Now()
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
		if i := slices.IndexFunc(answers, report.commits); i >= 0 && len(answers) >= store.Majority(len(voters(answers[i].Seats))) {
			return answers
		}
	}
}

// acquaintances lists every other member that this one has heard of, from any source.
func (b *boot) acquaintances() []cluster.Member {
	members := slices.Concat(b.founders, b.client.Members())
	seats := slices.Clone(b.found.Seats)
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

var errNoMajority = errors.New("waiting for a majority of the other members")

// besideMajority resumes or rejoins, once the others have shown that they can commit without this member.
func (b *boot) besideMajority(ctx context.Context, own report, leader cluster.Member, answers []report) (plan, error) {
	for _, answer := range answers {
		if answer.Leader != 0 {
			b.client.Introduce(answer.Member)
		}
	}
	proving, cancel := context.WithTimeout(ctx, b.patience)
	defer cancel()
	b.patience = min(2*b.patience, storePatience)
	seats, term, err := b.raftLog.prove(proving, leader)
	if err != nil {
		return plan{}, err
	}
	reason := b.unfit(own, seats, term, answers)
	if reason == "" {
		return b.resume(false), nil
	}
	ctx, cancel = context.WithTimeout(ctx, storePatience)
	defer cancel()
	joined, err := b.raftLog.join(ctx, leader, seats)
	if err == nil {
		rejoins.Inc()
		b.log.Warn("store member joins as a learner", "because", reason)
	}
	return joined, err
}

// unfit says why the member must join anew, or readies its disk to resume.
func (b *boot) unfit(own report, seats []seat, term uint64, answers []report) string {
	switch {
	case b.found.Problem != nil:
		return b.found.Problem.Error()
	case own.ID == 0:
		return "its disk is empty"
	}
	if reason := objection(own, seats, answers); reason != "" {
		return reason
	}
	if err := b.raftLog.spendVotes(b.found, term); err != nil {
		return err.Error()
	}
	return ""
}
