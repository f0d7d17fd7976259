package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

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
			columns, row := "NODE STATE STORE CALLS REGISTRATIONS ADDRESSES BUILD", func(n api.Node) []any { return nodeRow(n, status.Majority) }
			if slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Site+n.Rack != "" }) {
				columns, row = columns+" SITE RACK", func(n api.Node) []any { return append(nodeRow(n, status.Majority), n.Site, n.Rack) }
			}
			if err := printTable(out, columns, each(status.Nodes), row); err != nil {
				return err
			}
			if err := printSites(out, status.Sites); err != nil || len(status.Trunks) == 0 {
				return err
			}
			fmt.Fprintln(out)
			return printTable(out, "TRUNK STATE ADDRESS OWNER EPOCH PROBLEM", each(status.Trunks), func(t api.TrunkState) []any {
				return []any{t.Name, t.State, t.Address, t.Owner, t.Epoch, t.Problem}
			})
		}).Flags().BoolVar(&asJSON, "json", false, "print JSON")
}

func printSites(out io.Writer, sites []api.Site) error {
	if len(sites) == 0 {
		return nil
	}
	fmt.Fprintln(out)
	return printTable(out, "SITE ITS_LOSS PROBLEM", each(sites), func(s api.Site) []any {
		switch {
		case s.Down:
			return []any{s.Name, "lost", "all of its nodes are down"}
		case s.Expendable:
			return []any{s.Name, "survived", ""}
		}
		return []any{s.Name, "not survived", s.Problem}
	})
}

func nodeRow(node api.Node, counted bool) []any {
	var calls, registrations any = "unknown", "unknown"
	if counted {
		calls, registrations = node.Calls, node.Registrations
	}
	var role, build string
	if node.StoreLeader {
		role = "leader"
	} else if node.Member {
		role = "member"
	}
	if node.Self != nil {
		build = node.Self.Build
	}
	return []any{node.Name, node.State, role, calls, registrations, strings.Trim(fmt.Sprint(node.Addresses), "[]"), build}
}
