package main

import (
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// filters are the flags of lists, by the name of their query parameter.
var filters = map[string]struct{ flag, usage string }{
	"tenant":    {"tenant", "only this tenant's"},
	"q":         {"search", "only those that contain this text"},
	"node":      {"node", "only those that this node owns"},
	"extension": {"extension", "only this extension's; needs --tenant"},
	"call_id":   {"call", "only those of the call with this id"},
	"address":   {"address", "only those at this service address"},
	"today":     {"today", "count only since midnight in this time `zone`, such as America/Chicago"},
}

func init() {
	listCommand(root, "calls", "List live calls", "/v1/calls?all=true", []string{"tenant", "node", "q"},
		"ID TENANT FROM TO STATE AGE OWNER EPOCH", func(c api.Call) []any {
			state := "ringing"
			if c.Stranded {
				state = "stranded"
			} else if c.Answered {
				state = "answered"
			}
			return []any{c.ID, c.Tenant, c.From, c.To, state, time.Since(c.StartedAt).Round(time.Second), c.Owner, c.Epoch}
		})
	listCommand(root, "registrations", "List registered phones", "/v1/registrations", []string{"tenant", "extension", "address"},
		"TENANT EXTENSION TRANSPORT SOURCE ADDRESS NODE USER_AGENT", func(r api.Registration) []any {
			return []any{r.Tenant, r.Extension, r.Transport, r.Source, r.Address, r.Node, r.UserAgent}
		})
	clusterCommand(root, &cobra.Command{Use: "hangup CALL", Short: "End a live call", Args: cobra.ExactArgs(1)},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			return client.HangUp(cmd.Context(), ident.CallID(args[0]))
		})

	list := &cobra.Command{Use: "list", Short: "List tenants, phones, groups, menus, queues, rooms, parking, numbers, trunks or routes"}
	root.AddCommand(list)
	scoped := []string{"tenant", "q"}
	listCommand(list, "tenants", "List tenants", "/v1/tenants", []string{"q"},
		"NAME DOMAIN CALLER_ID", func(t directory.Tenant) []any { return []any{t.Name, t.Domain, t.CallerID} })
	listCommand(list, "phones", "List phones", "/v1/phones", scoped,
		"TENANT EXTENSION NAME AUTH_USER", func(p directory.TenantPhone) []any { return []any{p.Tenant, p.Extension, p.Name, p.AuthUser} })
	listCommand(list, "groups", "List ring groups", "/v1/groups", scoped,
		"TENANT EXTENSION MEMBERS", func(g directory.TenantGroup) []any { return []any{g.Tenant, g.Extension, g.Members} })
	listCommand(list, "menus", "List menus and announcements", "/v1/menus", scoped,
		"TENANT EXTENSION KEYS NO_INPUT", func(m directory.TenantMenu) []any { return []any{m.Tenant, m.Extension, len(m.Keys), m.NoInput} })
	listCommand(list, "queues", "List queues as they are provisioned", "/v1/queues", scoped,
		"TENANT EXTENSION NAME AGENTS OVERFLOW", func(q directory.TenantQueue) []any {
			return []any{q.Tenant, q.Extension, q.Name, len(q.Agents), q.Overflow}
		})
	listCommand(list, "rooms", "List conference rooms", "/v1/rooms", scoped,
		"TENANT EXTENSION MAX_PARTIES", func(r directory.TenantRoom) []any { return []any{r.Tenant, r.Extension, r.Seats()} })
	listCommand(list, "parking", "List parking slots", "/v1/parking", scoped,
		"TENANT EXTENSION SLOTS", func(p directory.TenantParking) []any { return []any{p.Tenant, p.Extension, p.Slots} })
	listCommand(list, "numbers", "List public numbers", "/v1/numbers", scoped,
		"NUMBER TENANT DESTINATION", func(n directory.NumberRow) []any { return []any{n.Number, n.Tenant, n.Destination} })
	listCommand(list, "trunks", "List trunks", "/v1/trunks", []string{"q"},
		"NAME HOST REGISTERS", func(t directory.Trunk) []any { return []any{t.Name, t.Host, t.Register} })
	listCommand(list, "routes", "List outbound routes", "/v1/routes", scoped,
		"PREFIX TENANT TRUNKS", func(r directory.Route) []any { return []any{r.Prefix, r.Tenant, r.Trunks} })
}

func listCommand[T any](parent *cobra.Command, use, short, target string, parameters []string, heading string, row func(T) []any) {
	cmd := &cobra.Command{Use: use, Short: short}
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object a line")
	values := map[string]*string{}
	for _, name := range parameters {
		values[name] = cmd.Flags().String(filters[name].flag, "", filters[name].usage)
	}
	clusterCommand(parent, cmd, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		path, fixed, _ := strings.Cut(target, "?")
		query, err := url.ParseQuery(fixed)
		if err != nil {
			return err
		}
		for name, value := range values {
			query.Set(name, *value)
		}
		if err := checkTenant(cmd.Context(), client, query.Get("tenant"), false); err != nil {
			return err
		}
		items := api.List[T](cmd.Context(), client, path, query)
		if *asJSON {
			return printLines(cmd.OutOrStdout(), items)
		}
		return printTable(cmd.OutOrStdout(), heading, items, row)
	})
}
