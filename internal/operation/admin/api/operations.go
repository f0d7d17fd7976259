package api

import (
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/records/billing"
)

// ProgressHeader is in the 102 responses to a change that asked for them.
const ProgressHeader = "Stayline-Progress"

// MaxPage is the largest page of a list.
const MaxPage = 5000

// Fetch makes a request and returns its answer.
func Fetch[T any](ctx context.Context, c *Client, request Request) (T, error) {
	var answer T
	err := c.Do(ctx, request, &answer)
	return answer, err
}

// List yields every item of a paged list, and stops after an error.
func List[T any](ctx context.Context, c *Client, path string, filter url.Values) iter.Seq2[T, error] {
	return Items(ctx, func(ctx context.Context, cursor string) (Page[T], error) {
		query := url.Values{"limit": {strconv.Itoa(MaxPage)}, "cursor": {cursor}}
		maps.Copy(query, filter)
		return Fetch[Page[T]](ctx, c, Request{Path: path, Query: query})
	})
}

// Items yields the items of one page after another, and stops after an error. It fetches a page while the one
// before is being used.
func Items[T any](ctx context.Context, fetch func(ctx context.Context, cursor string) (Page[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var fetching sync.WaitGroup
		defer fetching.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		page, err := fetch(ctx, "")
		for ; ; fetching.Wait() {
			if err != nil {
				yield(*new(T), err)
				return
			}
			current := page
			if current.Next != "" {
				fetching.Go(func() { page, err = fetch(ctx, current.Next) })
			}
			for _, item := range current.Items {
				if !yield(item, nil) {
					return
				}
			}
			if current.Next == "" {
				return
			}
		}
	}
}

func collect[T any](items iter.Seq2[T, error]) ([]T, error) {
	var all []T
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

// Status returns the nodes.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return Fetch[Status](ctx, c, Request{Path: "/v1/status"})
}

// Ready reports whether the client's node reaches the store, votes if it is a member, and takes calls if it is a server.
func (c *Client) Ready(ctx context.Context) error {
	return c.Do(ctx, Request{Path: "/readyz"}, nil)
}

// Change applies a change, and returns once every live server has it.
func (c *Client) Change(ctx context.Context, change directory.Change) (Changed, error) {
	return c.ChangeWith(ctx, change, false, func(string) {})
}

// ChangeWith is Change with a dry run and a report of each stage.
func (c *Client) ChangeWith(ctx context.Context, change directory.Change, dryRun bool, progress func(string)) (Changed, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		progress(header.Get(ProgressHeader))
		return nil
	}})
	query := url.Values{"dry_run": {strconv.FormatBool(dryRun)}, "progress": {"true"}}
	return Fetch[Changed](ctx, c, Request{Method: http.MethodPost, Path: "/v1/changes", Query: query, Body: change, Key: rand.Text()})
}

// Calls returns the live calls at one moment.
func (c *Client) Calls(ctx context.Context) ([]Call, error) {
	return collect(List[Call](ctx, c, "/v1/calls", url.Values{"all": {"true"}}))
}

// Registrations returns every registration.
func (c *Client) Registrations(ctx context.Context) ([]Registration, error) {
	return collect(List[Registration](ctx, c, "/v1/registrations", nil))
}

// Records returns every call record. Use EachRecord where they may not fit in memory.
func (c *Client) Records(ctx context.Context) ([]records.Record, error) {
	return collect(c.EachRecord(ctx, billing.Period{Zone: time.UTC}, nil))
}

// EachRecord yields the call records that a filter selects, with their times in the period's zone.
func (c *Client) EachRecord(ctx context.Context, period billing.Period, filter url.Values) iter.Seq2[records.Record, error] {
	if filter.Has("q") { // Only the node can pass over records without sending them.
		return List[records.Record](ctx, c, "/v1/records", filter)
	}
	return period.Unpack(List[[]byte](ctx, c, "/v1/records/packed", filter))
}

// HangUp ends a live call.
func (c *Client) HangUp(ctx context.Context, id ident.CallID) error {
	path := "/v1/calls/" + url.PathEscape(string(id))
	if err := c.Do(ctx, Request{Path: path}, nil); err != nil {
		return err
	}
	return c.remove(ctx, path)
}

// Issue makes a token.
func (c *Client) Issue(ctx context.Context, grant Grant) (Issued, error) {
	return Fetch[Issued](ctx, c, Request{Method: http.MethodPost, Path: "/v1/tokens", Body: grant, Key: rand.Text()})
}

// Revoke makes a token useless.
func (c *Client) Revoke(ctx context.Context, name string) error {
	grants, err := collect(List[Grant](ctx, c, "/v1/tokens", nil))
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(grants, func(grant Grant) bool { return grant.Name == name }) {
		return NoSuchToken(name)
	}
	return c.remove(ctx, "/v1/tokens/"+url.PathEscape(name))
}

// remove deletes something that was there a moment ago. If it is gone, a node may have deleted it and died before it answered.
func (c *Client) remove(ctx context.Context, path string) error {
	err := c.Do(ctx, Request{Method: http.MethodDelete, Path: path}, nil)
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Status == http.StatusNotFound {
		return nil
	}
	return err
}

// Takeovers returns the survivors' accounts of recent takeovers.
func (c *Client) Takeovers(ctx context.Context) ([]cluster.Takeover, error) {
	return collect(List[cluster.Takeover](ctx, c, "/v1/takeovers", nil))
}

const (
	drainPoll = 100 * time.Millisecond
	// drainPatience is how long a drain that has begun waits for any node to answer.
	drainPatience = 30 * time.Second
)

// DrainPlace begins to drain the servers of a site or rack, and returns their names. Drain then waits for each.
func (c *Client) DrainPlace(ctx context.Context, site, rack string) ([]ident.NodeName, error) {
	query := url.Values{"site": {site}, "rack": {rack}}
	servers, err := Fetch[Page[ident.NodeName]](ctx, c, Request{Method: http.MethodPost, Path: "/v1/drain", Query: query})
	return servers.Items, err
}

// Drain returns once the node holds nothing. It goes on through the loss of the node that it asks. Progress may be nil.
func (c *Client) Drain(ctx context.Context, name ident.NodeName, progress func(Draining)) error {
	request := Request{Method: http.MethodPost, Path: "/v1/nodes/" + url.PathEscape(string(name)) + "/drain"}
	c, err := c.widened(ctx)
	if err != nil {
		return err
	}
	giveUp := time.Now().Add(drainPatience)
	for {
		left, err := Fetch[Draining](ctx, c, request)
		refusal, refused := errors.AsType[*Error](err)
		switch {
		case err == nil && left == (Draining{}):
			return nil
		case err == nil:
			if giveUp = time.Now().Add(drainPatience); progress != nil {
				progress(left)
			}
		case refused && refusal.Status < http.StatusInternalServerError || time.Now().After(giveUp):
			return err
		}
		if !clock.Pause(ctx, drainPoll) {
			return ctx.Err()
		}
	}
}
