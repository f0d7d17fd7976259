package observer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/zaf/g711"
	"golang.org/x/sync/errgroup"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/judge"
	"stayline/internal/operation/admin/api"
)

const (
	// deliveryWait lets the message of a caller who has hung up reach its mailbox, even if a member is dead.
	deliveryWait = 7 * time.Second
	downloads    = 8
	wavHeader    = 44
)

// messages reads the mailboxes' files.
func messages(ctx context.Context, client *api.Client, ours func(tenant string, at time.Time) bool) ([]judge.Message, error) {
	var listed []api.VoiceMessage
	for m, err := range api.List[api.VoiceMessage](ctx, client, "/v1/messages", nil) {
		if err != nil {
			return nil, err
		}
		if ours(m.Tenant, m.At) {
			listed = append(listed, m)
		}
	}
	all := make([]judge.Message, len(listed))
	var group errgroup.Group
	group.SetLimit(downloads)
	for i, m := range listed {
		all[i].Call = m.Call
		group.Go(func() error {
			return client.Stream(ctx, api.Request{Method: http.MethodGet, Path: "/v1/messages/" + url.PathEscape(m.ID) + "/audio"}, func(body io.Reader) error {
				file, err := io.ReadAll(body)
				if err != nil {
					return fmt.Errorf("message %s: %w", m.ID, err)
				}
				all[i].Packets = audio.Recorded(g711.EncodeUlaw(file[min(wavHeader, len(file)):]))
				return nil
			})
		})
	}
	return all, group.Wait()
}
