package sink

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/ident"
	"stayline/internal/records"
)

const (
	webhookPatience = 15 * time.Second
	webhookParallel = 32
	minSecret       = 16
)

// Webhook posts each record as JSON, signed with a secret that the receiver shares.
type Webhook struct {
	url    string
	secret []byte
	client http.Client

	mu sync.Mutex
	// taken holds the records of an unfinished batch that the receiver has confirmed.
	taken map[ident.CallID]bool
}

// NewWebhook returns a sink for one URL.
func NewWebhook(url, secret string) (*Webhook, error) {
	if len(secret) < minSecret {
		return nil, fmt.Errorf("a webhook's secret has at least %d characters; `openssl rand -hex 32` makes one", minSecret)
	}
	return &Webhook{url: url, secret: []byte(secret), taken: map[ident.CallID]bool{}, client: http.Client{
		Transport: &http.Transport{MaxIdleConnsPerHost: webhookParallel, IdleConnTimeout: time.Minute},
		Timeout:   webhookPatience,
		// Following one would turn the POST into a GET, whose success would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// Name implements archive.Sink. It leaves the URL out, so that a receiver which moves is not sent its past again.
func (*Webhook) Name() string { return "webhook" }

// Deliver implements archive.Sink.
func (w *Webhook) Deliver(ctx context.Context, batch []records.Record) error {
	posts, failed := errgroup.WithContext(ctx)
	posts.SetLimit(webhookParallel)
	for _, record := range batch {
		posts.Go(func() error {
			// After a failure no more are started, but those under way finish: cancelling them would only repeat them.
			if failed.Err() != nil {
				return failed.Err()
			}
			return w.postOnce(ctx, record)
		})
	}
	if err := posts.Wait(); err != nil {
		return err
	}
	clear(w.taken)
	return nil
}

func (w *Webhook) postOnce(ctx context.Context, record records.Record) error {
	w.mu.Lock()
	taken := w.taken[record.ID]
	w.mu.Unlock()
	if taken {
		return nil
	}
	if err := w.post(ctx, record); err != nil {
		if failure, ok := errors.AsType[*url.Error](err); ok {
			err = failure.Err // The URL may hold a credential.
		}
		return fmt.Errorf("record %s: %w", record.ID, err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.taken[record.ID] = true
	return nil
}

func (w *Webhook) post(ctx context.Context, record records.Record) error {
	body, err := json.Marshal(record)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	timestamp, mac := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, w.secret)
	fmt.Fprintf(mac, "%s.%s.%s", record.ID, timestamp, body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", string(record.ID))
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	response, err := w.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // So that the connection can be used again.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %s", response.Status)
	}
	return nil
}

// Close implements archive.Sink.
func (w *Webhook) Close() { w.client.CloseIdleConnections() }
