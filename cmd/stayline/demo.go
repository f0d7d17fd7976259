package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"stayline/internal/base/config"
	"stayline/internal/lab/demo"
	"stayline/internal/lab/judge"
)

func init() {
	cmd := &cobra.Command{Use: "demo", Short: "Place calls on a local cluster, freeze its busiest server, and show what callers heard", Args: cobra.NoArgs}
	lease := cmd.Flags().Duration("lease", config.DefaultLease, "the servers' shortest lease; raise it on a machine that stalls")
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
		report, err := demo.Run(cmd.Context(), self, dir, *lease, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), demo.Heard(report, os.Geteuid() == 0))
		if report.Verdict != judge.Pass {
			return fmt.Errorf("the verdict is %s", report.Verdict)
		}
		return nil
	}
	root.AddCommand(cmd)
}
