// Command etcd-as-log puts the same ledger commands through two logs, and prints what each costs
// (journal/ledger-log.md). One is the ledger's own, on Raft. The other is etcd: one key for each batch, with the
// state rebuilt beside it on every member.
//
//	go run ./experiments/etcd-as-log -log etcd -rate 10000
//
// The members are child processes on loopback addresses, with their disks in the temporary folder.
package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"time"

	"stayline/internal/base/keys"
	"stayline/internal/ledger"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/client"
	"stayline/internal/store/storetest"
)

type options struct {
	log                       string
	members, servers, rate    int
	size, claims              int
	length, hold, settle, lag time.Duration
	profile                   string
}

var quiet = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))

func main() {
	var o options
	flag.StringVar(&o.log, "log", "raft", "raft or etcd")
	flag.IntVar(&o.members, "members", 3, "members")
	flag.IntVar(&o.servers, "servers", 24, "servers, each with its own session and connections")
	flag.IntVar(&o.rate, "rate", 1000, "calls a second, of four writes each; 0 measures an idle cluster")
	flag.IntVar(&o.size, "size", 2048, "bytes of a call's value")
	flag.IntVar(&o.claims, "claims", 0, "if not 0, the leader's site of experiments/ledger-link/sites is lost, and each survivor claims so many bytes")
	flag.DurationVar(&o.length, "for", 20*time.Second, "how long to measure")
	flag.DurationVar(&o.hold, "hold", 2*time.Second, "how long a call lasts")
	flag.DurationVar(&o.settle, "settle", 3*time.Second, "how long both logs have to come to the best leader")
	flag.DurationVar(&o.lag, "lag", 0, "for how long the tie-breaker is frozen just before that loss")
	flag.StringVar(&o.profile, "profile", "", "a prefix for the members' CPU profiles")
	flag.Parse()
	run := measure
	if os.Getenv(memberVariable) != "" {
		run = serveMember
	}
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func measure(o options) error {
	dir, err := os.MkdirTemp("", "etcd-as-log")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	pid := os.Getpid()
	site := storetest.Site{
		Dir: dir, Secret: keys.NewSecret().Reveal(), Founders: o.members,
		Network: netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 1 + byte(pid>>8)%250, byte(pid), 0}), 24),
	}
	members, err := startMembers(site)
	defer members.stop()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	logs := make([]replica.Log, o.servers)
	for i := range logs {
		root, err := site.Dial(ctx, 20+i%230, quiet)
		if err != nil {
			return err
		}
		if o.log == "raft" {
			logs[i] = client.Dial(ctx, root)
		} else if logs[i], err = dialEtcdLog(ctx, root, uint64(i+1)); err != nil {
			return err
		}
	}
	if _, err := ledger.Do(ctx, logs[0], &ledger.Open{}); err != nil {
		return err
	}
	time.Sleep(o.settle)
	calls := startCalls(ctx, logs, o)
	time.Sleep(o.hold + time.Second)
	report := func() {
		before := members.usage()
		calls.reset()
		time.Sleep(o.length)
		used, done := members.usage().minus(before), calls.reset()
		fmt.Printf("%s members=%d servers=%d offered=%d: %s; %s\n", o.log, o.members, o.servers, o.rate, done.describe(o.length), used.describe(o.length, done))
	}
	if report(); o.claims > 0 {
		fmt.Println(calls.loseSite(members, o.claims, o.lag))
		report()
	}
	return nil
}
