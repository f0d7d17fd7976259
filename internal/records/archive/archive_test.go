package archive_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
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
	written int
}

// newSite starts three members. adjust, if not nil, changes each archive's configuration.
func newSite(t *testing.T, adjust func(*archive.Config)) *site {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Archive = func(i int, client *etcd.Client, log *slog.Logger) (member.Archive, func()) {
		config := archive.Config{Store: client, DataDir: s.DataDir(i), Log: log}
		if adjust != nil {
			adjust(&config)
		}
		a, err := archive.Start(context.Background(), config)
		if err != nil {
			t.Fatal(err)
		}
		return a, a.Close
	}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	return s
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
		var txn store.Txn
		for _, r := range part {
			txn.Then = append(txn.Then, r.Put())
		}
		storetest.Do(s.t, s.client, txn)
	}
	if err := archive.Restore(s.t.Context(), s.client, batch[(count+1)/2:]); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) pending() (count int) {
	for _, entry := range storetest.Do(s.t, s.client, store.Txn{Reads: []store.Query{{Key: records.PendingPrefix, Prefix: true}}}).Pages[0].Entries {
		bodies, err := archive.Unpack(entry)
		if err != nil {
			s.t.Fatal(err)
		}
		count += len(bodies)
	}
	return count
}

func (s *site) awaitTrim() {
	s.t.Helper()
	storetest.Eventually(s.t, "the store holds no record", func() bool { return s.pending() == 0 })
}

func (s *site) list(query records.Query) (ids []ident.CallID) {
	s.t.Helper()
	for {
		page, err := archive.NewReader(s.client).List(s.t.Context(), query)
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
	if _, err := archive.NewReader(s.client).List(t.Context(), records.Query{Cursor: "x"}); !errors.Is(err, records.ErrBadCursor) {
		t.Errorf("a bad cursor gave %v", err)
	}
}

func TestRepeatedIDIsKeptOnlyForAnotherCall(t *testing.T) {
	s := newSite(t, nil)
	later := record(0)
	later.StartedAt = epoch.Add(time.Hour)
	for _, r := range []records.Record{record(0), record(0), later, later} {
		storetest.Do(t, s.client, store.Txn{Then: []store.Op{r.Put()}})
		s.awaitTrim()
	}
	if got := s.list(records.Query{}); len(got) != 2 || got[0] == got[1] {
		t.Fatal(got)
	}
}

func TestCompleteUntilTheOldestLiveCall(t *testing.T) {
	s := newSite(t, nil)
	for n, summary := range []cluster.CallSummary{{StartedAt: epoch, Ended: true}, {StartedAt: epoch.Add(time.Hour)}, {StartedAt: epoch.Add(2 * time.Hour)}} {
		call := cluster.Owned{ID: record(n).ID, Owner: 1, Summary: summary}
		storetest.Do(t, s.client, store.Txn{Then: []store.Op{{Key: call.Key(), Value: codec.Encode(call)}}})
	}
	if until, err := archive.NewReader(s.client).CompleteUntil(t.Context()); err != nil || !until.Equal(epoch.Add(time.Hour)) {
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

// forceAndExpectAll has node 1 go on alone and take new records, and then brings node 2 back with the old ones.
func (s *site) forceAndExpectAll() {
	s.t.Helper()
	if err := member.Force(s.DataDir(1)); err != nil {
		s.t.Fatal(err)
	}
	s.Up(1)
	s.client.Close()
	s.client = s.Client(s.t)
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
	s.Launch(1)
	s.Nodes[1].Client.Close() // Whatever the node writes as a client comes too late.
	for range 20 {
		s.write(1) // These take the revisions of the records that it lacks.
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
	s.client = s.Client(t)
	s.write(10)
	s.awaitAllAt(3)
	s.expectAll()
}
