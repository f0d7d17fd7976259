package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/setup"
	"stayline/internal/store/member"
)

const (
	membersPath  = "/v1/members"
	membersPoll  = 200 * time.Millisecond
	memberChange = 10 * time.Minute
)

func init() {
	members := &cobra.Command{Use: "members", Short: "List, add and remove the store's members"}
	root.AddCommand(members)

	var asJSON bool
	clusterCommand(members, &cobra.Command{Use: "list", Short: "List the members and their roles"},
		func(cmd *cobra.Command, client *api.Client, _ []string) error {
			page, err := api.Fetch[api.Page[api.Member]](cmd.Context(), client, api.Request{Path: membersPath})
			if err != nil {
				return err
			}
			if asJSON {
				return printLines(cmd.OutOrStdout(), each(page.Items))
			}
			return printTable(cmd.OutOrStdout(), "NAME ENDPOINT ROLE", each(page.Items), func(m api.Member) []any { return []any{m.Name, m.Endpoint, m.Role} })
		}).Flags().BoolVar(&asJSON, "json", false, "print one JSON object a line")

	memberCommand(members, "add NAME", "Wait until a node started with `member: true` votes, even if it was once removed", http.MethodPut,
		func(role member.Role) bool { return role == member.Leader || role == member.Follower })
	memberCommand(members, "remove NAME", "Remove a member, dead or alive, once the others hold its call records", http.MethodDelete,
		func(role member.Role) bool { return role == "" })
	members.AddCommand(forceCommand())
}

// memberCommand starts a change, and waits until the member has the role that ends it.
func memberCommand(parent *cobra.Command, use, short, method string, done func(member.Role) bool) {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	timeout := cmd.Flags().Duration("timeout", memberChange, "how long to wait; the change goes on regardless")
	clusterCommand(parent, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
		name := args[0]
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if err := client.Do(ctx, api.Request{Method: method, Path: membersPath + "/" + url.PathEscape(name)}, nil); err != nil {
			return err
		}
		var shown string
		for {
			role, err := memberRole(ctx, client, name)
			now := fmt.Sprintf("%s is %s", name, cmp.Or(role, "not a member"))
			switch {
			case err == nil && done(role):
				if role == "" {
					now = name + " is removed"
				}
				_, err = fmt.Fprintln(cmd.OutOrStdout(), now)
				return err
			case err == nil && now != shown:
				shown = now
				cmd.PrintErrf("waiting: %s\n", now)
			}
			if !clock.Pause(ctx, membersPoll) {
				return fmt.Errorf("gave up waiting for %s; its log and the store leader's say what the change waits for", name)
			}
		}
	})
}

func memberRole(ctx context.Context, client *api.Client, name string) (member.Role, error) {
	page, err := api.Fetch[api.Page[api.Member]](ctx, client, api.Request{Path: membersPath})
	for _, m := range page.Items {
		if string(m.Name) == name {
			return member.Role(m.Role), nil
		}
	}
	return "", err
}

func forceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "force", Short: "Make this machine's member the only one, when the others are lost for good", Args: cobra.NoArgs,
		Long: "Make this machine's member the only one, when it waits for others that are lost for good.\n" +
			"Stop every other node first. Writes that this member does not hold are lost.",
	}
	path := cmd.Flags().String("config", setup.InstalledConfig, "the member's configuration")
	accepted := cmd.Flags().Bool("accept-loss", false, "confirm that writes which only other members held may be lost")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := config.Load(*path)
		switch {
		case err != nil:
			return badInput(err)
		case !node.Member:
			return badInput(fmt.Errorf("%s is not a member", node.Name))
		case !*accepted:
			return badInput(errors.New("writes that only the other members held will be lost; stop every other node, then add --accept-loss"))
		}
		if err := member.Force(node.DataDir); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s becomes the only member if it finds no leader when it next runs; start it, and then the other nodes\n", node.Name)
		return err
	}
	return cmd
}
