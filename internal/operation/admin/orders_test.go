package admin

import (
	"context"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
)

func (*testNode) Order(context.Context, ident.CallID, order.Order) (order.Refusal, bool) {
	return order.Unknown, true
}
