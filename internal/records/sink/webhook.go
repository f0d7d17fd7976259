package sink

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/webhook"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store"
)

const (
	webhookPatience = 15 * time.Second
	webhookParallel = 32
	// refusalsForGood is how often in a row the receiver must refuse a record before that is set aside.
	refusalsForGood = 3
	// A receiver that asks for a pause within paceFor of taking a record is pacing its sender, and is not down.
	paceFor                   = 3 * time.Second
	shortestPace, longestPace = 5 * time.Millisecond, 500 * time.Millisecond
)

// Webhook posts each record as JSON, signed with a secret that the receiver shares.
type Webhook struct {
	url    string
	secret string
	client http.Client
	store  store.Client
	// refusedBytes is the size of the records that are set aside.
	refusedBytes atomic.Int64
	// answeredAt is when the receiver last answered in this batch.
	answeredAt atomic.Pointer[time.Time]
	// pacing lets one record at a time be tried again.
	pacing sync.Mutex

	mu sync.Mutex
	// taken holds the records of an unfinished batch that the receiver has confirmed.
	taken   map[ident.CallID]bool
	takenAt time.Time
	// refusals counts, for the others, how often it has refused them.
	refusals map[ident.CallID]int
}

// NewWebhook returns a sink for one URL. Until ctx ends, it also resends what an operator asks for.
func NewWebhook(ctx context.Context, url, secret string, client store.Client) (*Webhook, error) {
	if len(secret) < webhook.MinSecret {
		return nil, fmt.Errorf("a webhook's secret has at least %d characters; `openssl rand -hex 32` makes one", webhook.MinSecret)
	}
	w := &Webhook{url: url, secret: secret, store: client, taken: map[ident.CallID]bool{}, refusals: map[ident.CallID]int{}, client: http.Client{
		Transport: &http.Transport{DialContext: dialWebhook, MaxIdleConnsPerHost: webhookParallel, IdleConnTimeout: time.Minute},
		Timeout:   webhookPatience,
		// Following one would turn the POST into a GET, whose success would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	go w.tendRefused(ctx)
	return w, nil
}

// Name implements archive.Sink. It leaves the URL out, so that a receiver which moves is not sent its past again.
func (*Webhook) Name() string { return "webhook" }

// refusal is an answer other than 2xx.
type refusal int

func (r refusal) Error() string {
	return fmt.Sprintf("the receiver answered %d %s", int(r), http.StatusText(int(r)))
}

// ofAll says that the receiver takes nothing now, whatever the record.
func (r refusal) ofAll() bool {
	return r == http.StatusRequestTimeout || r == http.StatusTooManyRequests || r >= http.StatusBadGateway && r <= http.StatusGatewayTimeout
}

// ofRecord says that the answer finds fault with the record itself.
func (r refusal) ofRecord() bool {
	return r == http.StatusBadRequest || r == http.StatusConflict || r == http.StatusRequestEntityTooLarge || r == http.StatusUnprocessableEntity
}

// Deliver implements archive.Sink. A record that the receiver keeps refusing is set aside, if the answer finds fault
// with it or the receiver has taken the batch's last.
func (w *Webhook) Deliver(ctx context.Context, batch []records.Record) error {
	w.keepOnly(batch)
	w.answeredAt.Store(nil)
	refused, err := w.postAll(ctx, batch)
	if err != nil {
		return &archive.Interrupted{Delivered: slices.IndexFunc(batch, func(record records.Record) bool { return !w.taken[record.ID] }), Cause: err}
	}
	// Only the last record shows that the receiver could still store after it had refused another. Any other may have
	// overtaken that one, and a receiver that cannot store goes on confirming what it has.
	witness := batch[len(batch)-1]
	var waiting error
	for i, answer := range refused {
		if answer == 0 {
			continue
		}
		record := batch[i]
		w.refusals[record.ID]++
		forGood := w.refusals[record.ID] >= refusalsForGood && (answer.ofRecord() || w.taken[witness.ID])
		if forGood && !answer.ofRecord() {
			if answer, err = w.postBetween(ctx, record, witness); err != nil {
				return err
			}
		}
		switch {
		case answer == 0:
		case !forGood:
			waiting = cmp.Or[error](waiting, &archive.Interrupted{Delivered: i, Cause: fmt.Errorf("record %s: %w", record.ID, answer)})
		default:
			if err := w.setAside(ctx, record, answer); err != nil {
				return err
			}
		}
	}
	if waiting == nil {
		w.keepOnly(nil)
	}
	return waiting
}

// keepOnly forgets all other records, which another member may have delivered meanwhile.
func (w *Webhook) keepOnly(batch []records.Record) {
	kept := make(map[ident.CallID]bool, len(batch))
	for _, record := range batch {
		kept[record.ID] = true
	}
	maps.DeleteFunc(w.taken, func(id ident.CallID, _ bool) bool { return !kept[id] })
	maps.DeleteFunc(w.refusals, func(id ident.CallID, _ int) bool { return !kept[id] })
}

// postAll is postOnce for each record, several at a time. The last goes alone, so that it overtakes none.
func (w *Webhook) postAll(ctx context.Context, batch []records.Record) ([]refusal, error) {
	posts, failed := errgroup.WithContext(ctx)
	posts.SetLimit(webhookParallel)
	refused := make([]refusal, len(batch))
	var earlier sync.WaitGroup
	for i, record := range batch {
		if i == len(batch)-1 {
			earlier.Wait()
		}
		earlier.Add(1)
		posts.Go(func() (err error) {
			defer earlier.Done()
			// After a failure no more are started, but those under way finish: cancelling them would only repeat them.
			if failed.Err() != nil {
				return failed.Err()
			}
			refused[i], err = w.postOnce(ctx, record)
			return err
		})
	}
	return refused, posts.Wait()
}

// postBetween tells a refusal of one record from an outage, which may have begun just after the receiver took another.
// It is postOnce, but returns a refusal only if the receiver takes that other again both before and after.
func (w *Webhook) postBetween(ctx context.Context, record, taken records.Record) (answer refusal, err error) {
	if err = w.postAtItsPace(ctx, taken, paceFor); err == nil {
		answer, err = w.postOnce(ctx, record)
	}
	if answer != 0 {
		err = w.postAtItsPace(ctx, taken, paceFor)
	}
	return answer, err
}

// postOnce returns an error if the receiver takes no records, and a refusal if it may be this one alone.
func (w *Webhook) postOnce(ctx context.Context, record records.Record) (refusal, error) {
	w.mu.Lock()
	taken := w.taken[record.ID]
	w.mu.Unlock()
	if taken {
		return 0, nil
	}
	err := w.postAtItsPace(ctx, record, longestPace)
	if answer, refused := errors.AsType[refusal](err); refused && !answer.ofAll() {
		return answer, nil
	} else if err != nil {
		return 0, fmt.Errorf("record %s: %w", record.ID, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.taken[record.ID] = true
	return 0, nil
}

// postAtItsPace tries again while the receiver limits its rate, and for some time in any case, since the first
// answers may all be refusals.
func (w *Webhook) postAtItsPace(ctx context.Context, record records.Record, atLeast time.Duration) error {
	began := time.Now()
	err := w.postInTurn(ctx, record)
	if !asksForPause(err) {
		return err
	}
	w.pacing.Lock()
	defer w.pacing.Unlock()
	for pause := shortestPace; asksForPause(err) && (w.tookLately() || time.Since(began) < atLeast) && clock.Pause(ctx, pause); pause = min(2*pause, longestPace) {
		err = w.postInTurn(ctx, record)
	}
	return err
}

func asksForPause(err error) bool {
	answer, _ := errors.AsType[refusal](err)
	return answer == http.StatusTooManyRequests || answer == http.StatusServiceUnavailable
}

func (w *Webhook) tookLately() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.takenAt) < paceFor
}

// postInTurn tries again for as long as the receiver's machine drops this request's packets while it answers others. Its queue
// of connections is then full, and the way to it works.
func (w *Webhook) postInTurn(ctx context.Context, record records.Record) error {
	for {
		err := w.post(ctx, record)
		if last := w.answeredAt.Load(); !errors.Is(err, syscall.ETIMEDOUT) || last == nil || time.Since(*last) > webhookPatience {
			return err
		}
	}
}

func (w *Webhook) post(ctx context.Context, record records.Record) error {
	body, err := json.Marshal(record.Exported())
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	webhook.Sign(request.Header, w.secret, string(record.ID), body)
	response, err := w.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // Without the URL, which may hold a credential.
	}
	defer response.Body.Close()
	w.answeredAt.Store(new(time.Now()))
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // So that the connection can be used again.
	if response.StatusCode/100 != 2 {
		return refusal(response.StatusCode)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.takenAt = time.Now()
	return nil
}

// Close implements archive.Sink.
func (w *Webhook) Close() { w.client.CloseIdleConnections() }
