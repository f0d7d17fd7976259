// Command leaselength counts the lapses and false reports that each lease length suffers on a busy machine
// when holders and grantors run inside the busy process, which is the design that the warden replaced.
//
// It starts five processes. Each runs a real holder for every setting, the first three a real grantor too,
// and all settings feel the same load at the same time. Nobody fails and nobody is fenced, so every report is false.
//
//	taskset -c 0-3 go run ./experiments/leaselength -busy 4 -for 60s
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
)

const (
	nodes, members = 5, 3
	warmUp         = 6 * time.Second
)

var (
	duration = flag.Duration("for", time.Minute, "how long to count")
	busy     = flag.Int("busy", 0, "goroutines in each process that compute and allocate, in bursts of up to 2 s")
	node     = flag.Int("node", -1, "run as one of the processes")
	network  = flag.Int("net", 128+rand.N(100), "use 127.NET.0.0/16")
	lengths  = []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, lease.Cautious, 400 * time.Millisecond, lease.Max}
)

// tally is what one process saw of one setting.
type tally struct {
	Lapses  int
	Muted   time.Duration
	Reports map[ident.Incarnation]int // Episodes, by whom they were about.
}

func main() {
	flag.Parse()
	run := compare
	if *node >= 0 {
		run = serve
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func compare() error {
	var tallies [nodes][]tally
	var group errgroup.Group
	for n := range nodes {
		group.Go(func() error {
			command := exec.Command("/proc/self/exe", append(os.Args[1:], fmt.Sprint("-node=", n), fmt.Sprint("-net=", *network))...)
			command.Stderr = os.Stderr
			output, err := command.Output()
			if err != nil {
				return err
			}
			return json.Unmarshal(output, &tallies[n])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Println("| Lease | Lapses | Time without a lease | False reports |\n|---|---|---|---|")
	for s := range lengths {
		var sum tally
		reports := 0
		for n := range nodes {
			sum.Lapses, sum.Muted = sum.Lapses+tallies[n][s].Lapses, sum.Muted+tallies[n][s].Muted
			most := 0 // Several servers hear the same report.
			for _, other := range tallies {
				most = max(most, other[s].Reports[ident.Incarnation(n+1)])
			}
			reports += most
		}
		fmt.Printf("| %v | %d | %v | %d |\n", lengths[s], sum.Lapses, sum.Muted.Round(time.Millisecond), reports)
	}
	return nil
}

func serve() error {
	from := clock.BootNow().Add(warmUp)
	ctx, cancel := context.WithTimeout(context.Background(), *duration+2*warmUp)
	defer cancel()
	counting := func() bool { now := clock.BootNow(); return now > from && now < from.Add(*duration) }
	group, ctx := errgroup.WithContext(ctx)
	tallies := make([]tally, len(lengths))
	for s := range tallies {
		group.Go(func() error { return measure(ctx, s, counting, &tallies[s]) })
	}
	var load sync.WaitGroup
	for range *busy {
		load.Go(func() { work(ctx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	load.Wait()
	return json.NewEncoder(os.Stdout).Encode(tallies)
}

func endpoint(setting, n int) ident.Endpoint {
	return ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(*network), byte(setting), byte(n + 1)}), 7000)}
}

func name(n int) ident.NodeName { return ident.NodeName(fmt.Sprint("n", n)) }

// found returns a view that never changes.
func found(setting int) *cluster.View {
	view := &cluster.View{Members: cluster.Members{Version: 1}, Servers: map[ident.Incarnation]cluster.Server{}}
	for n := range nodes {
		view.Last++
		view.Servers[view.Last] = cluster.Server{Incarnation: view.Last, Name: name(n), Lease: lengths[setting]}
		if n < members {
			view.Members.List = append(view.Members.List, cluster.Member{Name: name(n), Endpoint: endpoint(setting, n)})
		}
	}
	return view
}

// part is a holder or a grantor.
type part interface {
	FD() int
	Deadline() clock.Boot
	SetView(*cluster.View)
	Step()
}

// drive runs a part on a raised thread.
func drive(ctx context.Context, p part, view *cluster.View) error {
	bell, err := priority.NewBell(p.FD())
	if err != nil {
		return err
	}
	priority.Raise()
	for p.SetView(view); ctx.Err() == nil; p.Step() {
		timeout := time.Second
		if deadline := p.Deadline(); deadline != 0 {
			timeout = max(0, deadline.Sub(clock.BootNow()))
		}
		bell.Wait(new(unix.NsecToTimespec(int64(timeout))))
	}
	return nil
}

func measure(ctx context.Context, setting int, counting func() bool, t *tally) error {
	var secret keys.Secret
	var deadline clock.Boot
	view, length := found(setting), lengths[setting]
	reportedAt := map[ident.Incarnation]clock.Boot{}
	t.Reports = map[ident.Incarnation]int{}
	holder, err := lease.NewHolder(lease.HolderConfig{
		Incarnation: ident.Incarnation(*node + 1), Endpoint: endpoint(setting, *node), Secret: secret, Lease: length,
		Dropped: new(lease.Dropped), OnExcuse: func(lease.Datagrams) {},
		Extend: func(until clock.Boot) {
			if muted := clock.BootNow().Sub(deadline); muted > 0 && counting() {
				t.Lapses, t.Muted = t.Lapses+1, t.Muted+muted
			}
			deadline = until
		},
		OnVerdict: func(v lease.Verdict) {
			if v.Kind == lease.Reported && counting() {
				if clock.BootNow().Sub(reportedAt[v.Incarnation]) > 2*length {
					t.Reports[v.Incarnation]++
				}
				reportedAt[v.Incarnation] = clock.BootNow()
			}
		},
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return drive(ctx, holder, view) })
	if *node < members {
		grantor, err := lease.NewGrantor(lease.GrantorConfig{
			Name: name(*node), Endpoint: endpoint(setting, *node), Secret: secret, Dropped: new(lease.Dropped), OnEffects: func(lease.GrantorEffects) {},
		})
		if err != nil {
			return err
		}
		group.Go(func() error { return drive(ctx, grantor, view) })
	}
	return group.Wait()
}

// work stands for a server's other goroutines, which compete for processors and make garbage.
func work(ctx context.Context) {
	var kept [1 << 14]*[256]byte
	for ctx.Err() == nil {
		for until := time.Now().Add(rand.N(2 * time.Second)); time.Now().Before(until); {
			var value [256]byte
			for i := range value {
				value[i] = byte(rand.Uint32())
			}
			kept[rand.N(len(kept))] = &value
		}
		time.Sleep(rand.N(time.Second))
	}
	runtime.KeepAlive(&kept)
}
