package alarm

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/provision/directory"
)

func TestAlertIsRepeatedUntilItIsTaken(t *testing.T) {
	var tries atomic.Int32
	want := call.Alert{Call: "c", Tenant: "acme", Extension: "101", Number: "911"}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var got call.Alert
		if err := json.NewDecoder(r.Body).Decode(&got); err != nil || got != want || r.Header.Get("Idempotency-Key") != "c" {
			t.Errorf("%s %+v %v", r.Method, got, err)
		}
		if tries.Add(1) == 1 {
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
		}
	}))
	defer receiver.Close()
	if !Post(t.Context(), slog.New(slog.DiscardHandler), func() Receiver { return Receiver{URL: receiver.URL} }, want) || tries.Load() < 2 {
		t.Errorf("not delivered after %d tries", tries.Load())
	}
}

func TestAlertIsSigned(t *testing.T) {
	const secret = "a secret that is long enough"
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mac := hmac.New(sha256.New, []byte(secret))
		mac.Write([]byte("c." + r.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if r.Header.Get("Webhook-Id") != "c" || r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			t.Errorf("it does not verify: %v", r.Header)
		}
	}))
	defer receiver.Close()
	if !Post(t.Context(), slog.New(slog.DiscardHandler), func() Receiver { return Receiver{URL: receiver.URL, Secret: secret} }, call.Alert{Call: "c"}) {
		t.Error("not delivered")
	}
}

func TestAWaitingAlertGoesToACorrectedWebhook(t *testing.T) {
	var corrected, taken atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/right" {
			corrected.Store(true)
			http.NotFound(w, r)
			return
		}
		taken.Store(true)
	}))
	defer server.Close()
	receiver := func() Receiver {
		if corrected.Load() {
			return Receiver{URL: server.URL + "/right"}
		}
		return Receiver{URL: server.URL + "/wrong"}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if !Post(ctx, slog.New(slog.DiscardHandler), receiver, call.Alert{Call: "c"}) || !taken.Load() {
		t.Error("the corrected webhook did not get the alert")
	}
}

func TestANamesakeGetsNoAlertOfAFormerTenants(t *testing.T) {
	const hook = "https://hook.example"
	deleted := time.Now().Add(-time.Minute)
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test", EmergencyWebhook: hook}}, FormerTenants: map[string]time.Time{"acme": deleted},
	})
	if err != nil {
		t.Fatal(err)
	}
	for after, want := range map[time.Duration]string{-time.Second: "", time.Second: hook} {
		if got := ReceiverOf(dir, call.Alert{Tenant: "acme", At: deleted.Add(after)}).URL; got != want {
			t.Errorf("an alert from %v after the deletion goes to %q", after, got)
		}
	}
}
