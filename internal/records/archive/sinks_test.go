package archive_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"stayline/internal/base/clock"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/records/sink"
	"stayline/internal/store/memory"
	"stayline/internal/store/storetest"
)

const webhookSecret = "a secret that is long enough"

// receiver is an operator's webhook, as docs/records.md describes it.
type receiver struct {
	*httptest.Server
	mu       sync.Mutex
	refusal  func(requests int) int // The status to answer with in place of taking the record, or 0.
	requests int
	taken    map[string]int
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{taken: map[string]int{}, refusal: func(int) int { return 0 }}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || request.Method != http.MethodPost {
			return // Its sender was stopped, or followed a redirect.
		}
		id, mac := request.Header.Get("Webhook-Id"), hmac.New(sha256.New, []byte(webhookSecret))
		mac.Write([]byte(id + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		var got records.Record
		if json.Unmarshal(body, &got) != nil || string(got.ID) != id ||
			request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			t.Errorf("a request does not verify: %v %s", request.Header, body)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.requests++
		if status := r.refusal(r.requests); status != 0 {
			http.Redirect(w, request, "/elsewhere", status)
			return
		}
		r.taken[id]++
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) refuse(refusal func(requests int) int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refusal = refusal
}

func (r *receiver) counts() (distinct, all int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, times := range r.taken {
		all += times
	}
	return len(r.taken), all
}

func (r *receiver) await(t *testing.T, want int) {
	t.Helper()
	storetest.Eventually(t, "the receiver has every record", func() bool { distinct, _ := r.counts(); return distinct == want })
}

func (r *receiver) attach(t *testing.T, config *archive.Config) {
	webhook, err := sink.NewWebhook(t.Context(), r.URL, webhookSecret, memory.New())
	if err != nil {
		t.Fatal(err)
	}
	config.Sinks = append(config.Sinks, webhook)
}

func TestWebhookThroughRefusalsAndCrashes(t *testing.T) {
	r := newReceiver(t)
	s := newSite(t, func(config *archive.Config) { r.attach(t, config) })
	r.refuse(func(requests int) int {
		return map[int]int{50: http.StatusFound, 150: http.StatusServiceUnavailable}[requests]
	})
	s.write(300)
	r.await(t, 300)
	if _, all := r.counts(); all != 300 {
		t.Fatalf("with no crash, 300 records were taken %d times", all)
	}
	for i := 1; i <= 3; i++ {
		s.write(1500)
		time.Sleep(300 * time.Millisecond) // Likely in the middle of a delivery.
		s.Stop(i)
		s.write(10)
		r.await(t, s.written)
		s.Up(i)
	}
}

// cutOff is a sink that hangs, and then fails, at the first member that tries it.
type cutOff struct {
	first     *atomic.Pointer[cutOff]
	delivered *atomic.Int32
}

func (*cutOff) Name() string { return "cut off" }
func (*cutOff) Close()       {}

func (c *cutOff) Deliver(ctx context.Context, batch []records.Record) error {
	if c.first.CompareAndSwap(nil, c); c.first.Load() == c {
		clock.Pause(ctx, 8*time.Second)
		return os.ErrDeadlineExceeded
	}
	c.delivered.Add(int32(len(batch)))
	return nil
}

func TestASenderWhoseDeliveryHangsLeavesTheSinkToAnother(t *testing.T) {
	shared := cutOff{new(atomic.Pointer[cutOff]), new(atomic.Int32)}
	s := newSite(t, func(config *archive.Config) { config.Sinks = []archive.Sink{new(shared)} })
	s.write(1)
	storetest.Eventually(t, "another member has delivered", func() bool { return shared.delivered.Load() > 0 })
}

func TestRetentionWaitsForEverySink(t *testing.T) {
	r := newReceiver(t)
	r.refuse(func(int) int { return http.StatusServiceUnavailable })
	s := newSite(t, func(config *archive.Config) {
		config.Retention = time.Since(epoch) - time.Hour
		r.attach(t, config)
	})
	s.write(10)
	s.awaitTrim()
	recent := record(1000)
	recent.EndedAt = epoch.Add(2 * time.Hour)
	s.end(recent)
	time.Sleep(3 * time.Second) // Retention has run.
	if got := s.list(records.Query{}); len(got) != 11 {
		t.Fatalf("%d of 11 undelivered records are left", len(got))
	}
	r.refuse(func(int) int { return 0 })
	r.await(t, 11)
	storetest.Eventually(t, "only the recent record is left", func() bool { return fmt.Sprint(s.list(records.Query{})) == fmt.Sprint(ids(1000)) })
}

func TestRetentionWaitsForTheClustersTime(t *testing.T) {
	var agreed atomic.Bool
	s := newSite(t, func(config *archive.Config) {
		config.Retention, config.KnowsDate = time.Since(epoch)-time.Hour, agreed.Load
	})
	s.write(10)
	s.awaitTrim()
	time.Sleep(3 * time.Second) // Retention has run.
	if got := s.list(records.Query{}); len(got) != 10 {
		t.Fatalf("%d of 10 records are left", len(got))
	}
	agreed.Store(true)
	storetest.Eventually(t, "no record is left", func() bool { return len(s.list(records.Query{})) == 0 })
}

func TestPostgresThroughOutagesAndCrashes(t *testing.T) {
	server := newPostgres(t)
	s := newSite(t, func(config *archive.Config) {
		postgres, err := sink.NewPostgres(server.url())
		if err != nil {
			t.Fatal(err)
		}
		config.Sinks = []archive.Sink{postgres}
	})
	query := func(sql string, into ...any) error {
		conn, err := pgx.Connect(t.Context(), server.url())
		if err != nil {
			return err
		}
		defer func() { _ = conn.Close(context.Background()) }()
		return conn.QueryRow(t.Context(), sql).Scan(into...)
	}
	awaitRows := func(want int) {
		storetest.Eventually(t, "the table has every record", func() bool {
			var rows int
			return query(`SELECT count(*) FROM stayline_records`, &rows) == nil && rows == want
		})
	}
	awkward := record(1 << 20)
	awkward.From, awkward.FromName = `'); DROP TABLE stayline_records; -- \u0000`, "nul\x00 and not UTF-8 \xff"
	awkward.AnsweredAt, awkward.BillableMS = &epoch, 1234
	s.end(awkward)
	s.write(3000)
	awaitRows(3001)

	server.crash() // It runs with synchronous_commit off, and forgets whatever the sink did not insist on.
	s.write(3000)
	s.Stop(1, 2, 3)
	server.start()
	s.Up(1, 2, 3)
	s.write(3000)
	awaitRows(9001)

	var (
		from, name string
		answered   time.Time
		billable   int
	)
	err := query(`SELECT from_number, record->>'from_name', answered_at, billable_ms FROM stayline_records WHERE billable_ms > 0`, &from, &name, &answered, &billable)
	if err != nil || from != awkward.From || name != "nul\ufffd and not UTF-8 \ufffd" || !answered.Equal(epoch) || billable != 1234 {
		t.Fatal(from, name, answered, billable, err)
	}
}
