package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/base/yamlfile"
	"stayline/internal/lab/endpoint"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/observer"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/site"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/setup"
)

// These commands are the parts of `lab run`, for a cluster that is already up on other machines.
func init() {
	labCommand.AddCommand(labProvisionCommand(), labShareCommand(), labWatchCommand(), labJudgeCommand())
	addLabObserveCommand()
}

const faultUsage = "a fault of the scenario that you cause, as ID=NODE[+NODE...][@TIME]; may be repeated"

// layoutFlag returns the way to read a scenario and its layout.
func layoutFlag(cmd *cobra.Command) func(path string) (*scenario.Scenario, *site.Layout, error) {
	file := cmd.Flags().String("layout", "", "a YAML file with the servers' addresses and the shares' networks")
	_ = cmd.MarkFlagRequired("layout")
	return func(path string) (*scenario.Scenario, *site.Layout, error) {
		s, err := scenario.Load(path)
		if err != nil {
			return nil, nil, err
		}
		layout, err := site.Load(*file, s)
		return s, layout, err
	}
}

func startFlag(cmd *cobra.Command) *time.Time {
	start := cmd.Flags().Time("start", time.Time{}, []string{time.RFC3339Nano}, "when the warm-up begins, the same on every machine (RFC 3339)")
	_ = cmd.MarkFlagRequired("start")
	return start
}

func labProvisionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "provision SCENARIO", Short: "Print a scenario's tenants and trunks, for `stayline apply`", Args: cobra.ExactArgs(1)}
	load := layoutFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, layout, err := load(args[0])
		if err != nil {
			return err
		}
		text, err := yamlfile.Marshal(layout.Directory(s))
		if err == nil {
			_, err = cmd.OutOrStdout().Write(text)
		}
		return err
	}
	return cmd
}

func labShareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "share SCENARIO", Short: "Play one share of the endpoints against a cluster that is up", Args: cobra.ExactArgs(1)}
	load, start, flags := layoutFlag(cmd), startFlag(cmd), cmd.Flags()
	share := flags.Int("share", 0, "which of the layout's shares, from 0")
	logFile := flags.String("log", "-", "where to write the endpoints' log")
	faultSpecs := flags.StringArray("fault", nil, faultUsage)
	piped := flags.Bool("orders", false, "read which phones to call after a fault from standard input, as `lab run` writes it")
	_ = flags.MarkHidden("orders")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, layout, err := load(args[0])
		if err != nil {
			return err
		}
		if *share < 0 || *share >= len(layout.Shares) {
			return badInput(fmt.Errorf("--share is %d, and the layout has shares 0 to %d", *share, len(layout.Shares)-1))
		}
		faults, err := site.ParseInjected(s, *start, *faultSpecs)
		if err != nil {
			return badInput(err)
		}
		log := os.Stdout
		if *logFile != "-" {
			if log, err = os.Create(*logFile); err != nil {
				return badInput(err)
			}
		}
		orders := make(chan endpoint.Order)
		go layout.OrderProbes(cmd.Context(), s, faults, *share, orders)
		if *piped {
			go readOrders(cmd.InOrStdin(), orders)
		}
		return errors.Join(layout.Play(cmd.Context(), s, *share, *start, log, orders), log.Close())
	}
	return cmd
}

func readOrders(in io.Reader, orders chan<- endpoint.Order) {
	for lines := json.NewDecoder(in); ; {
		var order endpoint.Order
		if lines.Decode(&order) != nil {
			return
		}
		orders <- order
	}
}

func labWatchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "watch SCENARIO", Short: "Print what this machine's server sends around the faults that cut it off", Args: cobra.ExactArgs(1)}
	load, start, flags := layoutFlag(cmd), startFlag(cmd), cmd.Flags()
	nodeFile := flags.String("config", setup.InstalledConfig, "the server's configuration")
	link := flags.String("interface", "", "the interface by which the server sends")
	_ = cmd.MarkFlagRequired("interface")
	nodeLog := flags.String("node-log", "", "a file with the server's log, which tells when it lengthened its lease")
	faultSpecs := flags.StringArray("fault", nil, faultUsage)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, layout, err := load(args[0])
		if err != nil {
			return err
		}
		node, err := config.Load(*nodeFile)
		if err != nil {
			return err
		}
		faults, err := site.ParseInjected(s, *start, *faultSpecs)
		if err != nil {
			return badInput(err)
		}
		links, err := layout.Watch(cmd.Context(), s, faults, site.Watched{Node: node, Interface: *link, Log: *nodeLog})
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(links)
	}
	return cmd
}

func addLabObserveCommand() {
	cmd := &cobra.Command{Use: "observe SCENARIO", Short: "Follow a cluster through a run, and print its history and records", Args: cobra.ExactArgs(1)}
	start := startFlag(cmd)
	clusterCommand(labCommand, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if time.Now().After(*start) {
			return badInput(errors.New("--start has passed; the history must be followed from before the warm-up"))
		}
		following, err := observer.Start(cmd.Context(), client)
		if err != nil {
			return err
		}
		following.PauseRecordings(cmd.Context(), client, s)
		select {
		case <-time.After(time.Until(start.Add(s.Length()))):
		case <-cmd.Context().Done():
			return errors.New("interrupted")
		}
		observed := judge.Observed{Start: trace.At(*start)}
		following.Finish(cmd.Context(), client, s, &observed)
		return json.NewEncoder(cmd.OutOrStdout()).Encode(observed)
	})
}

func labJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "judge SCENARIO LOG...", Short: "Merge the shares' logs and judge the run", Args: cobra.MinimumNArgs(2)}
	load, flags := layoutFlag(cmd), cmd.Flags()
	observedFile := flags.String("observed", "", "what `lab observe` printed, or the observed.json of a kept run")
	_ = cmd.MarkFlagRequired("observed")
	linkFiles := flags.StringArray("link", nil, "what `lab watch` printed on a victim's machine; may be repeated")
	report := flags.String("report", "", reportUsage)
	faultSpecs := flags.StringArray("fault", nil, faultUsage)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, layout, err := load(args[0])
		if err != nil {
			return err
		}
		observed, err := judge.LoadObserved(*observedFile)
		if err != nil {
			return badInput(err)
		}
		faults, err := site.ParseInjected(s, time.Unix(0, int64(observed.Start)), *faultSpecs)
		if err != nil {
			return badInput(err)
		}
		links, err := site.LoadLinks(*linkFiles)
		if err != nil {
			return badInput(err)
		}
		events, err := judge.LoadLogs(args[1:])
		if err != nil {
			return badInput(err)
		}
		observed.Shares = len(layout.Shares)
		observed.NotRun = slices.Compact(slices.Sorted(slices.Values(append(observed.NotRun, layout.NotRun()...)))) // A kept run has it already.
		layout.AddFaults(s, faults, links, observed)
		return deliver(cmd, judge.Judge(s, observed, events), *report)
	}
	return cmd
}
