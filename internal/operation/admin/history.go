package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
)

func (s *service) takeovers(ctx context.Context, in *Paging) (api.Page[cluster.Takeover], error) {
	return scanStore(ctx, s, []string{cluster.TakeoverPrefix}, *in, func(t cluster.Takeover) (cluster.Takeover, bool) { return t, true })
}

type historyInput struct {
	From store.Revision `query:"from" minimum:"0" doc:"The first revision wanted; 0 starts with the present state."`
}

// history watches the whole store, since two watches would not keep the order between calls and servers.
func (s *service) history(ctx context.Context, in *historyInput) (*huma.StreamResponse, error) {
	var present []store.Entry
	if in.From == 0 {
		result, err := s.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}, {Key: cluster.HeadPrefix, Prefix: true}}})
		if err != nil {
			return nil, err
		}
		present, in.From = slices.Concat(result.Pages[0].Entries, result.Pages[1].Entries), result.Rev+1
	}
	return &huma.StreamResponse{Body: func(call huma.Context) {
		_, writer := humago.Unwrap(call)
		writer.Header().Set("Content-Type", "application/x-ndjson")
		lines, control := json.NewEncoder(writer), http.NewResponseController(writer)
		_ = control.Flush()
		send := func(entry store.Entry) error {
			event, wanted, err := eventOf(entry)
			if err != nil || !wanted {
				return err
			}
			if err := lines.Encode(event); err != nil {
				return err
			}
			return control.Flush()
		}
		for _, entry := range present {
			if entry.Rev = in.From - 1; send(entry) != nil {
				return
			}
		}
		if err := s.Store.History(ctx, "", in.From, send); err != nil && ctx.Err() == nil {
			_ = lines.Encode(map[string]*api.Error{"error": refuse(http.StatusGone, "%v", err)})
		}
	}}, nil
}

func eventOf(entry store.Entry) (event api.Event, wanted bool, err error) {
	event = api.Event{Revision: entry.Rev, At: clock.Now().UTC(), Key: entry.Key, Deleted: entry.Deleted}
	switch {
	case strings.HasPrefix(entry.Key, cluster.HeadPrefix):
		event.Call = ident.CallID(strings.TrimPrefix(entry.Key, cluster.HeadPrefix))
		if !entry.Deleted {
			event.Head, err = codec.Decode[*cluster.Head](entry.Value)
		}
		return event, true, err
	case strings.HasPrefix(entry.Key, cluster.Prefix):
		view, err := new(cluster.View).With(entry.Rev, []store.Entry{entry})
		if err != nil {
			return event, false, err
		}
		for _, server := range view.Servers {
			event.Server = &server
		}
		for _, address := range view.Addresses {
			event.Address = &address
		}
		return event, entry.Deleted || event.Server != nil || event.Address != nil, nil
	}
	return event, false, nil
}
