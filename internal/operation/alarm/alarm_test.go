package alarm

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"stayline/internal/call"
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
	if !Post(t.Context(), slog.New(slog.DiscardHandler), receiver.URL, want) || tries.Load() < 2 {
		t.Errorf("not delivered after %d tries", tries.Load())
	}
}
