package voicemail_test

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/store/replica"
	"stayline/internal/voicemail/mailbox"
)

func TestDisksThatAreReplacedInTurnKeepACallInProgress(t *testing.T) {
	s := newSite(t, nil)
	c := s.call("acme").speak()
	for i, m := range s.members {
		s.restart(i, func(m *member) { m.dir = t.TempDir() })
		s.await("the member lacks nothing", func() bool { return m.Lacks() == "" })
		c.speak()
	}
	c.confirm().heard()
}

func TestARemovalWaitsForWhatACallInProgressHasStored(t *testing.T) {
	s := newSite(t, nil)
	s.restart(2, func(m *member) { m.keepFree = math.MaxInt64 / 2 })
	s.call("acme").speak()
	rest := []cluster.Member{s.members[1].Member, s.members[2].Member}
	if s.members[0].HeldBy(t.Context(), rest) == nil {
		t.Fatal("a member without the chunks counts as a copy")
	}
	s.restart(2, func(m *member) { m.keepFree = 1 })
	s.await("the others hold them", func() bool { return s.members[0].HeldBy(t.Context(), rest) == nil })
	if len(s.members[2].on("chunks")) != 1 {
		t.Error("they were not copied")
	}
}

func TestAMemberLacksAFileThatOnlyOneWhichIsDownMayHave(t *testing.T) {
	s := newSite(t, nil)
	c := s.call("acme").speak().confirm()
	s.awaitDisks(1, 0)
	for _, m := range s.members {
		m.stop()
	}
	for i := range 2 {
		s.restart(i, func(m *member) { m.dir = t.TempDir() })
	}
	s.await("it says so", func() bool { return strings.Contains(s.members[0].Lacks(), "a member that is down") })
	s.start(2)
	s.awaitDisks(1, 0)
	s.await("it lacks nothing", func() bool { return s.members[0].Lacks() == "" })
	c.heard()
}

func TestAMessageWaitsForTheChunksThatItsServerStillOffers(t *testing.T) {
	s := newSite(t, nil)
	begun, empty, unmarked := s.call("acme").speak(), s.call("acme"), s.call("acme").speak()
	for _, c := range []*call{begun, empty, unmarked} {
		c.hangUp()
	}
	time.Sleep(3 * time.Second)
	begun.speak().markEnd()
	empty.speak().markEnd().heard()
	begun.heard()
	unmarked.heard() // Its server has died.
}

func TestSoundThatALedgerHasForgottenIsSetAside(t *testing.T) {
	for name, goBack := range map[string]func(*site){
		"a force":     func(s *site) { s.log.Inspect(func(at replica.Index) { s.log.State.Fork(at, "forced") }) },
		"an old disk": func(s *site) { must(s.Commit(s.Context(), notes.Txn{Put: []notes.Note{{Key: sounds.ChangesKey}}})) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, nil)
			message, live := s.call("acme").speak().confirm().heard(), s.call("acme").speak()
			s.awaitDisks(1, 1)
			m := s.members[1]
			s.restart(1, func(*member) {})
			s.await("it has compared its files", func() bool { return m.Lacks() == "" })
			s.restart(1, func(*member) {
				must(s.Commit(t.Context(), message.Delete(), live.draft.Discard()))
				goBack(s)
			})
			s.await("the file and the chunks are kept and reported", func() bool {
				return len(must(filepath.Glob(m.dir+"/*/aside/*"))) == 2 && m.has("sounds_aside")
			})
		})
	}
}

func TestASmallDiskIsATroubleOnceSoundIsProvisioned(t *testing.T) {
	s := newSite(t, nil)
	s.provisionRecording(directory.Tenant{}, nil)
	s.restart(2, func(m *member) { m.keepFree = math.MaxInt64 / 2 })
	if time.Sleep(2 * time.Second); s.members[2].has("sounds_disk") {
		t.Error("it is one in a cluster that keeps no sound")
	}
	s.provisionRecording(directory.Tenant{Record: directory.RecordAlways}, nil)
	s.await("it is one", func() bool { return s.members[2].has("sounds_disk") })
}

func TestAMessageWaitsForItsServerAfterALongHang(t *testing.T) {
	s := newSite(t, nil)
	c := s.call("acme").speak()
	for _, m := range s.members {
		m.hung.Lock()
	}
	c.hangUp()
	time.Sleep(media.StoreTime)
	for _, m := range s.members {
		m.hung.Unlock()
	}
	time.Sleep(3 * time.Second)
	c.speak().markEnd().heard()
}

func TestTheLampOfAClosedMailboxIsTold(t *testing.T) {
	s := newSite(t, nil)
	s.call("acme").speak().confirm()
	must(s.Commit(t.Context(), notes.Txn{Put: []notes.Note{{Key: s.notes(mailbox.LampPrefix)[0].Key}}}))
	s.restart(0, func(*member) {
		s.provision(directory.File{FormerMailboxes: []directory.FormerMailbox{{Tenant: "acme", Extension: "101", Closed: 1}}}, 0)
	})
	s.await("its phones are to be told", func() bool { return len(s.notes(mailbox.LampPrefix)) == 1 })
}
