package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
)

// namedWithin is how soon `stayline status` must name a fault's trouble.
const namedWithin = 10 * time.Second

// awaitNamed fails the run unless the status shows the trouble that the fault is to cause.
func (h *harness) awaitNamed(ctx context.Context, plan scenario.Fault) {
	began := time.Now()
	fresh := func(t api.Trouble) bool { return t.Kind == plan.Named && t.LastSeen.After(began) }
	for sleepUntil(ctx, time.Now().Add(time.Second)) {
		if status, _ := h.ask().Status(ctx); slices.ContainsFunc(status.Troubles, fresh) {
			return
		}
		if time.Since(began) > namedWithin {
			h.record(func(o *judge.Observed) {
				o.Problems = append(o.Problems, fmt.Sprintf("the status did not name %s within %v of %s", plan.Named, namedWithin, plan.ID))
			})
			return
		}
	}
}
