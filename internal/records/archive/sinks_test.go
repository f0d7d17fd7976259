package archive_test

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/records/sink"
	"stayline/internal/store/memory"
	"stayline/internal/store/replica"
	"stayline/internal/store/storetest"
)

const webhookSecret = "a secret that is long enough"

// receiver is an operator's webhook, as docs/reference/records.md describes it.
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
	failures  *atomic.Int32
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
	shared := cutOff{first: new(atomic.Pointer[cutOff]), delivered: new(atomic.Int32)}
	s := newSite(t, func(config *archive.Config) { config.Sinks = []archive.Sink{new(shared)} })
	s.write(1)
	storetest.Eventually(t, "another member has delivered", func() bool { return shared.delivered.Load() > 0 })
}

func TestRetentionWaitsForEverySink(t *testing.T) {
	r := newReceiver(t)
	r.refuse(func(int) int { return http.StatusServiceUnavailable })
	s := newSite(t, func(config *archive.Config) {
		config.Retention = keepFor(time.Since(epoch) - time.Hour)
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
		config.Retention, config.KnowsDate = keepFor(time.Since(epoch)-time.Hour), agreed.Load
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

// unreachable is cutOff, but its way to the receiver is found to be broken before the others' patience is over.
type unreachable struct{ cutOff }

func (u *unreachable) Deliver(ctx context.Context, batch []records.Record) error {
	if u.first.CompareAndSwap(nil, &u.cutOff); u.first.Load() == &u.cutOff {
		clock.Pause(ctx, 4*time.Second)
		u.failures.Add(1)
		return &net.OpError{Op: "dial", Err: syscall.ETIMEDOUT}
	}
	return u.cutOff.Deliver(ctx, batch)
}

func TestASenderThatCannotConnectLeavesTheSinkToAnother(t *testing.T) {
	shared := cutOff{new(atomic.Pointer[cutOff]), new(atomic.Int32), new(atomic.Int32)}
	s := newSite(t, func(config *archive.Config) { config.Sinks = []archive.Sink{&unreachable{shared}} })
	s.write(1)
	storetest.Eventually(t, "it is delivered, or tried in vain thrice", func() bool { return shared.delivered.Load() > 0 || shared.failures.Load() >= 3 })
	if shared.delivered.Load() == 0 {
		t.Error("the sender kept the sink")
	}
}

// down is a sink that fails until it is mended.
type down struct {
	name   string
	tries  *atomic.Int32
	mended *atomic.Bool
}

func (d down) Name() string { return d.name }
func (down) Close()         {}

func (d down) Deliver(context.Context, []records.Record) error {
	if d.tries.Add(1); d.mended.Load() {
		return nil
	}
	return io.ErrUnexpectedEOF
}

func TestASinkCountsAsFailingWhileAnotherMemberTriesIt(t *testing.T) {
	receiver, members := down{rand.Text(), new(atomic.Int32), new(atomic.Bool)}, 0
	s := newSite(t, func(config *archive.Config) {
		if members++; members == 1 { // The members of a test share their gauges.
			config.Sinks = []archive.Sink{receiver}
		}
	})
	s.write(1)
	storetest.Eventually(t, "the sink fails", func() bool { return archive.Failing(receiver) })
	storetest.Do(t, s.client, storetest.Put("archive/export/"+receiver.name, string(archive.ProgressBy("another"))))
	for tries := receiver.tries.Load(); receiver.tries.Load() < tries+2; time.Sleep(10 * time.Millisecond) {
		if !archive.Failing(receiver) {
			t.Fatal("the sink passes for sound, though it has taken nothing")
		}
	}
	receiver.mended.Store(true)
	storetest.Eventually(t, "the sink is sound", func() bool { return !archive.Failing(receiver) })
}

func TestRetentionKeepsWhatIsSetAside(t *testing.T) {
	r := newReceiver(t)
	s := newSite(t, func(config *archive.Config) {
		config.Retention = keepFor(time.Hour)
		r.attach(t, config)
	})
	storetest.Do(t, s.client, storetest.Put(records.RefusedKey(record(1).ID), "refused"))
	s.write(3)
	s.awaitTrim()
	s.write(1) // Retention stays below the serial that a sink has reached.
	storetest.Eventually(t, "retention has run", func() bool { return !slices.Contains(s.list(records.Query{}), record(0).ID) })
	if got := s.list(records.Query{}); !slices.Contains(got, record(1).ID) {
		t.Errorf("only %v are left", got)
	}
}

func TestADiskThatReturnsAfterAForceKeepsItsUnsentRecords(t *testing.T) {
	r := newReceiver(t)
	r.refuse(func(int) int { return http.StatusServiceUnavailable })
	var away atomic.Bool
	s := newSite(t, func(config *archive.Config) {
		config.Retention, config.Local = keepFor(time.Hour), late{config.Local, &away}
		r.attach(t, config)
	})
	s.Stop(1)
	s.write(20)
	s.awaitTrim()
	s.Stop(2, 3)
	s.forceFirst()
	r.refuse(func(int) int { return 0 })
	s.write(1)
	r.await(t, 1)
	away.Store(true)
	time.AfterFunc(5*time.Second, func() { away.Store(false) }) // Retention has had its turn.
	s.Up(2)
	r.await(t, 21)
}

// late is a member's copy of the ledger that cannot be read while the member is away.
type late struct {
	replica.Local
	away *atomic.Bool
}

func (l late) Inspect(read func(replica.Index)) <-chan struct{} {
	for l.away.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return l.Local.Inspect(read)
}

func TestASenderThatDiesInAnInsertHoldsUpNoOther(t *testing.T) {
	server, batch := newPostgres(t), []records.Record{record(0)}
	deliver := func(ctx context.Context, url string, batch []records.Record) error {
		postgres, err := sink.NewPostgres(url)
		nettest.Must(t, err)
		defer postgres.Close()
		return postgres.Deliver(ctx, batch)
	}
	storetest.Eventually(t, "the table is made", func() bool { return deliver(t.Context(), server.url(), []records.Record{record(1)}) == nil })
	url, inserted := server.diesAfter(string(batch[0].ID))
	go func() { _ = deliver(t.Context(), url, batch) }()
	<-inserted
	nettest.Must(t, deliver(t.Context(), server.url(), batch))
}

func TestAPlaceInALostLedgerHoldsBackNoRecordOfTheNext(t *testing.T) {
	r := newReceiver(t)
	s := newSite(t, func(config *archive.Config) { r.attach(t, config) })
	afterAForce := ident.Serial(time.Now().UnixMicro() + 1<<32)
	storetest.Do(t, s.client, storetest.Put("archive/export/webhook", string(archive.ProgressIn("lost", afterAForce))))
	s.write(5)
	r.await(t, 5)
}

func TestAWebhookWithARateLimitIsSentAllItTakesOnce(t *testing.T) {
	const count = 600
	r, limit := newReceiver(t), rate.NewLimiter(100, 5)
	s := newSite(t, func(config *archive.Config) { r.attach(t, config) })
	r.refuse(func(int) int { return map[bool]int{false: http.StatusTooManyRequests}[limit.Allow()] })
	s.write(count)
	r.await(t, count)
	if _, all := r.counts(); all > count+100 {
		t.Errorf("%d records were taken %d times", count, all)
	}
}

func TestAnOutageInABatchRepeatsFewOfItsRecords(t *testing.T) {
	const count = 900
	r := newReceiver(t)
	s := newSite(t, func(config *archive.Config) { r.attach(t, config) })
	r.refuse(func(int) int { return http.StatusBadGateway })
	s.write(count)
	time.Sleep(2 * time.Second) // So that they share a batch.
	r.refuse(func(int) int { return map[bool]int{true: http.StatusBadGateway}[len(r.taken) >= count-100] })
	r.await(t, count-100)
	var refused atomic.Int32
	r.refuse(func(int) int { refused.Add(1); return http.StatusBadGateway })
	storetest.Eventually(t, "the sender has tried again", func() bool { return refused.Load() > 64 })
	s.Stop(1, 2, 3)
	r.refuse(func(int) int { return 0 })
	s.Up(1, 2, 3)
	r.await(t, count)
	if _, all := r.counts(); all > count+400 {
		t.Errorf("%d records were taken %d times", count, all)
	}
}

func TestADatabaseThatIsTooSlowForAWholeBatchGetsItInParts(t *testing.T) {
	server := newPostgres(t)
	postgres, err := sink.NewPostgres(server.url() + "&statement_timeout=1000")
	nettest.Must(t, err)
	defer postgres.Close()
	storetest.Eventually(t, "the table is made", func() bool { return postgres.Deliver(t.Context(), []records.Record{record(0)}) == nil })
	conn, err := pgx.Connect(t.Context(), server.url())
	nettest.Must(t, err)
	defer func() { _ = conn.Close(context.Background()) }()
	_, err = conn.Exec(t.Context(), `CREATE FUNCTION rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.01); RETURN NEW; END';
		CREATE TRIGGER rate BEFORE INSERT ON stayline_records FOR EACH ROW EXECUTE FUNCTION rate()`)
	nettest.Must(t, err)
	var batch []records.Record
	for i := range 300 {
		batch = append(batch, record(i))
	}
	storetest.Eventually(t, "every record is delivered", func() bool {
		err := postgres.Deliver(t.Context(), batch)
		if part, is := errors.AsType[*archive.Interrupted](err); is {
			batch = batch[part.Delivered:]
		}
		return err == nil
	})
	var rows int
	if nettest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) FROM stayline_records`).Scan(&rows)); rows != 300 {
		t.Errorf("the table has %d rows", rows)
	}
}

func TestRowsThatTheSynchronousStandbyLacksAreNotDelivered(t *testing.T) {
	server := newPostgres(t)
	postgres, err := sink.NewPostgres(server.url())
	nettest.Must(t, err)
	defer postgres.Close()
	storetest.Eventually(t, "the table is made", func() bool { return postgres.Deliver(t.Context(), []records.Record{record(0)}) == nil })
	conn, err := pgx.Connect(t.Context(), server.url())
	nettest.Must(t, err)
	defer func() { _ = conn.Close(context.Background()) }()
	needStandby := func(names string) {
		_, err := conn.Exec(t.Context(), `ALTER SYSTEM SET synchronous_standby_names = '`+names+`'`)
		nettest.Must(t, err)
		_, err = conn.Exec(t.Context(), `SELECT pg_reload_conf()`)
		nettest.Must(t, err)
	}
	// deliver gives up once the server says that the commit waits, and reports whether the record counts as delivered.
	deliver := func(i int) (delivered bool) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error, 1)
		go func() { done <- postgres.Deliver(ctx, []records.Record{record(i)}) }()
		storetest.Eventually(t, "the commit ends or waits", func() bool {
			var waiting int
			return len(done) > 0 || conn.QueryRow(t.Context(), `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`).Scan(&waiting) == nil && waiting > 0
		})
		cancel()
		return <-done == nil
	}
	needStandby("absent")
	last := 0
	storetest.Eventually(t, "a commit waits for the standby", func() bool { last++; return !deliver(last) })
	storetest.Eventually(t, "its row is on the primary alone", func() bool {
		var rows int
		_, _ = conn.Exec(t.Context(), `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
		return conn.QueryRow(t.Context(), `SELECT count(*) FROM stayline_records WHERE id = $1`, string(record(last).ID)).Scan(&rows) == nil && rows == 1
	})
	if deliver(last) {
		t.Error("the repeat was taken for a delivery")
	}
	needStandby("")
	storetest.Eventually(t, "the row is delivered once no standby is needed", func() bool { return deliver(last) })
}

// choosy takes nothing, and notes the sizes of the full batches.
type choosy struct {
	first, longest atomic.Int64
}

func (*choosy) Name() string { return "choosy" }
func (*choosy) Close()       {}

func (c *choosy) Deliver(_ context.Context, batch []records.Record) error {
	if size := int64(len(batch)); size >= 900 {
		c.first.CompareAndSwap(0, size)
		c.longest.Store(max(size, c.longest.Load()))
	}
	return errors.New("the first record and the last are refused")
}

func TestBadRecordsAtBothEndsOfABatchHoldUpNoOthers(t *testing.T) {
	receiver := new(choosy)
	s := newSite(t, func(config *archive.Config) { config.Sinks = []archive.Sink{receiver} })
	s.write(2000)
	storetest.Eventually(t, "the sink is given a further record", func() bool { return receiver.longest.Load() > receiver.first.Load() })
}
