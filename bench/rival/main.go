// Command rival measures what callers hear when the active server of a Kamailio, rtpengine, Redis and
// keepalived pair fails. The callers are the lab's. It needs root and those four programs, and is run from
// the repository's root. See docs/internals/audio.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"time"

	"stayline/bench/pair"
	"stayline/bench/sandbox"
	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

var (
	scenarioFile = flag.String("scenario", "bench/rival/calls.yaml", "the phones and calls")
	profileNames = flag.String("profiles", "default,tuned", "keepalived's settings")
	faultNames   = flag.String("faults", "loss", "any of none, loss, freeze, partition and switchover")
	runs         = flag.Int("runs", 3, "runs of each profile and fault")
	keep         = flag.Bool("keep", false, "keep the pair's files and logs")
)

// faultAfter is the least time from the warm-up to the fault. Up to a second more is drawn, so that
// the fault falls anywhere between two adverts.
const faultAfter = 3 * time.Second

func main() {
	flag.Parse()
	sandbox.Main(measureAll)
}

func measureAll(ctx context.Context) error {
	s, err := scenario.Load(*scenarioFile)
	if err != nil {
		return err
	}
	lan, err := network.New(ctx, network.Config{Sites: []int{0, 0}})
	if err != nil {
		return err
	}
	defer lan.Close()
	for range *runs {
		for faultName := range strings.SplitSeq(*faultNames, ",") {
			for profileName := range strings.SplitSeq(*profileNames, ",") {
				settings, known := pair.Profiles[profileName]
				if !known || pair.Faults[faultName] == nil {
					return fmt.Errorf("no such profile or fault: %s, %s", profileName, faultName)
				}
				s.Seed = 1 + rand.Uint64N(1e9)
				result, err := measure(ctx, lan, s, settings, pair.Faults[faultName])
				if err != nil {
					return fmt.Errorf("%s, %s: %w", profileName, faultName, err)
				}
				fmt.Printf("%-10s %-7s %s\n", faultName, profileName, result)
			}
		}
	}
	return nil
}

func measure(ctx context.Context, lan *network.Network, s *scenario.Scenario, settings pair.Profile, fault func(*pair.Pair) error) (result, error) {
	population := scenario.Populate(s)
	p, err := pair.Start(lan, settings, population)
	defer p.Stop(*keep)
	if err != nil {
		return result{}, err
	}
	start := time.Now().Add(time.Second)
	at, faulted := start.Add(s.Warmup.Duration()+faultAfter+rand.N(time.Second)), make(chan error, 1)
	time.AfterFunc(time.Until(at), func() { faulted <- fault(p) })
	var log bytes.Buffer
	err = endpoint.Run(ctx, endpoint.Config{
		Scenario: s, Population: population, Shares: 1, Servers: [][]netip.Addr{{pair.Floating}},
		Nets: []netip.Prefix{network.EndpointNet(0)}, Start: start, Log: &log,
	})
	if err := errors.Join(err, <-faulted); err != nil {
		return result{}, err
	}
	return summarize(&log, at)
}
