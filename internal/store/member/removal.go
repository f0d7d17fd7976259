package member

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

const (
	// reachMajority is answered once the member reaches a majority of those given, each with a disk that takes writes.
	reachMajority probe.Method[[]cluster.Member, struct{}] = "/member/reach"

	reachPatience = 2 * leastPatience
	hungAfter     = time.Second
)

func (r report) takesWrites() bool { return r.Stall <= hungAfter+2*r.Sync }

// countVoters counts the members that are fit and have a vote in both logs, even in the middle of an election. It stops at a majority.
func countVoters(ctx context.Context, client *probe.Client, members []cluster.Member, fit func(report) bool) (count int) {
	for _, reports := range describe.Each(ctx, client, members, reachPatience, struct{}{}) {
		if !slices.ContainsFunc(reports, func(r report) bool { return !r.Running || r.role() == Joining || !fit(r) }) {
			count++
		}
		if count >= store.Majority(len(members)) {
			break
		}
	}
	return count
}

func (s *site) answerReach(ctx context.Context, members []cluster.Member) (struct{}, error) {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	for countVoters(ctx, s.client.Probe(), members, report.takesWrites) < store.Majority(len(members)) {
		if !clock.Pause(ctx, greetEvery) {
			return struct{}{}, ctx.Err()
		}
	}
	return struct{}{}, nil
}

// checkRest fails unless one of the members that would remain could lead the others.
func checkRest(ctx context.Context, client *probe.Client, leaving ident.NodeName, rest []cluster.Member) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	answers := make(chan error, len(rest))
	for _, member := range rest {
		asking.Go(func() {
			_, err := reachMajority.Call(ctx, client, member.Endpoint, rest)
			answers <- err
		})
	}
	for range rest {
		if err := <-answers; err == nil {
			return nil
		}
	}
	return fmt.Errorf("without %s, no majority of the members would reach each other and have disks that take writes", leaving)
}
