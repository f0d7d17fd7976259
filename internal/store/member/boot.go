package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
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
	*Member
	found *disk
	began time.Time
	// patience is for the others' write. It grows while they stay too slow for it.
	patience time.Duration
	slowest  atomic.Int64 // The longest that a member has taken to answer.
}

// decide returns once the member may start, and says how.
func (m *Member) decide(ctx context.Context, found *disk) (plan, error) {
	b := &boot{Member: m, found: found, began: time.Now(), patience: quickPatience}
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
	if slices.ContainsFunc(answers, report.commits) {
		return b.besideMajority(ctx, own, answers)
	}
	b.patience = quickPatience
	switch {
	case own.ID == 0:
		return b.foundCluster(append(answers, own))
	case forced(b.dir):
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
	members := slices.Concat(b.config.Founders, b.config.Store.Members())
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

func (b *boot) foundCluster(answers []report) (plan, error) {
	founders := b.config.Founders
	var everHeard []report
	for _, heard := range b.peers.all() {
		everHeard = append(everHeard, heard.report)
	}
	switch {
	case b.found.Problem != nil:
		return plan{}, fmt.Errorf("%w; waiting for a majority to rejoin", b.found.Problem)
	case !slices.Contains(founders, b.self) || !mayFound(everHeard):
		return plan{}, errors.New("the disk is empty: waiting for a majority to join")
	case len(founders) == 1 && time.Since(b.began) < soleFounderWait:
		return plan{}, errors.New("listening for an existing cluster")
	}
	for _, founder := range founders {
		if !slices.ContainsFunc(answers, func(r report) bool { return r.Member == founder }) {
			return plan{}, fmt.Errorf("the disk is empty: waiting for the founder %s at %s", founder.Name, founder.Endpoint)
		}
	}
	// The first founder draws a token and the others copy it, so that no disk of an earlier cluster
	// at the same addresses can pass for one of this.
	var token string
	for _, answer := range answers {
		token = max(token, answer.Founding)
	}
	if first := slices.MinFunc(founders, byName); token == "" && first != b.self {
		return plan{}, fmt.Errorf("the disk is empty: waiting for %s to found the cluster", first.Name)
	}
	path, err := freshDir(b.dir)
	return plan{path: path, fresh: true, founders: founders, founding: cmp.Or(token, rand.Text())}, err
}

// besideMajority resumes or rejoins, once the others have shown that they can commit without this member.
func (b *boot) besideMajority(ctx context.Context, own report, answers []report) (plan, error) {
	for _, answer := range answers {
		if answer.Leader != 0 {
			b.config.Store.Introduce(answer.Member)
		}
	}
	seats, term, err := b.proveMajority(ctx)
	if err != nil {
		return plan{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	if own.ID == 0 {
		reason := "its disk is empty"
		if b.found.Problem != nil {
			reason = b.found.Problem.Error()
		}
		return b.join(ctx, seats, reason)
	}
	if reason := objection(own, seats, answers); reason != "" {
		return b.join(ctx, seats, reason)
	}
	if err := b.found.spendVotes(term, b.log); err != nil {
		return b.join(ctx, seats, err.Error())
	}
	return b.resume(false), nil
}

// proveMajority has the others commit a write, and returns their seats and term from after it.
func (b *boot) proveMajority(ctx context.Context) ([]seat, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, b.patience)
	defer cancel()
	client, proof := b.config.Store, store.Txn{If: []store.Cond{{Key: retiredKey(b.self.Name)}}}
	b.patience = min(2*b.patience, storePatience)
	if result, err := client.Do(ctx, proof); err == nil && !result.OK {
		return nil, 0, fmt.Errorf("this member is retired (`stayline members add %s` lets it back in)", b.self.Name)
	}
	proof.Then = []store.Op{{Key: proofKey(b.self.Name), Fleeting: true}}
	if result, err := client.Do(ctx, proof); err == nil && result.OK {
		if seats, term, err := listSeats(ctx, client); err == nil {
			return seats, term, nil
		}
	}
	return nil, 0, errors.New("waiting for a majority of the other members")
}

func listSeats(ctx context.Context, client *etcd.Client) (seats []seat, term uint64, err error) {
	list, err := client.Seats(ctx)
	for _, m := range list.GetMembers() {
		seats = append(seats, newSeat(m.ID, m.Name, m.PeerURLs, m.IsLearner))
	}
	return seats, list.GetHeader().GetRaftTerm(), err
}
