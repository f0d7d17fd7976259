package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/events/feed"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

const (
	// eventBeat is the longest that a stream of events is silent, so that its reader can tell a dead node.
	eventBeat = 2 * time.Second
	// slowReader is how long a stream waits for its reader. One that is cut off goes on from its last id.
	slowReader = 30 * time.Second
)

// eventsAPI serves the events of calls, agents and queues.
type eventsAPI struct {
	feed         *feed.Feed
	provisioning *provisioningAPI
	upgrade      *upgradeAPI
}

func eventRoutes(r router, all *service) {
	const path = "/v1/events"
	s := &eventsAPI{&feed.Feed{Book: ledger.Notebook{Log: all.self.Ledger}, Store: all.self.Store, View: all.self.View}, all.provisioning, all.upgrade}
	register(r, route{pattern: "GET " + path, summary: "Follow calls, agents and queues as server-sent events", access: tenants, timeout: -1}, s.follow)
	r.api.OpenAPI().Paths[path].Get.Responses["200"].Content = map[string]*huma.MediaType{"text/event-stream": {Schema: &huma.Schema{Type: huma.TypeString}}}
}

type eventsInput struct {
	Tenant string `query:"tenant"`
	Last   string `header:"Last-Event-ID" doc:"The last id that any node gave for the same tenant."`
}

func (s *eventsAPI) tenant(ctx context.Context, asked string) (notes.Tenant, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	name, err := scope(ctx, asked)
	if err = cmp.Or(err, s.upgrade.needsLevelTwo(ctx, "the stream of events")); err != nil || name == "" {
		return notes.Tenant{}, err
	}
	dir, err := s.provisioning.latest(ctx)
	if err != nil {
		return notes.Tenant{}, err
	}
	if _, exists := dir.Tenant(name); !exists {
		return notes.Tenant{}, refuse(http.StatusNotFound, "there is no tenant %.80q", name)
	}
	return notes.TenantOf(dir, name), nil
}

func (s *eventsAPI) follow(ctx context.Context, in *eventsInput) (*huma.StreamResponse, error) {
	last, resumes := feed.ParsePosition(in.Last)
	if in.Last != "" && !resumes {
		return nil, refuse(http.StatusBadRequest, "Last-Event-ID is not one that the stream gave")
	}
	tenant, err := s.tenant(ctx, in.Tenant)
	if err != nil {
		return nil, err
	}
	follower, err := s.feed.Follow(ctx, tenant)
	if err != nil {
		return nil, err
	}
	if resumes {
		follower.Resume(last)
	}
	succeeded := func() bool {
		dir := s.provisioning.Provisioning.Current()
		_, exists := dir.Tenant(tenant.Name)
		return exists && tenant.Deleted(dir)
	}
	return plain(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { sendEvents(ctx, w, follower, succeeded) }))(ctx, nil)
}

// sendEvents ends the stream at any failure, and once a namesake has succeeded its tenant, since its reader then connects again.
func sendEvents(ctx context.Context, w http.ResponseWriter, follower *feed.Follower, succeeded func() bool) {
	w.Header().Set("Content-Type", "text/event-stream")
	endWithReader(ctx)
	control := http.NewResponseController(w)
	for text := fmt.Appendf(nil, "retry: 500\nid: %s\n\n", follower.At); ctx.Err() == nil; {
		_ = control.SetWriteDeadline(time.Now().Add(slowReader))
		if _, err := w.Write(text); err != nil || control.Flush() != nil || succeeded() {
			return
		}
		items, err := follower.Next(ctx, eventBeat)
		if err != nil {
			return
		}
		if text = text[:0]; len(items) == 0 {
			text = append(text, ":\n\n"...)
		}
		for _, item := range items {
			data, _ := json.Marshal(item.Event) // It has only strings, a number and a time.
			text = fmt.Appendf(text, "id: %s\ndata: %s\n\n", item.Position, data)
		}
	}
}
