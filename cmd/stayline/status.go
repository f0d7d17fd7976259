package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

func init() {
	var asJSON bool
	clusterCommand(root, &cobra.Command{Use: "status", Short: "List the nodes and what they hold"},
		func(cmd *cobra.Command, client *api.Client, _ []string) error {
			status, err := client.Status(cmd.Context())
			if err != nil {
				return err
			}
			for _, warning := range status.Warnings {
				defer cmd.PrintErrln(warning)
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			}
			if status.Majority {
				defer cmd.PrintErrf("The cluster is at level %d.\n", status.Level)
			}
			out := cmd.OutOrStdout()
			if err := printTable(out, "NODE STATE STORE CALLS REGISTRATIONS ADDRESSES BUILD", each(status.Nodes), nodeRow); err != nil || len(status.Trunks) == 0 {
				return err
			}
			fmt.Fprintln(out)
			return printTable(out, "TRUNK STATE ADDRESS OWNER EPOCH PROBLEM", each(status.Trunks), func(t api.TrunkState) []any {
				return []any{t.Name, t.State, t.Address, t.Owner, t.Epoch, t.Problem}
			})
		}).Flags().BoolVar(&asJSON, "json", false, "print JSON")

	clusterCommand(root, &cobra.Command{Use: "drain NODE", Short: "Hand a node's calls and addresses to the others", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			var last api.Draining
			err := client.Drain(cmd.Context(), ident.NodeName(args[0]), func(left api.Draining) {
				if left != last {
					cmd.PrintErrf("%s still has %d addresses and %d calls\n", args[0], left.Addresses, left.Calls)
				}
				last = left
			})
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s holds nothing, and takes no work until it is restarted\n", args[0])
			}
			return err
		})
}

func nodeRow(node api.Node) []any {
	var role, build string
	if node.StoreLeader {
		role = "leader"
	} else if node.Member {
		role = "member"
	}
	if node.Self != nil {
		build = node.Self.Build
	}
	return []any{node.Name, node.State, role, node.Calls, node.Registrations, strings.Trim(fmt.Sprint(node.Addresses), "[]"), build}
}
