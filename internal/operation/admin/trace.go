package admin

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

const tracePatience = 2 * time.Second

func (s *selfAPI) messagesHere(_ context.Context, in *callInput) ([]api.Message, error) {
	messages := []api.Message{}
	for _, m := range s.Capture.Messages(in.ID) {
		messages = append(messages, api.Message{
			At: m.At.UTC(), Node: s.Node.Name, Epoch: m.Epoch, Sent: m.Sent, Transport: m.Flow.Transport.String(),
			Local: m.Flow.Local.String(), Remote: m.Flow.Remote.String(), Text: string(m.Data),
		})
	}
	return messages, nil
}

// trace asks every live server, since the store does not say who owned a live call before.
func (s *callsAPI) trace(ctx context.Context, in *callInput) (api.Trace, error) {
	trace := api.Trace{Messages: []api.Message{}}
	if call, err := s.getCall(ctx, in); err == nil {
		trace.Call = &call
	} else {
		found, err := s.Records.List(ctx, records.Query{ID: in.ID})
		if err != nil {
			return trace, err
		}
		if len(found.Records) == 0 {
			return trace, refuse(http.StatusNotFound, "no call or record has the id %q; `stayline calls` and `stayline records` list them", in.ID)
		}
		trace.Record = &found.Records[0]
	}
	ctx, cancel := context.WithTimeout(ctx, tracePatience)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, node := range roster(s.View()) {
		if !node.Server {
			continue
		}
		asking.Go(func() {
			var messages []api.Message
			request := api.Request{Path: "/v1/self/calls/" + url.PathEscape(string(in.ID)) + "/messages"}
			answered := node.Admin != "" && s.peers.nodes.At(node.Admin).Do(ctx, request, &messages) == nil
			mu.Lock()
			defer mu.Unlock()
			if trace.Messages = append(trace.Messages, messages...); !answered {
				trace.Unreachable = append(trace.Unreachable, node.Name)
			}
		})
	}
	asking.Wait()
	// Epochs order the owners truly, whatever their clocks say. One owner's messages are in order already.
	slices.SortStableFunc(trace.Messages, func(a, b api.Message) int { return int(a.Epoch) - int(b.Epoch) })
	slices.Sort(trace.Unreachable)
	return trace, nil
}
