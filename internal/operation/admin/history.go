package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// historyAPI tells of changes of ownership.
type historyAPI struct {
	Store  store.Client
	Ledger replica.Log
}

func (s *historyAPI) takeovers(ctx context.Context, in *Paging) (api.Page[cluster.Takeover], error) {
	return scanStore(ctx, s.Store, cluster.TakeoverPrefix, *in, func(t cluster.Takeover) (cluster.Takeover, bool) { return t, true })
}

func (s *historyAPI) outages(ctx context.Context, in *Paging) (api.Page[cluster.Outage], error) {
	return scanStore(ctx, s.Store, cluster.OutagePrefix, *in, func(o cluster.Outage) (cluster.Outage, bool) { return o, true })
}

const (
	// pollChangesEvery is how late a call's change may be streamed.
	pollChangesEvery = 5 * time.Millisecond
	changesPerPoll   = 8192
)

type historyInput struct {
	From     store.Revision `query:"from" minimum:"0" doc:"The first revision wanted; 0 starts with the present state."`
	Sequence uint64         `query:"sequence" doc:"The first change of a call that is wanted: the sequence of the status or of the last event. Without it, calls start at about the time of the revision."`
}

func (s *historyAPI) history(ctx context.Context, in *historyInput) (*huma.StreamResponse, error) {
	var (
		present store.Result
		calls   ledger.CallPage
		err     error
	)
	at := api.Position{Revision: in.From - 1, Sequence: in.Sequence}
	if in.From == 0 {
		if calls, err = ledger.Get(ctx, s.Ledger, &ledger.ListCalls{}); err == nil {
			present, err = s.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
		}
		if err != nil {
			return nil, err
		}
		at = api.Position{Revision: present.Rev, Sequence: calls.Next}
	}
	return &huma.StreamResponse{Body: func(call huma.Context) {
		_, writer := humago.Unwrap(call)
		writer.Header().Set("Content-Type", "application/x-ndjson")
		out := stream{at: at, lines: json.NewEncoder(writer), control: http.NewResponseController(writer)}
		out.sendState(present, calls)
		switch err := s.follow(ctx, &out); {
		case revoked(ctx):
			_ = out.lines.Encode(map[string]*api.Error{"error": errRevoked})
		case ctx.Err() == nil:
			_ = out.lines.Encode(map[string]*api.Error{"error": refuse(http.StatusGone, "%v", err)})
		}
	}}, nil
}

// follow merges the two logs until either fails. A call's change waits for the root store's changes that came before it.
// The whole root store is watched, so that every revision is seen to pass.
func (s *historyAPI) follow(ctx context.Context, out *stream) error {
	tasks, ctx := errgroup.WithContext(ctx)
	entries, polled, from := make(chan store.Entry), make(chan ledger.Changes), out.at
	tasks.Go(func() error {
		return s.Store.History(ctx, "", from.Revision+1, func(entry store.Entry) error { return pass(ctx, entries, entry) })
	})
	tasks.Go(func() error { return s.pollChanges(ctx, from, polled) })
	var waiting ledger.Changes
	for ctx.Err() == nil {
		for ; len(waiting.Changes) > 0 && waiting.Changes[0].Seen <= out.at.Revision; waiting.Changes = waiting.Changes[1:] {
			out.at.Sequence++
			out.send(callEvent(waiting.Changes[0].Call, waiting.Changes[0].Head))
		}
		_ = out.control.Flush() // A client that has gone ends ctx.
		more := polled
		if len(waiting.Changes) > 0 {
			more = nil
		}
		select {
		case <-ctx.Done():
		case waiting = <-more:
			out.at.Sequence = waiting.First
		case entry := <-entries:
			out.at.Revision = entry.Rev
			if event, wanted := entryEvent(entry); wanted {
				out.send(event)
			}
		}
	}
	return tasks.Wait()
}

func (s *historyAPI) pollChanges(ctx context.Context, from api.Position, to chan<- ledger.Changes) error {
	query := ledger.ListChanges{Sequence: from.Sequence, Seen: from.Revision + 1, Limit: changesPerPoll}
	for {
		changes, err := ledger.Get(ctx, s.Ledger, &query)
		if err == nil && changes.Lost {
			err = errors.New("the ledger no longer has those changes of calls")
		}
		if err == nil && (len(changes.Changes) > 0 || query.Sequence == 0) {
			err = pass(ctx, to, changes)
		}
		if err != nil {
			return err
		}
		if query.Sequence = changes.First + uint64(len(changes.Changes)); len(changes.Changes) < changesPerPoll {
			clock.Pause(ctx, pollChangesEvery)
		}
	}
}

func pass[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stream writes events, each with the position that the history has reached.
type stream struct {
	at      api.Position
	lines   *json.Encoder
	control *http.ResponseController
}

func (out *stream) send(event api.Event) {
	event.Position, event.At = out.at, clock.Now().UTC()
	_ = out.lines.Encode(event) // A client that has gone ends the request's context.
}

// sendState sends the present state, all of whose events have one position.
func (out *stream) sendState(present store.Result, calls ledger.CallPage) {
	var events []api.Event
	for _, page := range present.Pages {
		for _, entry := range page.Entries {
			if event, wanted := entryEvent(entry); wanted {
				events = append(events, event)
			}
		}
	}
	for _, call := range calls.Calls {
		events = append(events, callEvent(call.ID, ledger.Head{Owner: call.Owner, Epoch: call.Epoch}))
	}
	for i, event := range events {
		event.Partial = i+1 < len(events)
		out.send(event)
	}
}

func callEvent(id ident.CallID, head ledger.Head) api.Event {
	return api.Event{Key: "head/" + string(id), Call: id, Head: new(cluster.Head(head))}
}

// entryEvent passes over all but servers and addresses.
func entryEvent(entry store.Entry) (event api.Event, wanted bool) {
	if !strings.HasPrefix(entry.Key, cluster.Prefix) {
		return event, false
	}
	view, err := new(cluster.View).With(entry.Rev, []store.Entry{entry})
	if err != nil { // The node's own mirror fails on it too, and ends the node.
		return event, false
	}
	event = api.Event{Key: entry.Key, Deleted: entry.Deleted}
	for _, server := range view.Servers {
		event.Server = &server
	}
	for _, address := range view.Addresses {
		event.Address = &address
	}
	return event, entry.Deleted || event.Server != nil || event.Address != nil
}
