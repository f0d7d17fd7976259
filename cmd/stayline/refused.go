package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"stayline/internal/base/clock"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

const refusedPath = "/v1/records/refused"

func init() {
	refused := &cobra.Command{Use: "refused", Short: "List and resend the call records that the webhook refused"}
	root.AddCommand(refused)
	listCommand(refused, "list", "List the records that are set aside", refusedPath, nil, "ID TENANT ENDED REFUSED REASON", func(r records.Refused) []any {
		return []any{r.Record.ID, r.Record.Tenant, r.Record.EndedAt.Format(time.RFC3339), r.At.Format(time.RFC3339), r.Reason}
	})
	clusterCommand(refused, &cobra.Command{Use: "resend [CALL...]", Short: "Send these records again, or all of them", Args: cobra.ArbitraryArgs}, resend)
}

func resend(cmd *cobra.Command, client *api.Client, ids []string) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), 10*time.Minute)
	defer cancel()
	if len(ids) == 0 {
		for refused, err := range api.List[records.Refused](ctx, client, refusedPath, nil) {
			if err != nil {
				return err
			}
			ids = append(ids, string(refused.Record.ID))
		}
	}
	for _, id := range ids {
		if err := client.Do(ctx, api.Request{Method: http.MethodPost, Path: refusedPath + "/" + url.PathEscape(id) + "/resend"}, nil); err != nil {
			return err
		}
	}
	slices.Sort(ids)
	for clock.Pause(ctx, 200*time.Millisecond) {
		left, waiting := 0, false
		for refused, err := range api.List[records.Refused](ctx, client, refusedPath, nil) {
			if err != nil {
				return err
			}
			if _, asked := slices.BinarySearch(ids, string(refused.Record.ID)); asked {
				left, waiting = left+1, waiting || refused.Resending
			}
		}
		if !waiting && left > 0 {
			return fmt.Errorf("%d of %d records were refused again; `stayline refused list` says why", left, len(ids))
		} else if !waiting {
			fmt.Fprintf(cmd.OutOrStdout(), "%d records were taken\n", len(ids))
			return nil
		}
	}
	return fmt.Errorf("not all records have been sent; check that the members have records.webhook_url: %w", ctx.Err())
}
