package sink

import (
	"errors"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/records"
	"stayline/internal/store/memory"
)

// crowded answers the first request, and drops the packets of so many that follow.
type crowded struct {
	drops    int32
	requests atomic.Int32
}

func (c *crowded) RoundTrip(*http.Request) (*http.Response, error) {
	if n := c.requests.Add(1); n > 1 && n <= 1+c.drops {
		time.Sleep(unacknowledged)
		return nil, syscall.ETIMEDOUT
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func TestAReceiverWithAFullQueueIsNotTakenForUnreachable(t *testing.T) {
	for drops, want := range map[int32]error{4: nil, 1000: syscall.ETIMEDOUT} {
		synctest.Test(t, func(t *testing.T) {
			w, err := NewWebhook(t.Context(), "http://receiver.test", "a secret that is long enough", memory.New())
			nettest.Must(t, err)
			w.client.Transport = &crowded{drops: drops}
			if err := w.Deliver(t.Context(), []records.Record{{ID: "a"}, {ID: "b"}, {ID: "c"}}); !errors.Is(err, want) {
				t.Errorf("with %d drops: got %v, want %v", drops, err, want)
			}
		})
	}
}
