package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/lab/harness"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/router"
	"stayline/internal/lab/scenario"
)

var labCommand = &cobra.Command{Use: "lab", Short: "Prove a cluster with simulated phones, carriers and faults"}

func init() {
	labCommand.AddCommand(labRunCommand(), &cobra.Command{
		Use: "lines", Short: "Delay the frames between a run's sites", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return network.ServeLines(cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	root.AddCommand(labCommand)
}

const (
	reportUsage = "where to write the report, as JSON"
	keepUsage   = "a new folder in which to keep the nodes' disks and all logs"
)

func labRunCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run SCENARIO", Short: "Run a scenario on this machine and judge it", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	report := flags.String("report", "", reportUsage)
	binary := flags.String("binary", "", "the stayline that the nodes run (default: this one)")
	keep := flags.String("keep", "", keepUsage)
	seed := flags.Uint64("seed", 0, "a seed in place of the scenario's")
	randomFaults := flags.Uint16("random-faults", 0, "run this many random faults in a row, in place of the scenario's faults and run_s")
	audioSample := flags.Float64("audio-sample", 1, "for a small machine: the share of calls with audio, beside the first server's; such a run is never a pass")
	nodeCores := flags.Int("node-cores", 0, "keep the nodes on this many cores, and the rest of the lab on the others (default: all share all)")
	routed := flags.String("bgp", "", "move the addresses by BGP, with this router: bird or frr")
	isolated := flags.String("isolated", "", "the folder of a run that is already in its namespaces")
	_ = flags.MarkHidden("isolated")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if flags.Changed("seed") {
			s.Seed = *seed
		}
		if *routed != "" {
			if s.Addresses, s.Network.Router = scenario.BGP, router.Kind(*routed); s.Network.Router != router.BIRD && s.Network.Router != router.FRR {
				return badInput(errors.New("--bgp is bird or frr"))
			}
		}
		if *randomFaults > 0 {
			s.AddRandomFaults(int(*randomFaults))
		}
		if *audioSample < 0 || *audioSample > 1 {
			return badInput(errors.New("--audio-sample is a share from 0 to 1"))
		}
		if *nodeCores < 0 || *nodeCores >= runtime.NumCPU() {
			return badInput(fmt.Errorf("--node-cores must leave the lab one of the %d cores", runtime.NumCPU()))
		}
		options := harness.Options{
			Scenario: s, Dir: *isolated, AudioSample: *audioSample, NodeCores: *nodeCores,
			Watcher: harness.Printer{Out: cmd.ErrOrStderr(), Every: 5 * time.Second},
		}
		if options.Self, err = os.Executable(); err != nil {
			return err
		}
		if options.Binary, err = exec.LookPath(cmp.Or(*binary, options.Self)); err != nil {
			return badInput(fmt.Errorf("--binary: %w", err))
		}
		if *isolated == "" {
			return isolate(cmd, options, *keep, *report)
		}
		result, err := harness.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		if result.Verdict == judge.Fail && *keep == "" {
			saved, err := harness.SaveLogs(options.Dir)
			if err != nil {
				return errors.Join(deliver(cmd, result, *report), fmt.Errorf("save the logs: %w", err))
			}
			cmd.PrintErrln("the logs are in", saved)
		}
		return deliver(cmd, result, *report)
	}
	return cmd
}

// isolate repeats the command in namespaces of its own, and exits as that does.
func isolate(cmd *cobra.Command, options harness.Options, keep, report string) error {
	// An old report must not outlive a run that ends early, and a bad path should show now.
	if err := writeReport(judge.Blank(options.Scenario, "the run did not finish"), report); err != nil {
		return badInput(err)
	}
	dir, remove, err := workDir(keep)
	if err != nil {
		return err
	}
	child := exec.CommandContext(cmd.Context(), options.Self, append(os.Args[1:], "--isolated", dir)...)
	child.Stdout, child.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	network.Isolate(child)
	err = child.Run()
	remove()
	switch {
	case cmd.Context().Err() != nil:
		return errors.New("interrupted")
	case child.ProcessState == nil:
		return deliver(cmd, judge.Blank(options.Scenario, fmt.Sprintf("this user may not make namespaces: %v", err)), report)
	case child.ProcessState.ExitCode() > 0:
		os.Exit(child.ProcessState.ExitCode()) // It has said why.
	}
	return err
}

// workDir makes the folder of a run: keep, or else one that remove takes away.
func workDir(keep string) (dir string, remove func(), err error) {
	if keep == "" {
		dir, err = os.MkdirTemp("", "stayline-lab-")
		return dir, func() { _ = os.RemoveAll(dir) }, err
	}
	if entries, _ := os.ReadDir(keep); len(entries) > 0 {
		return "", nil, badInput(fmt.Errorf("--keep: %s is not empty", keep))
	}
	dir, err = filepath.Abs(keep)
	return dir, func() {}, badInput(errors.Join(err, os.MkdirAll(dir, 0o700)))
}

func writeReport(report *judge.Report, path string) error {
	if path == "" {
		return nil
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// deliver prints and writes a report, and fails unless its verdict is pass.
func deliver(cmd *cobra.Command, report *judge.Report, path string) error {
	fmt.Fprint(cmd.OutOrStdout(), report.Summary())
	if err := writeReport(report, path); err != nil {
		return err
	}
	if report.Verdict != judge.Pass {
		return fmt.Errorf("the verdict is %s", report.Verdict)
	}
	return nil
}
