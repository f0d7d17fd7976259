package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
)

func init() {
	token := &cobra.Command{Use: "token", Short: "Issue, list and revoke tokens for the API"}
	root.AddCommand(token)

	var grant api.Grant
	var scopes []string
	create := clusterCommand(token, &cobra.Command{Use: "create NAME", Short: "Print a new token, which is shown only once", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			grant.Name = args[0]
			for _, scope := range scopes {
				grant.Scopes = append(grant.Scopes, api.Scope(scope))
			}
			issued, err := client.Issue(cmd.Context(), grant)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), issued.Token)
			}
			return err
		})
	create.Flags().BoolVar(&grant.ReadOnly, "read-only", false, "it can change nothing, and hears no recording or message")
	create.Flags().StringSliceVar(&scopes, "scope", nil, fmt.Sprint("it reaches only these `scopes`, of ", api.Scopes))
	create.Flags().StringVar(&grant.Tenant, "tenant", "", "it can see only this tenant")

	listCommand(token, "list", "List the issued tokens", "/v1/tokens", nil, "NAME READ_ONLY TENANT CREATED SCOPES", func(g api.Grant) []any {
		return []any{g.Name, g.ReadOnly, g.Tenant, g.CreatedAt.Format(time.RFC3339), strings.ReplaceAll(strings.Trim(fmt.Sprint(g.Scopes), "[]"), " ", ",")}
	})
	clusterCommand(token, &cobra.Command{Use: "revoke NAME", Short: "Make a token useless on every node", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			return client.Revoke(cmd.Context(), args[0])
		})
}
