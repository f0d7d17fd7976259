package archive_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

func TestRecordsThatOnlyAReturningLedgerHoldsAreMergedBack(t *testing.T) {
	s := newSite(t, nil)
	withArchive := s.Archive
	s.Archive = nil
	for i := 2; i <= 3; i++ {
		s.Stop(i)
		s.Up(i)
	}
	s.Stop(1)
	s.write(20)
	s.Stop(2, 3)
	s.Archive = withArchive
	s.forceAndExpectAll()
}

// The forced member has no archive at first, so its ledger keeps all that waited, and takes no more.
func TestAMergeOutlastsAFullLedgerAndARestart(t *testing.T) {
	s := newSite(t, nil)
	withArchive := s.Archive
	s.Archive = nil
	s.Stop(1, 2, 3)
	s.Up(1, 2, 3)
	for range 11 {
		large := record(s.written)
		large.To, s.written = strings.Repeat("9", 3<<20), s.written+1
		s.end(large)
	}
	s.Stop(2)
	s.write(1) // So node 1 has them all.
	s.Up(2)
	s.Stop(1)
	s.end(record(s.written))
	s.written++
	s.Stop(2, 3)
	s.forceFirst()
	s.Archive = withArchive
	s.Up(2)
	if err := s.operator().Retire(t.Context(), s.Member(2).Name); !errors.Is(err, member.ErrRefused) {
		t.Fatalf("removing the member that alone holds a record gave %v", err)
	}
	s.Stop(1, 2)
	s.Up(1, 2)
	storetest.Eventually(t, "the merge has ended", func() bool { return s.Nodes[2].LacksRecords() == "" })
	s.expectAll()
}

// Both histories go on under one name, and give the same serials to different records.
func TestRecordsThatASoleFoundersOldImageConfirmedAreMergedBack(t *testing.T) {
	t.Parallel()
	s := foundSite(t, 1, nil)
	s.write(4)
	s.awaitTrim()
	s.Stop(1)
	restore := s.CopyDisk(t, 1)
	s.Up(1, 2, 3)
	s.write(20)
	s.awaitTrim()
	s.Stop(1, 2, 3)
	restore()
	s.Up(1)
	s.connect()
	s.write(6)
	s.awaitTrim()
	s.write(4)
	s.Up(2, 3)
	s.connect()
	for i := 1; i <= 3; i++ {
		s.awaitAllAt(i)
	}
}

func TestAJoinerIsNotRemovedWhileItAloneHoldsRecords(t *testing.T) {
	s := stoppedWithOneBehind(t)
	s.forceFirst()
	following := s.Ledger
	s.Ledger = func(i int) *voter.State { // The archive is shown a copy that never advances, so it cannot merge.
		following(i)
		return voter.NewState(ledger.New())
	}
	s.Launch(2)
	retire := func() error { return s.operator().Retire(t.Context(), s.Member(2).Name) }
	storetest.Eventually(t, "it has joined", func() bool { return s.Nodes[2].LedgerWaiting() == "catching up as a learner" })
	nettest.Must(t, os.RemoveAll(filepath.Join(s.DataDir(2), "store", "unmerged")))
	storetest.Eventually(t, "the removal is refused", func() bool { return strings.Contains(fmt.Sprint(retire()), "merging back") })
	s.Stop(2)
	s.Ledger = following
	s.Launch(2)
	storetest.Eventually(t, "the removal is accepted", func() bool { return retire() == nil })
	s.expectAll()
}

func TestRecordsOfAHistoryThatTheOperatorGivesUpAreMergedBack(t *testing.T) {
	s := newSite(t, nil)
	s.Stop(1)
	storetest.Eventually(t, "the removal is accepted", func() bool { return s.operator().Retire(t.Context(), s.Member(1).Name) == nil })
	storetest.Eventually(t, "it has ended", func() bool { return len(s.states()) == 2 })
	withArchive := s.Archive
	s.Archive = nil
	s.Stop(2, 3)
	s.Up(2, 3)
	s.write(20)
	s.Stop(2, 3)
	s.Archive = withArchive
	s.forceFirst()
	s.Launch(2)
	storetest.Eventually(t, "it asks for the operator", func() bool { return strings.Contains(s.Nodes[2].Waiting(), "store/unmerged/") })
	s.Stop(2)
	for log, to := range map[string]string{"raft-*": "aside", "ledger-*": "unmerged"} {
		found, _ := filepath.Glob(filepath.Join(s.DataDir(2), "store", log))
		folder := filepath.Join(s.DataDir(2), "store", to)
		nettest.Must(t, errors.Join(os.MkdirAll(folder, 0o700), os.Rename(found[0], filepath.Join(folder, filepath.Base(found[0])))))
	}
	s.Up(2)
	s.awaitAllAt(1)
}
