package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

func init() {
	cmd := &cobra.Command{Use: "trace CALL", Short: "Print a call's legs, audio quality, owners and SIP messages from all servers", Args: cobra.ExactArgs(1)}
	asJSON, brief := cmd.Flags().Bool("json", false, "print JSON"), cmd.Flags().Bool("brief", false, "print one line for each message")
	clusterCommand(root, cmd, func(cmd *cobra.Command, client *api.Client, args []string) error {
		trace, err := api.Fetch[api.Trace](cmd.Context(), client, api.Request{Path: "/v1/calls/" + url.PathEscape(args[0]) + "/trace"})
		if err != nil {
			return err
		}
		if len(trace.Unreachable) > 0 {
			cmd.PrintErrf("no answer from %v, so any messages there are missing\n", trace.Unreachable)
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(trace)
		}
		printTrace(cmd.OutOrStdout(), trace, *brief)
		return nil
	})
}

func printTrace(out io.Writer, trace api.Trace, brief bool) {
	if c := trace.Call; c != nil {
		fmt.Fprintln(out, printable(fmt.Sprintf("call %s of %s, from %s to %s, live", c.ID, c.Tenant, c.From, c.To)))
	} else {
		r := trace.Record
		fmt.Fprintln(out, printable(fmt.Sprintf("call %s of %s, from %s to %s, ended: %s", r.ID, r.Tenant, r.From, r.To, r.Cause)))
		_ = printTable(out, "PARTY TRUNK BILLABLE PACKETS LOST JITTER_MS REPORTED_LOST ROUND_TRIP_MS SIP_CALL_ID", each(r.Legs), func(l records.Leg) []any { // Like the lines around it.
			reportedLost, roundTrip := l.Reported.Cells()
			return []any{l.Party, l.Trunk, billed(l.BillableMS, l.DoubtMS), l.Packets, l.LostPackets, fmt.Sprintf("%.1f", l.JitterMS), reportedLost, roundTrip, l.SIPCallID}
		})
	}
	owners, messages := trace.Owners(), trace.Messages
	for _, epoch := range slices.Sorted(maps.Keys(owners)) {
		fmt.Fprintf(out, "\n== epoch %d, owned by %s\n", epoch, owners[epoch])
		if len(messages) == 0 || messages[0].Epoch != epoch {
			fmt.Fprintln(out, "no messages: a server keeps only recent ones, in memory")
		}
		for ; len(messages) > 0 && messages[0].Epoch == epoch; messages = messages[1:] {
			printMessage(out, messages[0], brief)
		}
	}
}

func printMessage(out io.Writer, m api.Message, brief bool) {
	arrow := "<-"
	if m.Sent {
		arrow = "->"
	}
	lines := strings.Split(strings.TrimRight(m.Text, "\r\n"), "\r\n")
	fmt.Fprintf(out, "%s %s %s %s %s  %s\n", m.At.Format("15:04:05.000Z07:00"), m.Local, arrow, m.Remote, m.Transport, printable(lines[0]))
	if !brief {
		for _, line := range append(lines[1:], "") {
			fmt.Fprintln(out, "   ", printable(line))
		}
	}
}
