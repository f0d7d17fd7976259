package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/lab/judge"
	"stayline/internal/operation/admin/api"
)

// steadyTimeout outlasts the probation of a server that was fenced a few times while the cluster started.
const steadyTimeout = 2 * time.Minute

// awaitSteady keeps a run from beginning lopsided. If the cluster does not settle, the run goes ahead and the judge is told.
func (h *harness) awaitSteady(ctx context.Context) {
	const every = 250 * time.Millisecond
	var status api.Status
	var err error
	for deadline := time.Now().Add(steadyTimeout); ; {
		if status, err = h.client.Status(ctx); err == nil {
			err = unsteady(h.cluster.Nodes, status.Nodes)
		}
		if err == nil || time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(every)) {
			break
		}
	}
	h.record(func(o *judge.Observed) {
		if err != nil {
			o.Beginning.Unsteady = err.Error()
		}
		for _, n := range status.Nodes {
			if n.Server && n.Self != nil {
				o.Beginning.Lease = max(o.Beginning.Lease, time.Duration(n.Self.LeaseMS)*time.Millisecond)
			}
		}
	})
}

// unsteady names a server that is not yet as it would be after a quiet hour, in a cluster that has been provisioned once.
func unsteady(planned []config.Node, nodes []api.Node) error {
	for _, want := range planned {
		if !want.Server {
			continue
		}
		i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == want.Name })
		switch {
		case i < 0 || nodes[i].Self == nil || !nodes[i].Self.Serving:
			return fmt.Errorf("%s does not serve", want.Name)
		case !nodes[i].Steady:
			return fmt.Errorf("%s is %s", want.Name, nodes[i].Standing)
		case nodes[i].Self.Provisioning == 0:
			return fmt.Errorf("%s has not loaded the directory", want.Name)
		}
		for _, ip := range want.Addresses.Own {
			if !slices.Contains(nodes[i].Addresses, ip) {
				return fmt.Errorf("%s does not hold %s", want.Name, ip)
			}
		}
	}
	return nil
}
