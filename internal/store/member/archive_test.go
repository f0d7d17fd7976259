package member_test

import (
	"context"
	"log/slog"
	"net/http"
	"testing"

	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/replica"
	"stayline/internal/store/storetest"
)

// lacking is an archive that is never whole.
type lacking struct{}

func (lacking) Serve(*http.ServeMux)                                           {}
func (lacking) HeldBy(context.Context, []cluster.Member) error                 { return nil }
func (lacking) Merge(context.Context, func(replica.Machine) error, bool) error { return nil }
func (lacking) Merging(context.Context) (bool, error)                          { return false, nil }
func (lacking) Lacks() string                                                  { return "it is copying" }

func lackingArchive(int, *etcd.Client, *slog.Logger) (member.Archive, func()) {
	return lacking{}, func() {}
}

func TestAMemberThatStillCopiesItsArchiveKeepsTheStoreUp(t *testing.T) {
	s := newSite(t, 3)
	s.write()
	s.Stop(3)
	s.Wipe(t, 3)
	s.Archive = lackingArchive
	s.Up(3)
	s.Stop(1)
	s.write()
	storetest.Eventually(t, "an operator is told what it lacks", func() bool {
		states, _ := s.operator().List(t.Context())
		return len(states) == 3 && states[2].LacksRecords == "it is copying"
	})
}
