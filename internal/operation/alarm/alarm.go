// Package alarm tells a tenant's webhook of an emergency call.
package alarm

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/webhook"
	"stayline/internal/call"
	"stayline/internal/provision/directory"
)

const (
	firstWait = 250 * time.Millisecond
	lastWait  = 15 * time.Second
)

// Receiver is a tenant's webhook.
type Receiver = webhook.Receiver

// ReceiverOf returns none once the alert's tenant has been deleted.
func ReceiverOf(dir directory.Directory, alert call.Alert) Receiver {
	if directory.DeletedBetween(dir, alert.Tenant, alert.At, time.Now()) {
		return Receiver{}
	}
	tenant, _ := dir.Tenant(alert.Tenant)
	return Receiver{URL: tenant.EmergencyWebhook, Secret: tenant.EmergencyWebhookSecret}
}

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
		err := to.Post(ctx, string(alert.Call), body)
		if err == nil {
			return true
		}
		log.Error("a tenant's emergency webhook failed", "tenant", alert.Tenant, "call", alert.Call, "error", err)
		if !clock.Pause(ctx, wait) {
			return false
		}
	}
}
