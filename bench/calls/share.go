package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/keys"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

var (
	nodeFile  = flag.String("cluster", "", "any node's configuration: play one share of the calls against that running cluster, which must be empty")
	hostList  = flag.String("hosts", "", "with -cluster: the IP address of each machine that plays a share")
	shareFlag = flag.Int("share", 0, "with -cluster: this machine's place among the hosts, from 0")
	startAt   = flag.Int64("start", 0, "with -cluster: when all shares begin to call, in seconds since 1970 and 30 s or more from now; also the seed")
)

const (
	// registerAhead is how long before the start the phones register. The first share must have provisioned them by then.
	registerAhead = 12 * time.Second
	// stepGap lets a rate's last calls end before all shares begin the next.
	stepGap = 3 * time.Second
)

// playShare offers this machine's part of each rate, and checks the records of its own calls.
func playShare(ctx context.Context, s *scenario.Scenario, rates []float64) error {
	where := layout{share: *shareFlag}
	for text := range strings.SplitSeq(*hostList, ",") {
		host, err := netip.ParseAddr(text)
		if err != nil {
			return fmt.Errorf("-hosts: %w", err)
		}
		where.hosts, where.shares = append(where.hosts, host), where.shares+1
	}
	start := time.Unix(*startAt, 0)
	if where.share < 0 || where.share >= where.shares || time.Until(start) < registerAhead {
		return errors.New("-share must be a place among -hosts, and -start must leave the phones time to register")
	}
	where.office = func(int) netip.Addr { return where.hosts[where.share] }
	client, servers, err := connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	s.Seed, s.Servers = uint64(*startAt), len(servers)
	population := scenario.Populate(s)
	town, err := openTown(population, s, servers, where)
	defer town.close()
	if err == nil && where.share == 0 {
		_, err = client.Change(ctx, directory.Change{File: where.directory(population, servers)})
	}
	if err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(-registerAhead)))
	if err := town.register(); err != nil {
		return err
	}
	var made []outcome
	for i, rate := range rates {
		time.Sleep(time.Until(start.Add(time.Duration(i) * (*period + stepGap))))
		outcomes := town.offer(rate/float64(where.shares), *period)
		fmt.Printf("%6.0f/s in all: %s%s\n", rate, summarize(outcomes), town.faults())
		made = append(made, outcomes...)
	}
	time.Sleep(stepGap) // This share's carriers answer the others' last calls.
	found, err := audit(ctx, client, town.prefix(), made)
	fmt.Println(found)
	return err
}

// connect returns each server's service addresses.
func connect(ctx context.Context) (client *api.Client, servers [][]netip.Addr, _ error) {
	node, err := config.Load(*nodeFile)
	if err != nil {
		return nil, nil, err
	}
	secret, err := keys.Load(node.SecretFile)
	if err != nil {
		return nil, nil, err
	}
	if client, err = admin.NodeClient(node, secret); err != nil {
		return nil, nil, err
	}
	status, err := client.Status(ctx)
	for _, node := range status.Nodes {
		if len(node.Addresses) > 0 {
			servers = append(servers, node.Addresses)
		}
	}
	if err == nil && len(servers) == 0 {
		err = errors.New("no server holds an address")
	}
	slices.SortFunc(servers, func(a, b []netip.Addr) int { return a[0].Compare(b[0]) })
	return client, servers, err
}
