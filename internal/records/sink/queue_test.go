package sink

import (
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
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

// workers takes 50 ms for a request, and closes each connection.
type workers struct {
	busy          chan struct{}
	waiting, most atomic.Int32
}

func (w *workers) RoundTrip(*http.Request) (*http.Response, error) {
	if n := w.waiting.Add(1); n > w.most.Load() {
		w.most.Store(n)
	}
	defer w.waiting.Add(-1)
	w.busy <- struct{}{}
	time.Sleep(50 * time.Millisecond)
	<-w.busy
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody, Close: true}, nil
}

func TestAReceiverIsSentOnlyAsManyAtOnceAsItServes(t *testing.T) {
	for _, atOnce := range []int{1, webhookParallel} {
		synctest.Test(t, func(t *testing.T) {
			w, err := NewWebhook(t.Context(), "http://receiver.test", "a secret that is long enough", memory.New())
			nettest.Must(t, err)
			receiver, batch := &workers{busy: make(chan struct{}, atOnce)}, make([]records.Record, 400)
			for i := range batch {
				batch[i].ID = ident.CallID(strconv.Itoa(i))
			}
			w.client.Transport = receiver
			nettest.Must(t, w.Deliver(t.Context(), batch))
			const listenQueue = 5
			if most := int(receiver.most.Load()); most < atOnce/2 || most > atOnce+listenQueue {
				t.Errorf("a receiver that serves %d at once was sent %d", atOnce, most)
			}
		})
	}
}
