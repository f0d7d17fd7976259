package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/cluster/lease"
	"stayline/internal/lab/demo"
	"stayline/internal/lab/judge"
)

func init() {
	cmd := &cobra.Command{Use: "demo", Short: "Place calls on a local cluster, freeze its busiest server, and show what callers heard", Args: cobra.NoArgs}
	shortest := cmd.Flags().Duration("lease", config.DefaultLease, "the servers' shortest lease; raise it on a machine that stalls")
	keep := cmd.Flags().String("keep", "", keepUsage)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		dir, remove, err := workDir(*keep)
		if err != nil {
			return err
		}
		defer remove()
		report, err := demo.Run(cmd.Context(), self, dir, *shortest, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), demo.Heard(report))
		if os.Geteuid() != 0 && len(report.Faults) > 0 && report.Faults[0].Silence["all"].P50 >= float64(lease.Cautious.Milliseconds()) {
			fmt.Fprintf(cmd.OutOrStdout(), "Without root the servers have no real-time priority, so a silent one is given %v to answer. "+
				"As root, or installed, it is given %v, and the pause is shorter.\n", lease.Cautious, lease.Default)
		}
		if report.Verdict != judge.Pass {
			return fmt.Errorf("the verdict is %s", report.Verdict)
		}
		return nil
	}
	root.AddCommand(cmd)
}
