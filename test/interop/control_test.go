package interop

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/events"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// follower reads a stream of events, and goes on at the next node whenever that breaks.
type follower struct {
	mu     sync.Mutex
	lastID string
	got    []string
}

func (s *site) clientOf(tenant string) *api.Client {
	issued, err := s.api.Issue(s.t.Context(), api.Grant{Name: tenant, Tenant: tenant})
	nettest.Must(s.t, err)
	client, err := api.NewClient(s.cluster.Addresses(), issued.Token)
	nettest.Must(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}

func (s *site) followEvents(client *api.Client) *follower {
	f := &follower{}
	go func() {
		for i := 0; clock.Pause(s.t.Context(), 100*time.Millisecond); i++ {
			f.read(s.t.Context(), client.At(client.Addresses()[i%len(client.Addresses())]))
		}
	}()
	eventually(s.t, "the stream begins", func() bool { _, id := f.state(); return id != "" })
	return f
}

func (f *follower) read(ctx context.Context, client *api.Client) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://node/v1/events", nil)
	_, id := f.state()
	request.Header.Set("Last-Event-ID", id)
	response, err := client.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	var event events.Event
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
		case "id":
			id = value
		case "data":
			_ = json.Unmarshal([]byte(value), &event) // The test would miss it.
		case "":
			f.mu.Lock()
			if f.lastID = id; event.Type != "" {
				f.got, event = append(f.got, strings.TrimSpace(fmt.Sprint(event.Type, " ", event.Party, event.Cause))), events.Event{}
			}
			f.mu.Unlock()
		}
	}
}

func (f *follower) state() (got, lastID string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return strings.Join(f.got, ", "), f.lastID
}

func TestAProgramPlacesTransfersEndsAndFollowsACallThroughCrashes(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{}), s.newPhone(linphone, setup{server: 1}), s.newPhone(baresip, setup{server: 2})
	s.apply(directory.File{Tenants: []directory.Tenant{{Name: "beta", Domain: "beta.test"}}})
	acme, beta := s.clientOf("acme"), s.clientOf("beta")
	own, others := s.followEvents(acme), s.followEvents(beta)
	do := func(request api.Request, out any) { nettest.Must(t, acme.Do(t.Context(), request, out)) }

	var placed, again api.PlacedCall
	place := api.Request{Method: http.MethodPost, Path: "/v1/calls", Body: api.NewCall{From: ann.Extension, To: bob.Extension}, Key: "place"}
	do(place, &placed)
	ann.rings()()
	bob.rings()()
	ann.talksWith(bob)
	kill(s, 0) // The followers are there.
	s.takeOver(kill)

	path := "/v1/calls/" + string(placed.ID)
	transfer := api.Request{Method: http.MethodPost, Path: path + "/transfer", Body: api.BlindTransfer{Party: bob.Extension, To: cy.Extension}, Key: "transfer"}
	if beta.Do(t.Context(), transfer, nil) == nil {
		t.Error("another tenant has transferred the call")
	}
	do(transfer, nil)
	cy.rings()()
	bob.isHungUpOn()
	ann.talksWith(cy)
	s.takeOver(kill)
	do(transfer, nil)
	end := api.Request{Method: http.MethodDelete, Path: path, Key: "end"}
	do(end, nil)
	ann.isHungUpOn()
	s.recorded(1)
	do(end, nil)
	if do(place, &again); again != placed {
		t.Errorf("the repeat has placed %v, after %v", again, placed)
	}

	eventually(t, "the call's last event comes", func() bool { got, _ := own.state(); return strings.Contains(got, "call.ended") })
	const want = "call.started, call.ringing 100, call.answered 100, call.ringing 101, call.answered 101, call.ringing 102, call.left 101, call.answered 102, call.ended operator"
	if got, _ := own.state(); got != want {
		t.Errorf("the events are\n%s, not\n%s", got, want)
	}
	if got, _ := others.state(); got != "" {
		t.Errorf("another tenant has had %s", got)
	}
}
