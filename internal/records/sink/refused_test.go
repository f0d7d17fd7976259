package sink_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
	"stayline/internal/records/sink"
	"stayline/internal/store"
	"stayline/internal/store/memory"
	"stayline/internal/store/storetest"
)

func TestARecordThatIsRefusedForGoodIsSetAside(t *testing.T) {
	bad, good := records.Record{ID: "bad"}, records.Record{ID: "good"}
	for _, tc := range []struct {
		status int
		batch  []records.Record
		aside  bool
	}{
		{http.StatusUnprocessableEntity, []records.Record{bad}, true},
		{http.StatusInternalServerError, []records.Record{bad, good}, true},
		{http.StatusInternalServerError, []records.Record{bad}, false},
		{http.StatusUnauthorized, []records.Record{bad}, false},
		{http.StatusServiceUnavailable, []records.Record{bad, good}, false},
	} {
		var mended atomic.Bool
		receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Webhook-Id") == "bad" && !mended.Load() {
				w.WriteHeader(tc.status)
			}
		}))
		t.Cleanup(receiver.Close)
		client := memory.New()
		webhook := must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", client))
		listed := func() bool {
			return len(must(client.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: records.RefusedKey("bad")}}})).Pages[0].Entries) == 1
		}
		for attempt := 1; attempt <= 3; attempt++ {
			if err, want := webhook.Deliver(t.Context(), tc.batch), tc.aside && attempt == 3; (err == nil) != want || listed() != want {
				t.Fatalf("status %d, attempt %d: %v, listed %t", tc.status, attempt, err, listed())
			}
		}
		mended.Store(true)
		if found, err := sink.Resend(t.Context(), client, "bad"); found != tc.aside || err != nil {
			t.Fatal(found, err)
		}
		storetest.Eventually(t, "the record is taken", func() bool { return !listed() })
	}
}

func TestAnOutageSetsNothingAsideWhateverWasTakenBeforeIt(t *testing.T) {
	first, second, later := records.Record{ID: "first"}, records.Record{ID: "second"}, records.Record{ID: "later"}
	for name, inOutage := range map[string][]records.Record{"the same batch": {first, second}, "after another member finished it": {later}} {
		var requests atomic.Int32
		receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) > 1 {
				w.WriteHeader(http.StatusInternalServerError)
			}
		}))
		t.Cleanup(receiver.Close)
		webhook := must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", memory.New()))
		for batch, attempt := []records.Record{first, second}, 1; attempt <= 6; batch, attempt = inOutage, attempt+1 {
			if webhook.Deliver(t.Context(), batch) == nil {
				t.Errorf("%s: attempt %d passed for a delivery", name, attempt)
			}
		}
	}
}

func TestPostgresSendsNothingInClearTextUnlessAsked(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var sawUser atomic.Bool
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			buffer := make([]byte, 512)
			n, _ := conn.Read(buffer)
			sawUser.Store(sawUser.Load() || strings.Contains(string(buffer[:n]), "billing"))
			_, _ = conn.Write([]byte("N")) // It declines TLS.
			conn.Close()
		}
	}()
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	url := "postgres://billing:hush@" + listener.Addr().String() + "/calls"
	for _, tc := range []struct {
		url   string
		clear bool
	}{{url, false}, {url + "?connect_timeout=30", false}, {"user=billing host=" + host + " port=" + port, false}, {url + "?sslmode=disable", true}} {
		err := must(sink.NewPostgres(tc.url)).Deliver(t.Context(), nil)
		if sawUser.Load() != tc.clear || !tc.clear && !strings.Contains(err.Error(), "sslmode") {
			t.Errorf("%s: clear text %t, %v", tc.url, sawUser.Load(), err)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAReceiverWhoseDiskIsFullHasNothingSetAside(t *testing.T) {
	var (
		mu     sync.Mutex
		stored = map[string]bool{}
		batch  []records.Record
	)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if id := request.Header.Get("Webhook-Id"); stored[id] || len(stored) < 40 {
			stored[id] = true
		} else {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(receiver.Close)
	for i := range 200 {
		batch = append(batch, records.Record{ID: ident.CallID(strconv.Itoa(i))})
	}
	client := memory.New()
	for range 2 { // The second sender does not know what the first has sent.
		webhook := must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", client))
		for range 4 {
			if webhook.Deliver(t.Context(), batch) == nil {
				t.Fatal("it passed for a delivery")
			}
		}
	}
	if aside := must(client.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: records.RefusedPrefix, Prefix: true, CountOnly: true}}})).Pages[0].Count; aside > 0 {
		t.Errorf("%d records are set aside", aside)
	}
}

func TestARecordIsResentByOneMemberWithItsLists(t *testing.T) {
	bodies, client := make(chan string, 3), memory.New()
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		bodies <- string(must(io.ReadAll(request.Body)))
		time.Sleep(200 * time.Millisecond)
	}))
	t.Cleanup(receiver.Close)
	for range 3 {
		must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", client))
	}
	key := records.RefusedKey("bad")
	must(client.Do(t.Context(), store.Txn{Then: []store.Op{{Key: key, Value: codec.Encode(records.Refused{Record: records.Record{ID: "bad"}})}}}))
	must(sink.Resend(t.Context(), client, "bad"))
	storetest.Eventually(t, "the record is taken", func() bool {
		return len(must(client.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: key}}})).Pages[0].Entries) == 0
	})
	if body := <-bodies; len(bodies) > 0 || !strings.Contains(body, `"legs":[],"owners":[]`) {
		t.Errorf("it came %d times, as %s", 1+len(bodies), body)
	}
}

func TestADatabaseThatHangsIsSoonTriedAgain(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	postgres, began := must(sink.NewPostgres("postgres://billing@"+listener.Addr().String()+"/calls?sslmode=disable")), time.Now()
	if err := postgres.Deliver(t.Context(), []records.Record{{ID: "a"}}); err == nil || time.Since(began) > 20*time.Second {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
}

func TestABadRecordIsSetAsideBehindARateLimit(t *testing.T) {
	limit := rate.NewLimiter(10, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !limit.Allow() {
			w.WriteHeader(http.StatusTooManyRequests)
		} else if request.Header.Get("Webhook-Id") == "bad" {
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	t.Cleanup(receiver.Close)
	webhook := must(sink.NewWebhook(t.Context(), receiver.URL, "a secret that is long enough", memory.New()))
	storetest.Eventually(t, "the batch is done", func() bool { return webhook.Deliver(t.Context(), []records.Record{{ID: "bad"}, {ID: "good"}}) == nil })
}
