package node

import (
	"context"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
)

// Order implements admin.Local.
func (n *node) Order(ctx context.Context, id ident.CallID, given order.Order) (refusal order.Refusal, answered bool) {
	running := n.running.Load()
	if running == nil {
		return "", false
	}
	answer := make(chan order.Refusal, 1)
	running.loop.Post(func() {
		running.server.Order(id, given, func(refusal order.Refusal, answered bool) {
			if answered {
				answer <- refusal
			}
			close(answer)
		})
	})
	select {
	case refusal, answered = <-answer:
	case <-ctx.Done():
	case <-running.ctx.Done():
	}
	return refusal, answered
}
