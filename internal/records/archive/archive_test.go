package archive_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/opening"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/client"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

var epoch = time.Date(2026, time.March, 1, 0, 0, 0, 0, time.UTC)

// record n ends n/3 seconds after the epoch, so that pages break between records with the same end.
func record(n int) records.Record {
	return records.Record{
		ID: ident.CallID(fmt.Sprintf("%024x", n)), Tenant: fmt.Sprint("tenant", n%2),
		StartedAt: epoch, EndedAt: epoch.Add(time.Duration(n/3) * time.Second),
	}
}

type site struct {
	*storetest.Cluster
	t       *testing.T
	client  *etcd.Client
	ledger  *client.Client
	written int
	// archives has each member's latest, by its number.
	archives sync.Map
}

// newSite starts three members. adjust, if not nil, changes each archive's configuration.
func newSite(t *testing.T, adjust func(*archive.Config)) *site {
	t.Parallel()
	return startSite(t, adjust)
}

func startSite(t *testing.T, adjust func(*archive.Config)) *site {
	return foundSite(t, 3, adjust)
}

func foundSite(t *testing.T, size int, adjust func(*archive.Config)) *site {
	s, founders := &site{Cluster: storetest.New(t, size), t: t}, []int{1, 2, 3}[:size]
	var config archive.Config
	s.Ledger = func(int) *voter.State {
		config.State = ledger.New()
		local := voter.NewState(config.State)
		config.Local = local
		return local
	}
	s.Archive = func(i int, root *etcd.Client, log *slog.Logger) (member.Archive, func()) {
		config, own := config, client.Dial(context.Background(), root)
		config.Store, config.Ledger, config.DataDir, config.Log = root, own, s.DataDir(i), log
		config.Cluster = s.Secret
		if adjust != nil {
			adjust(&config)
		}
		a, err := archive.Start(context.Background(), config)
		if err != nil {
			t.Fatal(err)
		}
		s.archives.Store(i, a)
		return a, func() { a.Close(); own.Close() }
	}
	s.Launch(founders...)
	s.connect() // A founder that was late is a learner until the ledger is open.
	s.AwaitVoting(founders...)
	return s
}

// connect makes new clients, and opens the ledger if it is new.
func (s *site) connect() {
	s.client, s.ledger = s.Client(s.t), s.LedgerClient(s.t)
	opening.Run(s.t.Context(), s.client, s.ledger, storetest.Log(s.t))
}

func (s *site) reader() archive.Reader { return archive.NewReader(s.client, s.ledger) }

// save stores calls. Each has an id of its own, which its record need not share.
func (s *site) save(writes ...ledger.Write) {
	s.t.Helper()
	for i := range writes {
		writes[i].ID = ident.CallID(rand.Text())
	}
	saved, err := ledger.Do(s.t.Context(), s.ledger, &ledger.Save{Writes: writes})
	if err != nil || saved.Refusal == ledger.Full { // It is Taken if a copy applied first.
		s.t.Fatal(saved.Refusal, err)
	}
}

// end stores records as calls do.
func (s *site) end(all ...records.Record) {
	s.t.Helper()
	var writes []ledger.Write
	for _, r := range all {
		writes = append(writes, ledger.Write{Record: codec.Encode(r), End: true})
	}
	s.save(writes...)
}

func (s *site) operator() member.Operator { return member.Operator{Client: s.client} }

// write stores half of the records as calls do, and the rest as a restore does.
func (s *site) write(count int) {
	s.t.Helper()
	var batch []records.Record
	for range count {
		batch = append(batch, record(s.written))
		s.written++
	}
	for part := range slices.Chunk(batch[:(count+1)/2], 500) {
		s.end(part...)
	}
	if err := archive.Restore(s.t.Context(), s.ledger, batch[(count+1)/2:]); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) pending() int {
	status, err := ledger.Get(s.t.Context(), s.ledger, &ledger.GetStatus{})
	nettest.Must(s.t, err)
	return status.Pending
}

func (s *site) awaitTrim() {
	s.t.Helper()
	storetest.Eventually(s.t, "the ledger holds no record", func() bool { return s.pending() == 0 })
}

func (s *site) list(query records.Query) (ids []ident.CallID) {
	s.t.Helper()
	for {
		page, err := s.reader().List(s.t.Context(), query)
		if err != nil {
			s.t.Fatal(err)
		}
		for _, r := range page.Records {
			ids = append(ids, r.ID)
		}
		if query.Cursor = page.Next; page.Next == "" {
			return ids
		}
	}
}

func ids(numbers ...int) (all []ident.CallID) {
	for _, n := range numbers {
		all = append(all, record(n).ID)
	}
	return all
}

func (s *site) allIDs() (all []ident.CallID) {
	for n := range s.written {
		all = append(all, record(n).ID)
	}
	return all
}

func (s *site) expectAll() {
	s.t.Helper()
	if got := s.list(records.Query{Limit: 3000}); !slices.Equal(got, s.allIDs()) {
		s.t.Fatalf("read %d records, but wrote %d", len(got), s.written)
	}
}

// awaitAllAt waits until one member's own archive has every record.
func (s *site) awaitAllAt(i int) {
	s.t.Helper()
	storetest.Eventually(s.t, fmt.Sprint("node ", i, " has every record"), func() bool {
		// It fails while the member catches up.
		page, _ := archive.AskList.Call(s.t.Context(), s.client.Probe(), s.Member(i).Endpoint, records.Query{Limit: records.MaxLimit})
		return len(page.Records) == s.written
	})
}

func TestQueries(t *testing.T) {
	s := newSite(t, nil)
	s.write(12)
	s.expectAll()
	second := func(n time.Duration) time.Time { return epoch.Add(n * time.Second) }
	for query, want := range map[records.Query][]ident.CallID{
		{Tenant: "tenant1", Limit: 2}:                                     ids(1, 3, 5, 7, 9, 11),
		{Since: second(1), Until: second(3), Limit: 2}:                    ids(3, 4, 5, 6, 7, 8),
		{Since: second(1), Until: second(3), Limit: 2, NewestFirst: true}: ids(8, 7, 6, 5, 4, 3),
		{Tenant: "tenant0", Until: second(2), NewestFirst: true}:          ids(4, 2, 0),
		{ID: record(7).ID}:                    ids(7),
		{ID: record(7).ID, Tenant: "tenant0"}: nil,
		{Tenant: "' OR 1=1 --"}:               nil,
	} {
		if got := s.list(query); !slices.Equal(got, want) {
			t.Errorf("%+v gave %v", query, got)
		}
	}
	if _, err := s.reader().List(t.Context(), records.Query{Cursor: "x"}); !errors.Is(err, records.ErrBadCursor) {
		t.Errorf("a bad cursor gave %v", err)
	}
}

func TestCallThatReachedAnotherTenantIsListedOnceAndForBoth(t *testing.T) {
	s := newSite(t, nil)
	s.write(6)
	shared := record(6)
	shared.EndedAt, shared.From, shared.Legs = epoch, "100", []records.Leg{{Party: "100"}, {Party: "700", Tenant: "tenant1"}}
	shared.Reach(records.Reached{Tenant: "tenant1", From: "+12025550100", At: epoch})
	if err := archive.Restore(t.Context(), s.ledger, []records.Record{shared}); err != nil {
		t.Fatal(err)
	}
	for query, want := range map[records.Query][]ident.CallID{
		{Limit: 2}:                                       ids(0, 1, 2, 6, 3, 4, 5),
		{Tenant: "tenant0", Limit: 1}:                    ids(0, 2, 6, 4),
		{Tenant: "tenant1", Limit: 1}:                    ids(1, 6, 3, 5),
		{Tenant: "tenant1", Limit: 2, NewestFirst: true}: ids(5, 3, 6, 1),
	} {
		if got := s.list(query); !slices.Equal(got, want) {
			t.Errorf("%+v gave %v", query, got)
		}
	}
	for tenant, want := range map[string]string{"tenant0": "100 100 1", "tenant1": "+12025550100 700 1"} {
		page, err := s.reader().List(t.Context(), records.Query{ID: shared.ID, Tenant: tenant})
		if err != nil || len(page.Records) != 1 {
			t.Fatal(page, err)
		}
		if r := page.Records[0]; fmt.Sprint(r.From, " ", r.Legs[0].Party, " ", len(r.Legs)) != want || r.Tenant != tenant {
			t.Errorf("%s sees %+v", tenant, r)
		}
	}
}

func TestRepeatedIDIsKeptOnlyForAnotherCall(t *testing.T) {
	s := newSite(t, nil)
	later := record(0)
	later.StartedAt = epoch.Add(time.Hour)
	for _, r := range []records.Record{record(0), record(0), later, later} {
		s.end(r)
		s.awaitTrim()
	}
	if got := s.list(records.Query{}); len(got) != 2 || got[0] == got[1] {
		t.Fatal(got)
	}
}

func TestCompleteUntilTheOldestLiveCall(t *testing.T) {
	s := newSite(t, nil)
	for _, summary := range []cluster.CallSummary{{StartedAt: epoch, Ended: true}, {StartedAt: epoch.Add(time.Hour)}, {StartedAt: epoch.Add(2 * time.Hour)}} {
		s.save(ledger.Write{Call: ledger.CallOf(cluster.Owned{Summary: summary})})
	}
	if until, err := s.reader().CompleteUntil(t.Context()); err != nil || !until.Equal(epoch.Add(time.Hour)) {
		t.Fatal(until, err)
	}
}

func TestRecordsStayInTheStoreUntilAMajorityHoldThem(t *testing.T) {
	s := newSite(t, nil)
	s.Stop(2, 3)
	withArchive := s.Archive
	s.Archive = nil
	s.Up(2, 3)
	s.write(10)
	s.expectAll()
	time.Sleep(3 * time.Second) // Longer than any member leaves trimming to another.
	if left := s.pending(); left != 10 {
		t.Fatalf("%d of 10 records are left in the store, with one copy on disk", left)
	}
	s.Stop(2)
	s.Archive = withArchive
	s.Up(2)
	s.awaitTrim()
}

func TestEveryDiskIsLostInTurn(t *testing.T) {
	s := newSite(t, nil)
	s.write(5000)
	for i := 1; i <= 3; i++ {
		s.Stop(i)
		lose := func() { s.Wipe(t, i) }
		if i == 2 {
			lose = s.CopyDisk(t, i)
			s.Up(i)
			s.write(100)
			s.awaitTrim()
			s.Stop(i)
		}
		s.write(100)
		s.expectAll()
		s.awaitTrim()
		lose()
		s.Up(i)
		s.expectAll()
		s.awaitAllAt(i)
	}
}

func TestEveryMemberIsReplaced(t *testing.T) {
	s := newSite(t, nil)
	s.write(5000)
	roles := func() string {
		states, err := s.operator().List(t.Context())
		nettest.Must(t, err)
		return fmt.Sprint(states)
	}
	for i := 1; i <= 3; i++ {
		s.Up(i + 3)
		nettest.Must(t, s.operator().Retire(t.Context(), s.Member(i).Name))
		s.write(100)
		storetest.Eventually(t, "the old member has gone", func() bool {
			now := roles()
			return strings.Count(now, "follower")+strings.Count(now, "leader") == 3 && strings.Count(now, "{") == 3
		})
		s.Stop(i)
		s.Wipe(t, i)
	}
	s.Stop(4)
	s.expectAll()
}

// forceFirst does to node 1 what `stayline members force` does, and starts it.
func (s *site) forceFirst() {
	s.t.Helper()
	nettest.Must(s.t, errors.Join(archive.AcceptLoss(s.DataDir(1)), member.Force(s.DataDir(1))))
	s.Up(1)
	s.client.Close()
	s.connect()
}

// forceAndExpectAll has node 1 go on alone and take new records, and then brings node 2 back with the old ones.
func (s *site) forceAndExpectAll() {
	s.t.Helper()
	s.forceFirst()
	s.write(10)
	s.awaitTrim()
	s.Up(2)
	s.awaitAllAt(1)
	s.awaitAllAt(2)
	s.expectAll()
}

// stoppedWithOneBehind returns a stopped site whose node 1 lacks the last 20 records.
func stoppedWithOneBehind(t *testing.T) *site {
	t.Helper()
	s := newSite(t, nil)
	s.write(10)
	s.awaitTrim()
	s.Stop(1)
	for range 20 {
		s.write(1)
	}
	s.awaitTrim()
	s.Stop(2, 3)
	return s
}

func TestRecordsOutliveAForcedRestartFromAMemberThatWasBehind(t *testing.T) {
	s := stoppedWithOneBehind(t)
	s.forceAndExpectAll()
}

func TestRecordsOutliveACrashOfTheForcedMember(t *testing.T) {
	s := stoppedWithOneBehind(t)
	nettest.Must(t, member.Force(s.DataDir(1)))
	withArchive := s.Archive
	s.Archive = nil // Whatever the archive would write comes too late.
	s.Launch(1)
	s.Archive = withArchive
	for range 20 {
		s.write(1) // These follow the serials before the records that it lacks.
	}
	s.Stop(1)
	s.forceAndExpectAll()
}

// The forced member's store says that records have left it, but its archive never took them.
func TestRecordsThatAForcedMemberNeverArchivedReturnWithAnotherDisk(t *testing.T) {
	s := newSite(t, nil)
	withArchive := s.Archive
	s.Stop(1)
	s.Archive = nil
	s.Up(1)
	s.write(10)
	s.awaitTrim()
	time.Sleep(time.Second) // Node 1 learns that the trim is committed.
	s.Stop(1, 2, 3)
	s.Archive = withArchive
	s.forceAndExpectAll()
}

func TestArchivesOutliveTheLossOfTheWholeStore(t *testing.T) {
	s := newSite(t, nil)
	s.write(5000)
	s.awaitTrim()
	s.client.Close()
	s.Stop(1, 2, 3)
	s.Wipe(t, 3)
	for i := 1; i <= 2; i++ {
		if err := os.RemoveAll(filepath.Join(s.DataDir(i), "store")); err != nil {
			t.Fatal(err)
		}
	}
	s.Up(1, 2, 3)
	s.connect()
	s.write(10)
	s.awaitAllAt(3)
	s.expectAll()
}
