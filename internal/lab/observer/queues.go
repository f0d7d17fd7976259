package observer

import (
	"context"
	"errors"
	"net/url"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
)

// readQueues adds the reports and agents of the population's queues.
func readQueues(ctx context.Context, client *api.Client, population *scenario.Population, observed *judge.Observed) error {
	read := map[int]bool{}
	for _, q := range population.Queues {
		if read[q.Tenant] {
			continue
		}
		read[q.Tenant] = true
		of := url.Values{"tenant": {population.Tenants[q.Tenant].Name}}
		if err := errors.Join(appendAll(ctx, client, "/v1/queue-reports", of, &observed.Queues), appendAll(ctx, client, "/v1/agents", of, &observed.Agents)); err != nil {
			return err
		}
	}
	return nil
}

func appendAll[T any](ctx context.Context, client *api.Client, path string, query url.Values, to *[]T) error {
	for item, err := range api.List[T](ctx, client, path, query) {
		if err != nil {
			return err
		}
		*to = append(*to, item)
	}
	return nil
}
