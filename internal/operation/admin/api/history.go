package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"stayline/internal/base/clock"
)

// History calls each once for every change of ownership from a revision on, in order, until ctx ends or each
// fails. Status gives a revision to start from. It goes on through the loss of any node, or of all for a time.
func (c *Client) History(ctx context.Context, from Position, each func(Event) error) error {
	f := follower{at: from, seen: map[string]bool{}, each: each}
	for {
		request := Request{Path: "/v1/history", Query: url.Values{}}
		request.Query.Set("from", strconv.FormatInt(int64(f.at.Revision), 10))
		request.Query.Set("sequence", strconv.FormatUint(f.at.Sequence, 10))
		err := c.Stream(ctx, request, f.read)
		if f.stopped != nil {
			return f.stopped
		}
		if refusal, refused := errors.AsType[*Error](err); refused && refusal.Status < http.StatusInternalServerError {
			return err
		}
		if !clock.Pause(ctx, probeStagger) {
			return ctx.Err()
		}
	}
}

// follower knows where a history has to be resumed.
type follower struct {
	at      Position
	seen    map[string]bool // The root store's keys of that revision which each has had.
	each    func(Event) error
	stopped error
}

func (f *follower) read(body io.Reader) error {
	var events []Event // A present state counts only once it is whole.
	for lines := json.NewDecoder(body); f.stopped == nil; {
		var line struct {
			Event
			Error *Error `json:"error"`
		}
		switch err := lines.Decode(&line); {
		case err != nil:
			return nil //nolint:nilerr // The node is gone; History resumes from the last position.
		case line.Error != nil:
			return line.Error
		}
		if events = append(events, line.Event); !line.Partial {
			for i := 0; i < len(events) && f.stopped == nil; i++ {
				f.take(events[i])
			}
			events = nil
		}
	}
	return nil
}

func (f *follower) take(event Event) {
	if event.Revision > f.at.Revision {
		f.at.Revision = event.Revision
		clear(f.seen)
	}
	if f.at.Sequence = event.Sequence; event.Call != "" {
		f.stopped = f.each(event)
	} else if !f.seen[event.Key] {
		f.seen[event.Key] = true
		f.stopped = f.each(event)
	}
}
