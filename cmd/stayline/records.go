package main

import (
	"context"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/billing"
)

func init() {
	cmd := &cobra.Command{Use: "records", Short: "Print call records, in order of end time"}
	var selection billing.Selection
	flags := cmd.Flags()
	flags.StringVar(&selection.Month, "month", "", "calls that ended in this month, such as 2027-01")
	flags.StringVar(&selection.Since, "since", "", "calls that ended at or after this date or time")
	flags.StringVar(&selection.Until, "until", "", "calls that ended before this date or time")
	flags.StringVar(&selection.Near, "near", "", "calls that ended within an hour of this time, such as \"2027-01-31 14:30\"")
	flags.StringVar(&selection.Zone, "tz", "UTC", "the time zone of the period and of the output, such as America/New_York")
	tenant, id := flags.String("tenant", "", "only this tenant's"), flags.String("id", "", "only this call's")
	search := flags.String("search", "", "only those that contain this text or phone number")
	legs := flags.Bool("legs", false, "print CSV with a row for each leg")
	asJSON, asCSV := flags.Bool("json", false, "print one JSON object a line"), flags.Bool("csv", false, "print CSV")
	cmd.MarkFlagsMutuallyExclusive("json", "csv")
	cmd.MarkFlagsMutuallyExclusive("json", "legs")

	clusterCommand(root, cmd, func(cmd *cobra.Command, client *api.Client, _ []string) error {
		period, err := selection.Period()
		if err != nil {
			return badInput(err)
		}
		var complete api.Completeness
		if *id == "" {
			if err := client.Do(cmd.Context(), api.Request{Path: "/v1/records/complete"}, &complete); err != nil {
				return err
			}
		}
		if err := checkTenant(cmd.Context(), client, *tenant, true); err != nil {
			return err
		}
		filter := url.Values{
			"month": {selection.Month}, "since": {selection.Since}, "until": {selection.Until}, "tz": {selection.Zone},
			"near": {selection.Near}, "tenant": {*tenant}, "id": {*id},
		}
		if *search != "" {
			filter.Set("q", *search)
		}
		calls := client.EachRecord(cmd.Context(), period, filter)
		switch out := cmd.OutOrStdout(); {
		case *asJSON:
			err = printLines(out, calls)
		case *asCSV || *legs:
			err = billing.WriteCSV(out, calls, *legs)
		default:
			err = printTable(out, "ID ENDED TENANT FROM TO BILLABLE CAUSE TAKEOVERS", calls, func(r records.Record) []any {
				return []any{r.ID, r.EndedAt.Format(time.DateTime), r.Tenant, r.From, r.To, billed(r.BillableMS, r.DoubtMS), r.Cause, r.Takeovers}
			})
		}
		switch {
		case err != nil || *id != "":
		case period.Until.IsZero() || complete.Until.Before(period.Until):
			cmd.PrintErrf("complete only for calls that ended before %s\n", complete.Until.In(period.Zone).Format(time.RFC3339))
		default:
			cmd.PrintErrf("complete: no more calls can end before %s\n", period.Until.In(period.Zone).Format(time.RFC3339))
		}
		return err
	})
}

// checkTenant keeps a mistyped tenant from passing for one with nothing to show. A deleted one still has its records.
func checkTenant(ctx context.Context, client *api.Client, name string, orRecords bool) error {
	if name == "" {
		return nil
	}
	unknown := client.Do(ctx, api.Request{Path: "/v1/tenants/" + url.PathEscape(name)}, nil)
	if unknown == nil || !orRecords {
		return unknown
	}
	page, err := api.Fetch[api.Page[records.Record]](ctx, client, api.Request{Path: "/v1/records", Query: url.Values{"tenant": {name}, "limit": {"1"}}})
	if err != nil || len(page.Items) > 0 {
		return err
	}
	return unknown
}

// billed shows a length, with its doubt if it has any.
func billed(ms, doubtMS int64) string {
	text := (time.Duration(ms) * time.Millisecond).String()
	if doubtMS > 0 {
		text += "±" + billed(doubtMS, 0)
	}
	return text
}
