package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/call/queue"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/queues"
	"stayline/internal/records/billing"
	"stayline/internal/store/replica"
)

// queuesAPI serves the state of queues and their agents. A cluster that has a queue is at level 2.
type queuesAPI struct {
	Ledger       replica.Log
	provisioning *provisioningAPI
}

func queueRoutes(r router, s *queuesAPI) {
	const one, agent = "/v1/tenants/{tenant}/queues/{name}", "/v1/tenants/{tenant}/agents/{name}"
	handle(r, route{pattern: "GET /v1/queue-reports", summary: "List queues with their counts of callers and agents", access: tenants, also: api.ScopeWallboard}, s.listQueueReports)
	handle(r, route{pattern: "GET " + one + "/report", summary: "Get one queue's counts of callers and agents", access: tenants, also: api.ScopeWallboard}, s.getQueueReport)
	handle(r, route{pattern: "GET " + one + "/callers", summary: "List the callers who wait in a queue, in order", access: tenants}, s.listQueueCallers)
	handle(r, route{pattern: "GET /v1/agents", summary: "List agents and what they are doing", access: tenants, also: api.ScopeWallboard}, s.listAgents)
	handle(r, route{pattern: "GET " + agent, summary: "Get one agent", access: tenants, also: api.ScopeWallboard}, s.getAgent)
	handle(r, route{pattern: "PUT " + agent, summary: "Log an agent in or out, pause it, or end its wrap-up", access: tenants}, s.setAgent)
}

func centreOf(log replica.Log, dir directory.Directory, tenant string) queues.Centre {
	return queues.Centre{Log: log, Directory: dir, Tenant: tenant, Now: clock.Now()}
}

// queueReports describes up to limit of the queues after a cursor, and returns the cursor of the last. A zero midnight counts all callers.
func queueReports(ctx context.Context, log replica.Log, dir *directory.Snapshot, tenant, after string, limit int, midnight time.Time) ([]queues.Report, string, error) {
	var tenants []string
	some := map[string][]directory.Queue{}
	for ref := range dir.Refs(directory.KindQueue, tenant, after) {
		if limit--; limit < 0 || some[ref.Tenant] == nil && len(tenants) == queues.TenantsAtOnce {
			break
		}
		if some[ref.Tenant] == nil {
			tenants = append(tenants, ref.Tenant)
		}
		q, _ := dir.Queue(ref.Tenant, ref.Name)
		some[ref.Tenant], after = append(some[ref.Tenant], q), ref.Cursor()
	}
	reports, err := queues.Gather(ctx, tenants, func(ctx context.Context, tenant string) ([]queues.Report, error) {
		if midnight.IsZero() {
			return centreOf(log, dir, tenant).Reports(ctx, some[tenant])
		}
		return centreOf(log, dir, tenant).ReportsSince(ctx, some[tenant], midnight)
	})
	return reports, after, err
}

type reportsInput struct {
	Paging
	Tenant string `query:"tenant"`
	Today  string `query:"today" doc:"A time zone, such as America/Chicago. The counts then leave out the callers who had left by its last midnight."`
}

// lastMidnight is zero for no zone.
func lastMidnight(zone string) (time.Time, error) {
	if zone == "" {
		return time.Time{}, nil
	}
	always, err := billing.Selection{Zone: zone}.Period()
	if err != nil {
		return time.Time{}, refuse(http.StatusBadRequest, "%v", err)
	}
	today, err := billing.Selection{Zone: zone, Since: clock.Now().In(always.Zone).Format(time.DateOnly)}.Period()
	return today.Since, err
}

type queuesInput struct {
	Paging
	Tenant string `query:"tenant"`
}

// open returns where a list begins.
func (s *queuesAPI) open(ctx context.Context, in *queuesInput) (dir *directory.Snapshot, tenant, after string, _ error) {
	tenant, forbidden := scope(ctx, in.Tenant)
	after, bad := in.after()
	dir, err := s.provisioning.latest(ctx)
	return dir, tenant, after, cmp.Or(forbidden, bad, err)
}

func (s *queuesAPI) listQueueReports(ctx context.Context, in *reportsInput) (api.Page[queues.Report], error) {
	page := api.Page[queues.Report]{Items: []queues.Report{}}
	midnight, err := lastMidnight(in.Today)
	if err != nil {
		return page, err
	}
	dir, tenant, after, err := s.open(ctx, &queuesInput{in.Paging, in.Tenant})
	for began := time.Now(); err == nil && len(page.Items) < in.Limit && (len(page.Items) == 0 || time.Since(began) < pageTime); {
		var some []queues.Report
		if some, after, err = queueReports(ctx, s.Ledger, dir, tenant, after, in.Limit-len(page.Items), midnight); some == nil {
			return page, err
		}
		page.Items = append(page.Items, some...)
	}
	page.Next = cursorAfter(after)
	return page, err
}

func (s *queuesAPI) queue(ctx context.Context, in InTenant) (queues.Centre, directory.Queue, error) {
	dir, err := s.provisioning.latest(ctx)
	if err != nil {
		return queues.Centre{}, directory.Queue{}, err
	}
	found, err := find(ctx, dir, directory.Ref{Kind: directory.KindQueue, Tenant: in.Tenant, Name: in.Name})
	listed, _ := found.(directory.TenantQueue)
	return centreOf(s.Ledger, dir, in.Tenant), listed.Queue, err
}

func (s *queuesAPI) getQueueReport(ctx context.Context, in *InTenant) (queues.Report, error) {
	centre, q, err := s.queue(ctx, *in)
	if err != nil {
		return queues.Report{}, err
	}
	reports, err := centre.Reports(ctx, []directory.Queue{q})
	if err != nil {
		return queues.Report{}, err
	}
	return reports[0], nil
}

type callersInput struct {
	InTenant
	Paging
}

func (s *queuesAPI) listQueueCallers(ctx context.Context, in *callersInput) (api.Page[queues.Waiter], error) {
	centre, q, missing := s.queue(ctx, in.InTenant)
	from, err := in.after()
	if err = cmp.Or(missing, err); err != nil {
		return api.Page[queues.Waiter]{}, err
	}
	waiters, next, err := centre.Waiters(ctx, q.Extension, from, in.Limit)
	return api.Page[queues.Waiter]{Items: waiters, Next: cursorAfter(next)}, err
}

// agentsAfter lists up to limit agents by tenant, and returns the cursor of the last.
func (s *queuesAPI) agentsAfter(dir *directory.Snapshot, tenant, after string, limit int) (rosters [][]queues.Agent, _ string) {
	lastTenant, lastAgent, _ := strings.Cut(after, "/")
	for ref := range dir.Refs(directory.KindTenant, tenant, "") {
		if limit == 0 || len(rosters) == queues.TenantsAtOnce {
			break
		}
		if ref.Name < lastTenant || !dir.HasQueues(ref.Name) {
			continue
		}
		agents := slices.DeleteFunc(centreOf(s.Ledger, dir, ref.Name).Agents(), func(a queues.Agent) bool { return a.Tenant == lastTenant && a.Agent <= lastAgent })
		if agents = agents[:min(len(agents), limit)]; len(agents) > 0 {
			rosters, limit, after = append(rosters, agents), limit-len(agents), ref.Name+"/"+agents[len(agents)-1].Agent
		}
	}
	return rosters, after
}

func (s *queuesAPI) listAgents(ctx context.Context, in *queuesInput) (api.Page[queues.Agent], error) {
	page := api.Page[queues.Agent]{Items: []queues.Agent{}}
	dir, tenant, after, err := s.open(ctx, in)
	for began := time.Now(); err == nil && len(page.Items) < in.Limit && (len(page.Items) == 0 || time.Since(began) < pageTime); {
		var rosters [][]queues.Agent
		if rosters, after = s.agentsAfter(dir, tenant, after, in.Limit-len(page.Items)); rosters == nil {
			return page, nil
		}
		var some []queues.Agent
		some, err = queues.Gather(ctx, rosters, func(ctx context.Context, agents []queues.Agent) ([]queues.Agent, error) {
			return agents, centreOf(s.Ledger, dir, agents[0].Tenant).Describe(ctx, agents)
		})
		page.Items = append(page.Items, some...)
	}
	page.Next = cursorAfter(after)
	return page, err
}

// agent describes one, after giving it a status unless that is empty.
func (s *queuesAPI) agent(ctx context.Context, in InTenant, status queue.Status) (queues.Agent, error) {
	dir, err := s.provisioning.latest(ctx)
	if err != nil {
		return queues.Agent{}, err
	}
	centre := centreOf(s.Ledger, dir, in.Tenant)
	found := slices.DeleteFunc(centre.Agents(), func(a queues.Agent) bool { return a.Agent != in.Name })
	if _, forbidden := scope(ctx, in.Tenant); forbidden != nil || len(found) == 0 {
		return queues.Agent{}, refuse(http.StatusNotFound, "no queue of %s has the agent %s", in.Tenant, in.Name)
	}
	if status != "" {
		if err := centre.Set(ctx, in.Name, status); err != nil {
			return queues.Agent{}, err
		}
	}
	err = centre.Describe(ctx, found)
	return found[0], err
}

func (s *queuesAPI) getAgent(ctx context.Context, in *InTenant) (queues.Agent, error) {
	return s.agent(ctx, *in, "")
}

func (s *queuesAPI) setAgent(ctx context.Context, in *putInTenant[api.AgentChange]) (queues.Agent, error) {
	if !slices.Contains([]queue.Status{queue.In, queue.Out, queue.Paused}, in.Body.Status) {
		return queues.Agent{}, refuse(http.StatusUnprocessableEntity, "status must be in, out or paused, not %.40q", in.Body.Status)
	}
	return s.agent(ctx, in.InTenant, in.Body.Status)
}
