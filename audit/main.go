// Command audit checks a cluster against the project's promises, from the outside and with no code of the server's or the lab's.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"stayline/audit/check"
	"stayline/audit/history"
	"stayline/audit/rig"
	"stayline/audit/traffic"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "audit", Short: "Check a cluster against its promises", SilenceUsage: true}
	root.AddCommand(runCommand(), recordCommand(), checkCommand(), lineCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// loadFlags are shared by run and record.
func loadFlags(command *cobra.Command) (*traffic.Options, *time.Duration) {
	var options traffic.Options
	flags := command.Flags()
	flags.StringVar(&options.Client.Binary, "binary", "", "the stayline program")
	flags.Uint64Var(&options.Seed, "seed", 1, "decides the faults and the calls")
	flags.BoolVar(&options.Fixed, "fixed", false, "the service addresses do not move")
	flags.DurationVar(&options.Lease, "lease", 0, "the nodes' lease, if it is not the default")
	flags.IntVar(&options.Phones, "phones", 400, "about how many phones register")
	flags.Float64Var(&options.Rate, "rate", 10, "new calls a second")
	flags.DurationVar(&options.Talk, "talk", 24*time.Second, "the longest stretch of talking")
	cobra.CheckErr(command.MarkFlagRequired("binary"))
	return &options, flags.Duration("length", 3*time.Minute, "how long new calls and faults start")
}

func runCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Start a cluster in network namespaces, load it, break it and check it", Args: cobra.NoArgs}
	options, length := loadFlags(command)
	dir := command.Flags().String("dir", "", "a new folder for the nodes' files and the history")
	servers := command.Flags().Int("servers", 3, "how many nodes; three of them are members")
	kinds := command.Flags().StringSlice("faults", nil, "the faults to draw from (default: all)")
	command.Flags().DurationVar(&options.RoundTrip, "sites", 0, "run two sites and a tie-breaker, with this round trip between them")
	command.Flags().BoolVar(&options.Services, "services", false, "add menus, voicemail, parking, queues, recordings and rooms, and phones on WSS and IPv6")
	command.MarkFlagsMutuallyExclusive("sites", "servers")
	command.MarkFlagsMutuallyExclusive("sites", "fixed")
	command.MarkFlagsMutuallyExclusive("services", "fixed")
	command.Flags().Float64Var(&options.SurgeRate, "surge", 5000, "calls a second in a surge")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		possible := rig.Faults(options.RoundTrip > 0)
		if len(*kinds) == 0 {
			*kinds = possible
		}
		for _, kind := range *kinds {
			if !slices.Contains(possible, kind) {
				return fmt.Errorf("no fault of this cluster is called %q", kind)
			}
		}
		if os.Getpid() != 1 {
			return isolate(command.Context())
		}
		if err := os.Mkdir(*dir, 0o700); err != nil {
			return err
		}
		options.NAT, options.TCP = true, true
		path := filepath.Join(*dir, "history.jsonl")
		plan := rig.Plan{Seed: options.Seed, Kinds: *kinds, Length: *length, Lease: cmp.Or(options.Lease, traffic.DefaultLease)}
		if err := logged(path, options, func() error { return run(command.Context(), *dir, *servers, options, plan) }); err != nil {
			return err
		}
		return judge(path)
	}
	return command
}

// isolate runs this command again as process 1 of namespaces of its own, so that no packet and no process can leave or outlast it.
func isolate(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := []string{"--net", "--pid", "--mount-proc", "--kill-child"}
	if os.Geteuid() != 0 {
		args = append(args, "--map-root-user")
	}
	child := exec.CommandContext(ctx, "unshare", slices.Concat(args, []string{self}, os.Args[1:])...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	return child.Run()
}

func logged(path string, options *traffic.Options, work func() error) (err error) {
	if options.Client.Log, err = history.Create(path); err != nil {
		return err
	}
	return errors.Join(work(), options.Client.Log.Close())
}

func run(ctx context.Context, dir string, servers int, options *traffic.Options, plan rig.Plan) error {
	cluster, err := rig.Start(ctx, dir, servers, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	recorder, err := traffic.Start(ctx, *options)
	if err != nil {
		return err
	}
	load, stop := context.WithCancel(ctx)
	recorded := make(chan error, 1)
	go func() { recorded <- recorder.Run(load) }()
	plan.Announce, plan.Surge = recorder.Announce, recorder.Surge
	err = cluster.Break(ctx, plan)
	time.Sleep(6 * time.Second) // long enough for a call that the last fault lost to show
	stop()
	return errors.Join(err, <-recorded, cluster.Panics())
}

func recordCommand() *cobra.Command {
	command := &cobra.Command{Use: "record FILE", Short: "Load a new cluster that is up elsewhere, and write what happens to a file", Args: cobra.ExactArgs(1)}
	options, length := loadFlags(command)
	servers := command.Flags().IPSlice("servers", nil, "every service address; SIP is on port 5060")
	locals := command.Flags().IPSlice("local", nil, "this machine's addresses, for the phones and carriers")
	command.Flags().StringSliceVar(&options.Client.Configs, "config", nil, "nodes' configuration files (default: use $STAYLINE_ADMIN and $STAYLINE_TOKEN)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("servers"), command.MarkFlagRequired("local")))
	command.RunE = func(command *cobra.Command, args []string) error {
		for _, ip := range *servers {
			options.Servers = append(options.Servers, netip.AddrPortFrom(netip.MustParseAddr(ip.String()), traffic.SIPPort))
		}
		for _, ip := range *locals {
			options.Locals = append(options.Locals, netip.MustParseAddr(ip.String()))
		}
		return logged(args[0], options, func() error {
			recorder, err := traffic.Start(command.Context(), *options)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, "calling")
			load, stop := context.WithTimeout(command.Context(), *length)
			defer stop()
			return recorder.Run(load)
		})
	}
	return command
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE...", Short: "Hold a history, and any files of faults, against the promises", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error { return judge(paths...) },
	}
}

// lineCommand is started by the rig.
func lineCommand() *cobra.Command {
	command := &cobra.Command{Use: "line", Hidden: true, Args: cobra.NoArgs}
	devices, delay := command.Flags().Int("devices", 0, ""), command.Flags().Duration("delay", 0, "")
	command.RunE = func(*cobra.Command, []string) error { return rig.Line(*devices, *delay) }
	return command
}

func judge(paths ...string) error {
	h, err := history.Read(paths...)
	if err != nil {
		return err
	}
	report := check.Check(h)
	fmt.Print(report)
	if len(report.Findings) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}
