package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
)

func init() {
	upgrade := &cobra.Command{Use: "upgrade", Short: "Finish an upgrade"}
	root.AddCommand(upgrade)
	clusterCommand(upgrade, &cobra.Command{Use: "finish", Short: "Raise the cluster's level once every node is upgraded; there is no way back", Args: cobra.NoArgs},
		func(cmd *cobra.Command, client *api.Client, _ []string) error {
			upgraded, err := client.FinishUpgrade(cmd.Context())
			if err == nil && upgraded.Level < level.Highest { // An older node has answered, and knows no more.
				err = fmt.Errorf("the cluster is at level %d, and this release has level %d; upgrade every node first", upgraded.Level, level.Highest)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "the cluster is at level %d, and no older release can join it\n", upgraded.Level)
			}
			return err
		})
}
