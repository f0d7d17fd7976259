// Package alarm tells a tenant's webhook of an emergency call.
package alarm

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/webhook"
	"stayline/internal/call"
)

const (
	patience  = 5 * time.Second
	firstWait = 250 * time.Millisecond
	lastWait  = 15 * time.Second
)

var client = http.Client{
	// Each try has a connection of its own. A kept one may have died without a word, and HTTP/2 would go on using it.
	Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, DisableKeepAlives: true},
	Timeout:   patience,
	// Following one would turn the POST into a GET, whose success would pass for a delivery.
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Receiver is a tenant's webhook. Without a secret, what it is sent is not signed.
type Receiver struct{ URL, Secret string }

// Post sends an alert as JSON until the receiver takes it, or there is none, and reports whether that came about.
// It asks for the receiver at each try, since an operator may have corrected it.
func Post(ctx context.Context, log *slog.Logger, receiver func() Receiver, alert call.Alert) bool {
	ctx, cancel := context.WithTimeout(ctx, call.AlertTime)
	defer cancel()
	body, _ := json.Marshal(alert) // It has only strings and a time.
	for wait := firstWait; ; wait = min(2*wait, lastWait) {
		to := receiver()
		if to.URL == "" {
			return true
		}
		err := post(ctx, to, string(alert.Call), body)
		if err == nil {
			return true
		}
		if withURL, ok := errors.AsType[*url.Error](err); ok {
			err = withURL.Err // The URL may hold a token.
		}
		log.Error("a tenant's emergency webhook failed", "tenant", alert.Tenant, "call", alert.Call, "error", err)
		if !clock.Pause(ctx, wait) {
			return false
		}
	}
}

func post(ctx context.Context, to Receiver, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {id}}
	if to.Secret != "" {
		webhook.Sign(request.Header, to.Secret, id, body)
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %s", response.Status)
	}
	return nil
}
