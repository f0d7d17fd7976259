package voicemail_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
)

func TestASlowWebhookHoldsUpNoOtherTenants(t *testing.T) {
	s, done := newSite(t, nil), make(chan struct{})
	var slow, before atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/beta" {
			before.CompareAndSwap(0, 1+slow.Load())
			return
		}
		slow.Add(1)
		select {
		case <-time.After(4 * time.Second):
		case <-done:
		}
	}))
	defer receiver.Close()
	defer close(done)
	own, others := must(s.catalog().Get(t.Context(), s.recordCall("acme", 0))), must(s.catalog().Get(t.Context(), s.recordCall("beta", 0)))
	s.await("no webhook waits", func() bool { return len(s.notes(string(recording.Hooks))) == 0 })
	s.dir.Store(must(directory.Build(directory.File{Tenants: []directory.Tenant{
		{Name: "acme", Domain: "acme.test", RecordingWebhook: receiver.URL}, {Name: "beta", Domain: "beta.test", RecordingWebhook: receiver.URL + "/beta"},
	}})).(*directory.Snapshot))
	const backlog = 200
	txn := notes.Txn{Put: []notes.Note{recording.Hooks.Note(outbox.Item{About: others.Key(), Due: s.now()})}}
	for range backlog {
		own.ID.Take++
		txn.Put = append(txn.Put, notes.Note{Key: own.Key(), Value: codec.Encode(own)}, recording.Hooks.Note(outbox.Item{About: own.Key(), Due: s.now().Add(-time.Minute)}))
	}
	must(s.Commit(t.Context(), txn))
	s.await("the other tenant is told", func() bool { return before.Load() > 0 })
	if before.Load() > backlog*3/4 {
		t.Errorf("it waited for %d slow requests", before.Load()-1)
	}
}
