package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

func init() {
	var site, rack string
	nodeOrPlace := func(cmd *cobra.Command, args []string) error {
		if site+rack != "" {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
	flags := clusterCommand(root, &cobra.Command{Use: "drain [NODE]", Short: "Hand the calls and addresses of a node, rack or site to the others", Args: nodeOrPlace},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			if len(args) == 1 {
				return drainNode(cmd, client, ident.NodeName(args[0]))
			}
			servers, err := client.DrainPlace(cmd.Context(), site, rack)
			for _, name := range servers {
				err = errors.Join(err, drainNode(cmd, client, name))
			}
			return err
		}).Flags()
	flags.StringVar(&site, "site", "", "drain all the servers of this site together")
	flags.StringVar(&rack, "rack", "", "drain all the servers of this rack together")
}

func drainNode(cmd *cobra.Command, client *api.Client, name ident.NodeName) error {
	var last api.Draining
	err := client.Drain(cmd.Context(), name, func(left api.Draining) {
		if left != last && left.Addresses+left.Calls == 0 {
			cmd.PrintErrf("%s still has the sound of %d calls, which the members have not taken\n", name, left.Sounds)
		} else if left != last {
			cmd.PrintErrf("%s still has %d addresses and %d calls\n", name, left.Addresses, left.Calls)
		}
		last = left
	})
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%s holds nothing, and takes no work until it is restarted\n", name)
	}
	return err
}
