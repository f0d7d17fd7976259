package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/admin/console"
)

func init() {
	cmd := &cobra.Command{Use: "console", Short: "Print a local address that opens the web page, until Ctrl-C"}
	port := cmd.Flags().Uint16("port", 0, "the loopback port (default: any free one)")
	clusterCommand(root, cmd, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		if err := client.Do(cmd.Context(), api.Request{Path: "/v1/token"}, nil); err != nil {
			return err
		}
		address, stop, err := console.Open(client, *port)
		if err != nil {
			return err
		}
		defer stop()
		fmt.Fprintln(cmd.OutOrStdout(), address)
		<-cmd.Context().Done()
		return nil
	})
}
