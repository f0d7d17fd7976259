package client

import (
	"context"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/wire"
)

const (
	// pollPatience is when another member is asked as well. The first may still answer, until pollLimit.
	pollPatience = wire.PollFor * 3 / 2
	pollLimit    = 30 * time.Second
	maxPollBytes = 512 << 10
)

type polled struct {
	member cluster.Member
	answer []byte
	err    error
}

// Poll implements replica.Log. It stays with a member for as long as that answers.
func (c *Client) Poll(ctx context.Context, query []byte) ([]byte, error) {
	if len(query) > maxPollBytes {
		return nil, replica.ErrTooLarge
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, asked := make(chan polled), map[cluster.Member]bool{}
	member, found := c.pool.pollTarget(cluster.Member{})
	for {
		if found && !asked[member] {
			asked[member] = true
			member := member
			calls.Go(func() { c.ask(ctx, member, query, outcomes) })
		}
		failed, patience := member, pollPatience
		if !found {
			patience = redialAfter
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(patience):
		case outcome := <-outcomes:
			delete(asked, outcome.member)
			if outcome.err == nil && outcome.answer != nil {
				return outcome.answer, nil
			}
			if failed = outcome.member; outcome.err == nil {
				failed = cluster.Member{}
			}
		}
		member, found = c.pool.pollTarget(failed)
	}
}

func (c *Client) ask(ctx context.Context, member cluster.Member, query []byte, outcomes chan<- polled) {
	asking, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	answer, err := wire.Poll.Call(asking, c.root.Probe(), member.Endpoint, query)
	if err != nil {
		clock.Pause(ctx, redialAfter)
	}
	select {
	case outcomes <- polled{member, answer, err}:
	case <-ctx.Done():
	}
}
