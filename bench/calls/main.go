// Command calls measures how many calls a second are set up and ended, and how long each takes to set up, on
// a cluster of three servers and on the rival. Calls are challenged and carry SDP, but no audio is sent.
// It is run from the repository's root. The rival is "tuned" for this, or is the "pair" that fails over. They need Kamailio
// and rtpengine, and the pair also root, Redis and keepalived.
//
//	go build -o stayline ./cmd/stayline && go run ./bench/calls -binary ./stayline -cores 6
//
// With -scenario bench/calls/provider.yaml -systems stayline most calls use trunks. With -cluster, several machines
// play shares of the calls against a cluster that runs on others.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"stayline/bench/sandbox"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

var (
	binary       = flag.String("binary", "stayline", "the program that the nodes run")
	scenarioFile = flag.String("scenario", "bench/calls/phones.yaml", "the tenants and phones")
	systemNames  = flag.String("systems", "stayline,tuned", "what to measure")
	coreCount    = flag.Int("cores", 6, "the cores that all of a system's servers have together; the phones get the rest")
	memberCores  = flag.Int("member-cores", 0, "give the store three nodes of its own, on this many more cores, and count only the servers' CPU")
	serverCount  = flag.Int("servers", 0, "the number of servers, in place of the scenario's")
	rateList     = flag.String("rates", "500,1000,1500,2000,3000,4000,5000,6000,8000,10000,12000", "the calls a second to offer in turn, until one rate is not sustained")
	period       = flag.Duration("for", 5*time.Second, "how long each rate is offered")
	setupLimit   = flag.Duration("p99", 100*time.Millisecond, "the time in which 99% of calls must be set up, for a rate to count as sustained")
	profiles     = flag.String("profiles", "", "a folder for a CPU profile of each node, over the first 30 s of each rate")
	keep         = flag.Bool("keep", false, "keep the servers' files and logs")
)

// oneMachine has an address for each office, and one more for the carriers.
var oneMachine = layout{shares: 1, hosts: []netip.Addr{endpointAddress(officeCount)}, office: endpointAddress}

func endpointAddress(i int) netip.Addr {
	ip := network.EndpointNet(0).Addr().Next()
	for range i {
		ip = ip.Next()
	}
	return ip
}

// system is what carries the calls.
type system interface {
	// start returns each server's service addresses.
	start(ctx context.Context, lan *network.Network, cores sandbox.Cores, population *scenario.Population) ([][]netip.Addr, error)
	// audit checks the system's records against the calls that were made, and says what it found.
	audit(ctx context.Context, made []outcome) (string, error)
	stop()
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400) // The phones' pauses would count as the system's.
	if *nodeFile == "" {
		sandbox.Main(measureAll)
	} else if err := measureAll(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureAll(ctx context.Context) error {
	var rates []float64
	for text := range strings.SplitSeq(*rateList, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil || rate*period.Seconds() < 1 {
			return fmt.Errorf("-rates: %q is no rate that makes a call in %v", text, *period)
		}
		rates = append(rates, rate)
	}
	s, err := scenario.Load(*scenarioFile)
	if err != nil {
		return err
	}
	if *nodeFile != "" {
		return playShare(ctx, s, rates)
	}
	s.Seed = 1 + rand.Uint64N(1e9)
	s.Servers = cmp.Or(*serverCount, s.Servers)
	cores, err := sandbox.SplitCores(*coreCount, s.Servers)
	if err != nil {
		return err
	}
	ours := &cluster{servers: s.Servers, memberCores: takeCores(&cores.Phones, *memberCores)}
	lan, err := network.New(ctx, network.Config{Sites: make([]int, max(s.Servers+members, *coreCount))})
	if err != nil {
		return err
	}
	defer lan.Close()
	systems := map[string]system{"stayline": ours, "pair": &rival{}, "tuned": &tuned{}}
	for name := range strings.SplitSeq(*systemNames, ",") {
		if systems[name] == nil {
			return fmt.Errorf("no such system: %s", name)
		}
		fmt.Printf("%s on %d cores, seed %d\n", name, *coreCount, s.Seed)
		if err := measure(ctx, systems[name], lan, cores, s, rates); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func measure(ctx context.Context, sys system, lan *network.Network, cores sandbox.Cores, s *scenario.Scenario, rates []float64) error {
	population := scenario.Populate(s)
	defer sys.stop()
	servers, err := sys.start(ctx, lan, cores, population)
	if err := errors.Join(err, sandbox.MoveTo(cores.Phones)); err != nil {
		return err
	}
	town, err := openTown(population, s, servers, oneMachine)
	defer town.close()
	if err != nil {
		return err
	}
	if err := town.register(); err != nil {
		return err
	}
	made := town.offer(rates[0], time.Second) // A warm-up.
	best := 0.0
	for _, rate := range rates {
		profiled := func() {}
		if c, ours := sys.(*cluster); ours && *profiles != "" {
			profiled = c.profile(ctx, filepath.Join(*profiles, fmt.Sprint(rate)))
		}
		before := readCPU(sys)
		outcomes := town.offer(rate, *period)
		step, cpu, faults := summarize(outcomes), readCPU(sys).perCall(before, len(outcomes)), town.faults()
		profiled()
		fmt.Printf("%6.0f/s: %s%s%s\n", rate, step, cpu, faults)
		if made = append(made, outcomes...); !step.sustained() || faults != "" {
			break
		}
		best = rate
	}
	found, err := sys.audit(ctx, made)
	if err != nil {
		return err
	}
	fmt.Printf("sustained %.0f calls/s; %s\n", best, found)
	if c, ours := sys.(*cluster); ours && *overloadBy > 0 && best > 0 {
		return c.overload(ctx, lan, town, best)
	}
	return nil
}
