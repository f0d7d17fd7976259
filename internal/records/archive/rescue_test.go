package archive_test

import "testing"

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
