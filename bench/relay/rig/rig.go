// Package rig plays calls through an audio relay in network namespaces, checks every packet, and
// accounts for the CPU that the relay adds, in the kernel too.
//
// A veth pair does the receiver's kernel work in the sender's context, so a process's own CPU time
// is not its cost. Each round therefore starts with a run in which the packets go straight to their
// listeners. A relay's cost is all the CPU of a run through it, less that.
package rig

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"stayline/bench/sandbox"
)

// Contender is a relay to measure.
type Contender struct {
	Name string
	// Start runs it in the servers' namespaces, and gives each end its Anchor and ListenKey.
	Start func(*Run) error
	// Serve, if set, is what Run.Spawn's process does. It returns once audio can flow.
	Serve func(Job) error
	// PlainOnly says that it cannot do SRTP.
	PlainOnly bool
}

const maxCalls, maxServers = 22000, 38

type options struct {
	calls           []int
	srtp            []bool
	contenders      []Contender
	rounds, servers int
	sites           int
	across          float64
	length          time.Duration
	cores           int
	threads         int
	room            int
}

// Main is a command that measures the contenders in turn, round after round.
func Main(contenders ...Contender) {
	var err error
	if name := os.Getenv(serveVariable); name != "" {
		err = serve(contenders[slices.IndexFunc(contenders, func(c Contender) bool { return c.Name == name })])
	} else {
		o := parseOptions(contenders)
		if err = sandbox.Enter(); err == nil {
			err = o.measureAll()
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func list[T any](name, usage string, into *[]T, parse func(string) (T, error)) {
	flag.Func(name, usage, func(text string) error {
		*into = nil
		for item := range strings.SplitSeq(text, ",") {
			value, err := parse(item)
			if err != nil {
				return err
			}
			*into = append(*into, value)
		}
		return nil
	})
}

func parseOptions(all []Contender) *options {
	o := &options{calls: []int{700, 4000}, srtp: []bool{false, true}, contenders: all}
	list("calls", "numbers of calls in all (default 700,4000)", &o.calls, strconv.Atoi)
	list("srtp", "whether one end of each call is encrypted (default false,true)", &o.srtp, strconv.ParseBool)
	list("relays", "names of the relays (default all)", &o.contenders, func(name string) (Contender, error) {
		if i := slices.IndexFunc(all, func(c Contender) bool { return c.Name == name }); i >= 0 {
			return all[i], nil
		}
		return Contender{}, errors.New("no such relay")
	})
	flag.IntVar(&o.rounds, "rounds", 3, "runs of each relay")
	flag.DurationVar(&o.length, "length", 10*time.Second, "measured time of each run")
	flag.IntVar(&o.cores, "cores", 12, "cores that the relays may use; the phones get the rest")
	flag.IntVar(&o.threads, "rtpengine-threads", 0, "rtpengine's num-threads (default 4, or one for each 500 calls)")
	flag.IntVar(&o.servers, "servers", 1, "Stayline servers")
	flag.IntVar(&o.sites, "sites", 1, "sites that the servers name, which gives SRTP a second witness; there is no delay between them")
	flag.Float64Var(&o.across, "across", 0, "share of calls whose ends are anchored on different servers")
	flag.IntVar(&o.room, "room", 0, "seat the ends in rooms of this size, two for each call; the delay is then not measured")
	flag.Parse()
	if slices.Max(o.calls) > maxCalls || o.servers > maxServers {
		fmt.Fprintf(os.Stderr, "the rig has ports for %d calls and addresses for %d servers\n", maxCalls, maxServers)
		os.Exit(2)
	}
	return o
}

func (o *options) measureAll() error {
	cores, err := sandbox.SplitCores(o.cores, 1) // All relays share them.
	if err == nil {
		err = sandbox.MoveTo(cores.Phones)
	}
	if err != nil {
		return err
	}
	var table summary
	for _, calls := range o.calls {
		for _, srtp := range o.srtp {
			for range o.rounds {
				load := workload{calls: calls, srtp: srtp, room: o.room, servers: o.servers, across: o.across, seed: rand.Uint64()}
				direct, err := o.measure(nil, load, cores)
				if err != nil {
					return fmt.Errorf("without a relay: %w", err)
				}
				for _, c := range o.contenders {
					if srtp && c.PlainOnly {
						continue
					}
					through, err := o.measure(&c, load, cores)
					if err != nil {
						return fmt.Errorf("%s: %w", c.Name, err)
					}
					result := compare(c.Name, load, through, direct)
					if err := json.NewEncoder(os.Stderr).Encode(result); err != nil {
						return err
					}
					table.add(result)
				}
			}
		}
	}
	return table.print(os.Stdout)
}
