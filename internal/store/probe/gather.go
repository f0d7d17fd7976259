package probe

import (
	"context"
	"iter"
	"sync"
	"time"

	"stayline/internal/cluster"
)

// Each asks several members at once, and yields the answers as they come, for as long as patience.
func (m Method[Request, Response]) Each(
	ctx context.Context, c *Client, members []cluster.Member, patience time.Duration, request Request,
) iter.Seq2[cluster.Member, Response] {
	type outcome struct {
		member cluster.Member
		answer Response
		err    error
	}
	return func(yield func(cluster.Member, Response) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		outcomes := make(chan outcome, len(members))
		for _, member := range members {
			calls.Go(func() {
				answer, err := m.Call(ctx, c, member.Endpoint, request)
				outcomes <- outcome{member, answer, err}
			})
		}
		for range members {
			if o := <-outcomes; o.err == nil && !yield(o.member, o.answer) {
				return
			}
		}
	}
}
