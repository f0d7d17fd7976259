package observer

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

const (
	settlePoll = 500 * time.Millisecond
	// archiveWait lets the last records get from the store to the members' disks.
	archiveWait = 2 * time.Second
	readTimeout = time.Minute
)

// Finish waits until the cluster has no call of the scenario or settling is over, and then adds the history
// and the cluster's own lists to observed. What cannot be read becomes a problem of the run.
func (o *Observer) Finish(ctx context.Context, client *api.Client, s *scenario.Scenario, observed *judge.Observed) {
	settled := time.Unix(0, int64(observed.Start)).Add(s.Length())
	ctx, cancel := context.WithTimeout(ctx, max(0, time.Until(settled))+readTimeout)
	defer cancel()
	note := func(what string, err error) {
		if err != nil {
			observed.Problems = append(observed.Problems, fmt.Sprintf("%s could not be read: %v", what, err))
		}
	}
	population := scenario.Populate(s)
	tenants := tenantsOf(population)
	// The cluster may have other tenants, and records of an earlier run.
	ours := func(tenant string, started time.Time) bool {
		return tenants[tenant] && trace.At(started) >= observed.Start
	}

	var calls []api.Call
	var err error
	for {
		calls, err = client.Calls(ctx)
		calls = slices.DeleteFunc(calls, func(call api.Call) bool { return !ours(call.Tenant, call.StartedAt) })
		if err == nil && len(calls) == 0 || time.Now().After(settled) || ctx.Err() != nil {
			break
		}
		time.Sleep(settlePoll)
	}
	note("the live calls", err)
	for _, call := range calls {
		observed.LiveCalls = append(observed.LiveCalls, call.ID)
	}
	time.Sleep(archiveWait)
	for record, err := range api.List[records.Record](ctx, client, "/v1/records", nil) {
		note("the records", err)
		if ours(record.Tenant, record.StartedAt) {
			observed.Records = append(observed.Records, record)
		}
	}
	o.stopPausing()
	if observed.Pauses = o.pauses; s.CallMix.Voicemail+s.RecordedShare > 0 {
		time.Sleep(deliveryWait - archiveWait)
		observed.Recordings, err = recordings(ctx, client, ours)
		note("the recordings", err)
		observed.Messages, err = messages(ctx, client, ours)
		note("the messages", err)
	}
	note("the queues", readQueues(ctx, client, population, observed))
	observed.DoubleBindings, err = doubleBindings(ctx, client, population)
	note("the registrations", err)
	observed.Takeovers, err = client.Takeovers(ctx)
	note("the takeovers", err)
	observed.History, err = o.Stop()
	note("the store's history", err)
}

func tenantsOf(population *scenario.Population) map[string]bool {
	tenants := map[string]bool{}
	for _, tenant := range population.Tenants {
		tenants[tenant.Name] = true
	}
	return tenants
}

// doubleBindings lists the phones whose extensions have more bindings than they have flows.
func doubleBindings(ctx context.Context, client *api.Client, population *scenario.Population) (double []judge.Bindings, err error) {
	type line struct{ tenant, extension string }
	devices := map[line][]string{}
	for binding, err := range api.List[api.Registration](ctx, client, "/v1/registrations", nil) {
		if err != nil {
			return nil, err
		}
		at := line{binding.Tenant, binding.Extension}
		devices[at] = append(devices[at], binding.Device)
	}
	for _, phone := range population.Phones {
		if held := devices[line{population.Tenants[phone.Tenant].Name, phone.Extension}]; len(held) > phone.Flows() {
			double = append(double, judge.Bindings{Phone: phone.Index, Devices: held})
		}
	}
	return double, nil
}
