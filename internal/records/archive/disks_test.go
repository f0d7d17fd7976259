package archive_test

import (
	"bytes"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/records"
	"stayline/internal/records/archive"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

func (s *site) file(i int) string { return filepath.Join(s.DataDir(i), "records.db") }

func (s *site) setAside(i int) []string {
	found, _ := filepath.Glob(filepath.Join(s.DataDir(i), "records-aside-*", "records.db"))
	return found
}

// states has no entry for a node that is not a member.
func (s *site) states() map[int]member.State {
	listed, err := s.operator().List(s.t.Context())
	nettest.Must(s.t, err)
	states := map[int]member.State{}
	for _, state := range listed {
		states[int(state.Endpoint.Addr().As4()[3])] = state
	}
	return states
}

func (s *site) awaitLack(i int, reason string) {
	s.t.Helper()
	storetest.Eventually(s.t, fmt.Sprintf("node %d says %q", i, reason), func() bool { return strings.Contains(s.states()[i].LacksRecords, reason) })
}

// stoppedWith returns a site whose stopped members each have every one of some records.
func stoppedWith(t *testing.T, count int) *site {
	s := newSite(t, nil)
	s.write(count)
	s.awaitTrim()
	for i := 1; i <= 3; i++ {
		s.awaitAllAt(i)
	}
	s.Stop(1, 2, 3)
	return s
}

func TestAnEmptiedMemberVotesAtOnceAndSaysWhatItLacks(t *testing.T) {
	s := stoppedWith(t, 100)
	withArchive := s.Archive
	s.Archive = nil // The others have nothing to copy from, for now.
	s.Up(1, 2, 3)
	s.Stop(1)
	s.Wipe(t, 1)
	s.Archive = withArchive
	s.Launch(1)
	s.awaitLack(1, "no member that answers holds")
	s.AwaitVoting(1)
	s.Stop(2)
	storetest.Do(t, s.client, storetest.Put("needs", "its vote"))
	if s.Nodes[1].LacksRecords() == "" {
		t.Fatal("it counts as a copy of the records")
	}
	s.Up(2)
	storetest.Eventually(t, "it lacks nothing", func() bool { return s.Nodes[1].LacksRecords() == "" })
	s.awaitAllAt(1)
}

func TestRecordsAreGivenUpOnlyOnAnOperatorsWord(t *testing.T) {
	s := stoppedWith(t, 100)
	kept := filepath.Join(t.TempDir(), "kept.db")
	for i := 1; i <= 3; i++ {
		nettest.Must(t, os.Rename(s.file(i), kept))
	}
	s.Up(1, 2, 3)
	s.awaitLack(1, "give-up-records")
	if page, err := s.reader().List(t.Context(), records.Query{}); err == nil {
		t.Fatalf("%d of 100 records passed for all", len(page.Records))
	}
	nettest.Must(t, archive.AcceptLoss(s.DataDir(2)))
	storetest.Eventually(t, "the word is spent", func() bool {
		_, err := os.Stat(filepath.Join(s.DataDir(2), "give-up-records"))
		return err != nil
	})
	s.write(5)
	if got := s.list(records.Query{}); len(got) != 5 {
		t.Fatalf("%d of 5 new records are listed", len(got))
	}
	s.Stop(3)
	nettest.Must(t, os.Rename(kept, s.file(3)))
	s.Up(3)
	s.awaitAllAt(1)
}

func overwrite(t *testing.T, path string, where func(content []byte) (offset int, with []byte)) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	nettest.Must(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	nettest.Must(t, err)
	offset, with := where(content)
	_, err = file.WriteAt(with, int64(offset))
	nettest.Must(t, err)
}

// edit runs a statement on a stopped node's file.
func (s *site) edit(i int, statement string) {
	db, err := sql.Open("sqlite", s.file(i))
	nettest.Must(s.t, err)
	_, err = db.Exec(statement)
	nettest.Must(s.t, errors.Join(err, db.Close()))
}

func TestAnArchiveThatSaysMoreThanItHoldsIsMended(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"its serial":             `UPDATE holding SET rev = rev | 1 << 60`,
		"an index of the tenant": `UPDATE reached SET tenant = 'tenant9'`,
		"a name in its schema":   `ALTER TABLE records RENAME ended TO endee`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, nil)
			shared := record(0)
			shared.Reach(records.Reached{Tenant: "tenant1"})
			s.end(shared)
			s.written++
			s.awaitAllAt(3)
			s.Stop(3)
			s.write(1)
			s.awaitTrim()
			s.edit(3, statement)
			s.Up(3)
			storetest.Eventually(t, "node 3 lists both of a tenant's records", func() bool {
				page, _ := archive.AskList.Call(t.Context(), s.client.Probe(), s.Member(3).Endpoint, records.Query{Tenant: "tenant1"})
				return len(page.Records) == 2
			})
		})
	}
}

func zeroSomePages(content []byte) (int, []byte) {
	return len(content) / 8192 * 4096, make([]byte, 16<<10)
}

func TestADamagedArchiveIsCopiedAgain(t *testing.T) {
	t.Parallel()
	id := string(record(777).ID)
	for name, damage := range map[string]func([]byte) (int, []byte){
		"pages":  zeroSomePages,
		"header": func([]byte) (int, []byte) { return 0, make([]byte, 100) },
		"a bit of a record": func(content []byte) (int, []byte) {
			body := bytes.Index(content, []byte("\x01\x78\x18"+id))
			return body + bytes.Index(content[body:], []byte("tenant1")), []byte("u")
		},
		"a bit of a column": func(content []byte) (int, []byte) {
			body := bytes.Index(content, []byte("\x01\x78\x18"+id))
			return bytes.LastIndex(content[:body], []byte("tenant1")), []byte("u")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := stoppedWith(t, 2000)
			overwrite(t, s.file(3), damage)
			s.Up(1, 2, 3)
			storetest.Eventually(t, "the file is set aside", func() bool { return len(s.setAside(3)) == 1 })
			s.awaitAllAt(3)
		})
	}
}

func TestARemovalFindsDamageThatCameWhileAMemberRan(t *testing.T) {
	s := stoppedWith(t, 2000)
	s.Up(1, 2, 3)
	time.Sleep(time.Second) // The check at the start is over.
	overwrite(t, s.file(3), zeroSomePages)
	for i := 1; i <= 2; i++ {
		storetest.Eventually(t, "the removal begins", func() bool { return s.operator().Retire(t.Context(), s.Member(i).Name) == nil })
		storetest.Eventually(t, "the removal ends", func() bool { return len(s.states()) == 3-i })
		s.Stop(i)
	}
	s.expectAll()
}

func TestTheLastCopyStaysThoughDamagedAndCanBeSalvaged(t *testing.T) {
	s := stoppedWith(t, 2000)
	nettest.Must(t, os.Remove(s.file(1)))
	nettest.Must(t, os.Remove(s.file(2)))
	overwrite(t, s.file(3), func(content []byte) (int, []byte) {
		return bytes.Index(content, []byte("\x01\x78\x18"+record(777).ID)) / 4096 * 4096, make([]byte, 4096)
	})
	s.Up(1, 2, 3)
	s.awaitLack(3, "has a sound copy")
	if len(s.setAside(3)) > 0 {
		t.Fatal("the last copy was set aside unasked")
	}
	nettest.Must(t, archive.AcceptLoss(s.DataDir(3)))
	storetest.Eventually(t, "the file is set aside", func() bool { return len(s.setAside(3)) == 1 })
	read := 0
	damaged, err := archive.Salvage(t.Context(), s.setAside(3)[0], func(records.Record) error { read++; return nil })
	if err != nil || !damaged || read < 1950 || read >= 2000 {
		t.Fatalf("read %d of 2000 records, with one page lost; damaged: %v, %v", read, damaged, err)
	}
}

func TestAnotherClustersArchiveIsSetAside(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"this", "earlier"} {
		t.Run(release, func(t *testing.T) {
			r := newReceiver(t)
			ours := newSite(t, func(config *archive.Config) { r.attach(t, config) })
			ours.write(10)
			r.await(t, 10)
			theirs := startSite(t, nil) // It is founded later, so its serials are above all of ours.
			theirs.end(record(1000), record(1001))
			theirs.list(records.Query{})
			theirs.awaitTrim()
			holder := 1 + slices.IndexFunc([]int{1, 2, 3}, func(i int) bool {
				_, err := archive.AskList.Call(t.Context(), theirs.client.Probe(), theirs.Member(i).Endpoint, records.Query{})
				return err == nil
			})
			theirs.Stop(1, 2, 3)
			if release == "earlier" {
				theirs.edit(holder, `DROP TABLE cluster`)
			}
			foreign, err := os.ReadFile(theirs.file(holder))
			nettest.Must(t, err)
			for i := 1; i <= 3; i++ { // One of them sends to the webhook.
				ours.Stop(i)
				nettest.Must(t, os.WriteFile(ours.file(i), foreign, 0o600))
				ours.Up(i)
				ours.awaitAllAt(i)
			}
			ours.write(5)
			r.await(t, 15)
			ours.expectAll()
			if len(ours.setAside(1)) != 1 {
				t.Error("their file is not kept")
			}
		})
	}
}

func TestAPlaceThatNoRecordHadIsNotTakenForProgress(t *testing.T) {
	r := newReceiver(t)
	r.refuse(func(int) int { return 503 })
	s := newSite(t, func(config *archive.Config) {
		config.Retention = keepFor(time.Hour)
		r.attach(t, config)
	})
	storetest.Do(t, s.client, storetest.Put("archive/export/webhook", string(archive.ProgressAt(1<<62))))
	s.write(10)
	s.awaitTrim()
	time.Sleep(3 * time.Second) // Retention has run.
	r.refuse(func(int) int { return 0 })
	r.await(t, 10)
}

func TestEveryMemberKeepsTheSameOfTwoRecordsOfACall(t *testing.T) {
	s := newSite(t, nil)
	ended := func(n int, cause string, lastOwner time.Duration) records.Record {
		r := record(n)
		r.Cause, r.Owners = cause, []records.Owner{{Since: epoch.Add(lastOwner)}}
		return r
	}
	s.Stop(1)
	s.end(ended(0, "completed", 0), ended(1, "before", 0))
	s.awaitTrim()
	s.Stop(2, 3)
	s.forceFirst()
	s.end(ended(0, "vanished", time.Minute), ended(1, "after", 0))
	s.awaitTrim()
	s.Up(2, 3)
	for i := 1; i <= 3; i++ {
		storetest.Eventually(t, fmt.Sprint("node ", i, " has the true records"), func() bool {
			page, _ := archive.AskList.Call(t.Context(), s.client.Probe(), s.Member(i).Endpoint, records.Query{})
			all, _ := records.Unpack(page.Records)
			return len(all) == 2 && all[0].Cause == "completed" && all[1].Cause == "after"
		})
	}
}

func TestLargeRecordsAreListedAndCopiedInPagesOfFewBytes(t *testing.T) {
	s := newSite(t, nil)
	s.Stop(3)
	for ; s.written < 40; s.written++ {
		r := record(s.written)
		r.SIPCallID = strings.Repeat("x", 1<<20)
		r.Reach(records.Reached{Tenant: "tenant0"})
		s.end(r)
	}
	s.awaitTrim()
	for _, query := range []records.Query{{Limit: 1000}, {Limit: 1000, Tenant: "tenant0"}} {
		page, err := s.reader().ListPacked(t.Context(), query)
		if size := len(bytes.Join(page.Records, nil)); err != nil || size > 12<<20 {
			t.Errorf("a page has %d bytes: %v", size, err)
		}
		if got := s.list(query); !slices.Equal(got, s.allIDs()) {
			t.Errorf("%+v gave %v", query, got)
		}
	}
	s.Up(3)
	storetest.Eventually(t, "node 3 has copied the last record", func() bool {
		page, _ := archive.AskList.Call(t.Context(), s.client.Probe(), s.Member(3).Endpoint, records.Query{Since: record(39).EndedAt})
		return len(page.Records) == 1
	})
}

func TestAQuietArchiveHasItsRecordsInTheMainFile(t *testing.T) {
	s := newSite(t, nil)
	last := record(0)
	last.SIPCallID = rand.Text()
	s.end(last)
	storetest.Eventually(t, "the record is in records.db", func() bool {
		content, _ := os.ReadFile(s.file(1))
		return bytes.Contains(content, []byte(last.SIPCallID))
	})
}
