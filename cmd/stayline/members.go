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
	"stayline/internal/records/archive"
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
			return printTable(cmd.OutOrStdout(), "NAME ENDPOINT ROLE", each(page.Items), func(m api.Member) []any { return []any{m.Name, m.Endpoint, standing(m)} })
		}).Flags().BoolVar(&asJSON, "json", false, "print one JSON object a line")

	memberCommand(members, "add NAME", "Wait until a node started with `member: true` votes and holds the call records, even if it was once removed", http.MethodPut,
		func(m api.Member) bool {
			return m.LacksRecords == "" && (member.Role(m.Role) == member.Leader || member.Role(m.Role) == member.Follower)
		})
	memberCommand(members, "remove NAME", "Remove a member, dead or alive, once the others hold its call records, or a dead server", http.MethodDelete,
		func(m api.Member) bool { return m.Role == "" })
	members.AddCommand(forceCommand(), giveUpCommand())
}

func standing(m api.Member) string {
	if m.LacksRecords != "" {
		return fmt.Sprintf("%s (lacks call records: %s)", m.Role, m.LacksRecords)
	}
	return m.Role
}

// memberCommand starts a change, and waits until the member has the role that ends it.
func memberCommand(parent *cobra.Command, use, short, method string, done func(api.Member) bool) {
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
			found, err := findMember(ctx, client, name)
			now := fmt.Sprintf("%s is %s", name, cmp.Or(standing(found), "not a member; run `stayline join` on its machine and start it, if that is still to do"))
			switch {
			case err == nil && done(found):
				if found.Role == "" {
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

func findMember(ctx context.Context, client *api.Client, name string) (api.Member, error) {
	page, err := api.Fetch[api.Page[api.Member]](ctx, client, api.Request{Path: membersPath})
	for _, m := range page.Items {
		if string(m.Name) == name {
			return m, nil
		}
	}
	return api.Member{}, err
}

func forceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "force", Short: "Make this machine's member the only one, when the others are lost for good",
		Long: "Make this machine's member the only one, when it waits for others that are lost for good.\n" +
			"Stop every other node first. Writes that this member does not hold are lost.",
	}
	return lossCommand(cmd, "writes that only the other members held will be lost; stop every other node, then add --accept-loss",
		"becomes the only member if it finds no leader when it next runs; start it, and then the other nodes",
		func(dataDir string) error {
			if err := archive.AcceptLoss(dataDir); err != nil {
				return err
			}
			return member.Force(dataDir)
		})
}

func giveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "give-up-records", Short: "Let this machine's member go on without the call records that no member holds",
		Long: "Let this machine's member go on without the call records that no member which answers holds.\n" +
			"A damaged archive is set aside. Add what it or a backup has with `stayline restore --records-only`.",
	}
	return lossCommand(cmd, "call records that no running member holds will not be listed; start every member that may have them, then add --accept-loss",
		"goes on without the call records that no member holds; `stayline status` shows when it has", archive.AcceptLoss)
}

// lossCommand leaves an order, which may lose data, in the data directory of this machine's member.
func lossCommand(cmd *cobra.Command, warning, outcome string, order func(dataDir string) error) *cobra.Command {
	path := cmd.Flags().String("config", setup.InstalledConfig, "the member's configuration")
	accepted := cmd.Flags().Bool("accept-loss", false, "confirm that what only other members held may be lost")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := config.Load(*path)
		switch {
		case err != nil:
			return badInput(err)
		case !node.Member:
			return badInput(fmt.Errorf("%s is not a member", node.Name))
		case !*accepted:
			return badInput(errors.New(warning))
		}
		if err := order(node.DataDir); err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), node.Name, outcome)
		return err
	}
	return cmd
}
