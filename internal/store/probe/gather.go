package probe

import (
	"context"
	"sync"
	"time"

	"stayline/internal/cluster"
)

// Gather asks several members at once, and returns the answers that came within patience.
func (m Method[Request, Response]) Gather(
	ctx context.Context, c *Client, members []cluster.Member, patience time.Duration, request Request,
) map[cluster.Member]Response {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		answers = map[cluster.Member]Response{}
	)
	for _, member := range members {
		calls.Go(func() {
			if answer, err := m.Call(ctx, c, member.Endpoint, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[member] = answer
			}
		})
	}
	calls.Wait()
	return answers
}
