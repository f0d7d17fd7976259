package main

import (
	"fmt"
	"io"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
)

func init() {
	cmd := &cobra.Command{Use: "profile NODE cpu|heap|goroutine", Short: "Print a node's profile, for `go tool pprof`", Args: cobra.ExactArgs(2)}
	clusterCommand(root, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(n api.Node) bool { return string(n.Name) == args[0] })
		if index < 0 {
			return badInput(fmt.Errorf("no node is called %q; `stayline status` lists them", args[0]))
		}
		request := api.Request{Path: "/v1/self/profiles/" + url.PathEscape(args[1])}
		return client.At(status.Nodes[index].Admin).Stream(cmd.Context(), request, func(body io.Reader) error {
			_, err := io.Copy(cmd.OutOrStdout(), body)
			return err
		})
	})
}
