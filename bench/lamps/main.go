// Command lamps measures how soon busy lamps follow calls on a real cluster on loopback: first undisturbed, and then
// through the death of a server. It also measures the silence in some of the calls, to compare with -lamps 0.
//
//	go build -o stayline ./cmd/stayline && go run ./bench/lamps -binary ./stayline
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"stayline/bench/loopback"
	"stayline/internal/operation/localcluster"
)

var (
	binary   = flag.String("binary", "stayline", "the program that the nodes run")
	phones   = flag.Int("phones", 20000, "how many phones")
	perPhone = flag.Int("lamps", 10, "how many colleagues each phone watches")
	servers  = flag.Int("servers", 3, "how many servers")
	rate     = flag.Int("rate", 100, "new calls a second")
	period   = flag.Duration("for", 20*time.Second, "how long each of the two phases lasts")
	seed     = flag.Uint64("seed", 1, "draws the tenants, the lamps and the calls")
	subnet   = flag.String("net", "127.81.0.0/16", "the loopback network to use")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	network, err := loopback.Network(*subnet)
	if err != nil {
		return err
	}
	nodes, err := localcluster.Plan(localcluster.Options{Servers: *servers, Separate: true, Net: network})
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "lamps")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cluster, err := localcluster.Create(dir, nodes)
	if err != nil {
		return err
	}
	var addresses []netip.AddrPort
	var last *exec.Cmd
	for _, node := range cluster.Nodes {
		cmd, err := cluster.Command(*binary, node.Name)
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			return err
		}
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
		for _, ip := range node.Addresses.Own {
			addresses, last = append(addresses, netip.AddrPortFrom(ip, node.SIP.Port)), cmd
		}
	}
	t, err := newTown(ctx, network, addresses)
	if err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := cluster.WaitReady(starting); err != nil {
		return err
	}
	client := cluster.Client()
	defer client.Close()
	if _, err := client.Change(ctx, t.provisioning()); err != nil {
		return err
	}
	return measure(ctx, t, last.Process)
}

func measure(ctx context.Context, t *town, victim *os.Process) error {
	start := time.Now()
	t.do(t.boot)
	if err := t.await(ctx, time.Minute, func() bool { return t.booted == len(t.phones) && t.wrong() == 0 }); err != nil {
		t.do(func() {
			err = fmt.Errorf("%d phones started, %d requests failed and %d lamps are wrong: %w", t.booted, t.failed, t.wrong(), err)
		})
		return err
	}
	fmt.Printf("%d phones registered and lit %d lamps in %.1f s\n", *phones, *phones**perPhone, time.Since(start).Seconds())
	// The phones' own collector would otherwise stop their audio, which would count as silence.
	runtime.GC()
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(4 << 30)
	t.do(func() { t.calling = true; t.dial() })
	time.Sleep(*period)
	t.do(func() { t.report("undisturbed") })
	if err := victim.Kill(); err != nil {
		return err
	}
	time.Sleep(*period)
	t.do(func() { t.calling = false })
	err := t.await(ctx, time.Minute, func() bool { return t.busy == 0 && t.wrong() == 0 })
	t.do(func() {
		t.report("through a server's death")
		fmt.Printf("%d lamps are wrong at the end, and %d phones in a call; %d requests failed\n", t.wrong(), t.busy, t.failed)
	})
	return err
}

func (t *town) await(ctx context.Context, limit time.Duration, holds func() bool) error {
	for end, done := time.Now().Add(limit), false; !done; time.Sleep(200 * time.Millisecond) {
		if t.do(func() { done = holds() }); !done && (ctx.Err() != nil || time.Now().After(end)) {
			return errors.New("time is up")
		}
	}
	return nil
}

func (t *town) report(phase string) {
	slices.Sort(t.delays)
	at := func(share float64) time.Duration {
		if len(t.delays) == 0 {
			return 0
		}
		return t.delays[int(share*float64(len(t.delays)-1))].Round(100 * time.Microsecond)
	}
	fmt.Printf("%s: %d lamp changes, p50 %v, p99 %v, worst %v; %d NOTIFYs; worst silence %d ms\n",
		phase, len(t.delays), at(0.5), at(0.99), at(1), t.notifies, t.silence.Swap(0))
	t.delays, t.notifies = nil, 0
}
