package sink_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"stayline/internal/records"
	"stayline/internal/records/sink"
	"stayline/internal/store/memory"
)

func TestAWebhookGetsTheSameTimesFromAMemberInAnyZone(t *testing.T) {
	bodies := make(chan string, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		bodies <- string(must(io.ReadAll(request.Body)))
	}))
	t.Cleanup(receiver.Close)
	webhook := must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", memory.New()))
	at := time.Date(2027, time.January, 1, 3, 0, 0, 0, time.FixedZone("", 5*3600))
	record := records.Record{ID: "a", StartedAt: at, AnsweredAt: &at, EndedAt: at, Owners: []records.Owner{{Since: at}}, Transfers: []records.Transfer{{At: at}}}
	if err := webhook.Deliver(t.Context(), []records.Record{record}); err != nil {
		t.Fatal(err)
	}
	if body := <-bodies; strings.Count(body, "2026-12-31T22:00:00Z") != 5 {
		t.Error(body)
	}
}
