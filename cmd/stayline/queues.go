package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/call/queue"
	"stayline/internal/operation/admin/api"
	"stayline/internal/queues"
)

func init() {
	listCommand(root, "queues", "List queues with their callers and agents", "/v1/queue-reports", []string{"tenant", "today"},
		"TENANT EXTENSION NAME WAITING LONGEST AGENTS_IN FREE JOINED ANSWERED ABANDONED CALLED_BACK OVERFLOWED", func(r queues.Report) []any {
			longest := (time.Duration(r.LongestWaitMS) * time.Millisecond).Round(time.Second)
			return []any{r.Tenant, r.Extension, r.Name, r.Waiting, longest, r.AgentsIn, r.AgentsFree, r.Joined, r.Answered, r.Abandoned, r.CalledBack, r.Overflowed}
		})
	listCommand(root, "agents", "List the agents of queues", "/v1/agents", []string{"tenant"},
		"TENANT AGENT STATUS STATE QUEUES", func(a queues.Agent) []any {
			return []any{a.Tenant, a.Agent, a.Status, a.State, strings.Join(a.Queues, ",")}
		})
	clusterCommand(root, &cobra.Command{Use: "agent TENANT AGENT in|out|paused", Short: "Log an agent in or out, or pause it", Args: cobra.ExactArgs(3)},
		func(cmd *cobra.Command, client *api.Client, args []string) error {
			return client.SetAgent(cmd.Context(), args[0], args[1], queue.Status(args[2]))
		})
}
