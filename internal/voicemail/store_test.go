package voicemail_test

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

func TestWhatNothingNamesIsCollectedButNotFromASlowCall(t *testing.T) {
	s := newSite(t, nil)
	slow, discarded, silent := s.call("acme").speak(), s.call("acme").speak(), s.call("acme")
	file := must(s.client.Seal(t.Context(), slow.draft.ID))
	must(s.client.Seal(t.Context(), discarded.draft.ID))
	s.awaitDisks(2, 2)
	discarded.save(discarded.draft.Discard(), true)
	discarded.speak() // A recorder that was frozen.
	silent.markEnd().hangUp()
	s.ahead.Store(int64(365 * 24 * time.Hour))
	s.awaitDisks(1, 1)
	s.await("only the slow call's draft is left", func() bool { return len(s.notes(sounds.DraftPrefix)) == 1 })
	slow.save(slow.draft.Deliver(file), true)
	s.awaitDisks(1, 0)
	nettest.Must(t, s.Delete(t.Context(), slow.heard()))
	s.awaitDisks(0, 0)
	if left := s.notes(notes.TenantPrefix); len(left) > 0 {
		t.Errorf("%s is left", left)
	}
}

func TestAHangUpDeliversAllOfTheSoundOnceWithoutTheLeaderOrADisk(t *testing.T) {
	s := newSite(t, nil)
	s.members[2].stop()
	c := s.call("acme").speak()
	s.start(2)
	s.members[0].stop() // Of the first second only member 1 has a copy now.
	c.speak().hangUp()
	s.members[0].dir = t.TempDir()
	c.speak().markEnd() // The recorder's last chunk comes after the call's end.
	c.heard()
	s.start(0)
	s.awaitDisks(1, 0)
	if state := must(s.State(t.Context(), c.draft.Box)); state.New != 1 {
		t.Errorf("%+v", state)
	}
}

func TestAMessageDoesNotWaitForAPhoneThatItsCallStillClears(t *testing.T) {
	c := newSite(t, nil).call("acme").speak().markEnd()
	ended := ledger.CallOf(cluster.Owned{ID: c.draft.ID.Call, Serial: c.serial, Summary: cluster.CallSummary{Ended: true}})
	must(ledgertest.Submit(c.server, &ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{{Call: ended}}}}))
	c.heard()
}

func TestCopiesAreRepairedAndNoMemberGoesBeforeThat(t *testing.T) {
	s := newSite(t, nil)
	s.members[2].stop()
	first, second := s.call("acme").speak().confirm(), s.call("acme").speak().confirm()
	s.members[0].hung.Lock()
	s.members[1].hung.Lock()
	s.start(2)
	rest := []cluster.Member{s.members[1].Member, s.members[2].Member}
	s.await("the member that was down knows what it lacks", func() bool { return s.members[2].Lacks() == "it has 2 sound files still to copy" })
	s.members[1].hung.Unlock()
	s.members[0].hung.Unlock()
	s.await("it is whole", func() bool { return s.members[2].Lacks() == "" })
	s.awaitDisks(2, 0)

	for _, m := range s.members[1:] { // Only the member that is to go has sound copies.
		files := m.on("files")
		nettest.Must(t, errors.Join(os.Remove(files[0]), os.WriteFile(files[1], make([]byte, len(first.said)), 0o600)))
	}
	s.await("the others hold the files", func() bool { return s.members[0].HeldBy(t.Context(), rest) == nil })
	s.members[0].stop()
	first.heard()
	second.heard()

	nettest.Must(t, os.Rename(s.members[1].dir, s.members[1].dir+"-gone")) // At once, since the member writes there.
	s.await("a folder that was deleted is filled again", func() bool { return len(s.members[1].on("files")) == 2 })
}

func TestALostFileIsReportedAndHoldsUpNothing(t *testing.T) {
	s := newSite(t, nil)
	m := s.call("acme").speak().confirm().heard()
	s.awaitDisks(1, 0)
	for _, member := range s.members {
		nettest.Must(t, os.Truncate(member.on("files")[0], 100))
	}
	if _, err := s.client.Load(t.Context(), m.File); !errors.Is(err, sounds.ErrMissing) {
		t.Error(err)
	}
	s.await("the loss is a trouble", func() bool { return s.members[1].has("sounds_lost") && s.members[1].Lacks() == "" })
	if items, _, err := s.Export(t.Context(), s.dir.Load(), "", 9); err != nil || len(items) != 1 || items[0].Audio != nil {
		t.Errorf("a backup gets %v, %v", items, err)
	}
	s.awaitDisks(1, 0) // What is left of it may still be worth having.
}

func TestAFullOrHungMajorityRefusesNewMessagesAndLosesNone(t *testing.T) {
	s := newSite(t, nil)
	refuses := func(want bool) func() bool {
		return func() bool { return (len(s.notes(sounds.UnavailableKey)) > 0) == want }
	}
	s.members[2].stop()
	s.members[2].keepFree = math.MaxInt64 / 2
	s.start(2)
	s.call("acme").speak().confirm().heard()
	s.await("the full member says so, and what it lacks", func() bool {
		return s.members[2].has("sounds_disk") && s.members[2].Lacks() == "it has 1 sound files still to copy: the disk has no room for sound"
	})
	if s.members[0].HeldBy(t.Context(), []cluster.Member{s.members[1].Member, s.members[2].Member}) == nil {
		t.Error("a full member counts as a copy")
	}

	begun := s.call("acme").speak().markEnd()
	s.members[1].hung.Lock()
	begun.hangUp()
	s.await("new messages are refused", refuses(true))
	if s.call("acme").begun || !errors.Is(s.SetGreeting(t.Context(), begun.draft.Box, begun.said, 1<<30), voicemail.ErrUnavailable) {
		t.Error("a recording begins")
	}
	if len(s.notes(sounds.NoRecordingKey(level.Highest))) == 0 {
		t.Error("calls are recorded")
	}
	s.members[1].hung.Unlock()
	s.await("they are taken again", refuses(false))
	begun.heard()
}

func TestMessagesExpireAndLeaveWithTheirTenant(t *testing.T) {
	s := newSite(t, nil)
	s.provision(directory.File{}, 30)
	old, others := s.call("acme").speak().confirm(), s.call("beta").speak().confirm()
	nettest.Must(t, s.SetGreeting(t.Context(), old.draft.Box, old.said, 1<<30))
	s.ahead.Store(int64(2 * 24 * time.Hour))
	young, late := s.call("acme").speak().confirm(), s.call("acme").speak()
	s.awaitDisks(4, 1)  // A write waits only for a majority.
	s.members[0].stop() // It looks at once when it starts.
	s.ahead.Store(int64(31 * 24 * time.Hour))
	s.start(0)
	s.awaitDisks(3, 1)
	young.heard()

	s.provision(directory.File{FormerTenants: map[string]time.Time{"acme": time.Now()}}, 0)
	namesakes := s.call("acme").speak().confirm()
	late.confirm()
	s.awaitDisks(2, 0)
	s.await("the tenant's notes are gone", func() bool { return len(s.notes(old.draft.Box.Tenant.Key(""))) == 0 })
	others.heard()
	namesakes.heard()
}

func TestAMailIsSentOnceThroughFailuresAndTheLossOfItsSender(t *testing.T) {
	var mu sync.Mutex
	var tries, sent int
	count := func(n *int) int {
		mu.Lock()
		defer mu.Unlock()
		return *n
	}
	s := newSite(t, func(ctx context.Context, to string, m mailbox.Message, audio []byte) error {
		mu.Lock()
		tries++
		try := tries
		if try > 2 && to == "ann@acme.example" && m.File.Is(audio) {
			sent++
		}
		mu.Unlock()
		switch try {
		case 1:
			return errors.New("451 try later")
		case 2:
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	})
	s.call("beta").speak().confirm() // It has no address.
	s.call("acme").speak().confirm()
	s.await("the second try hangs", func() bool { return count(&tries) == 2 })
	for i, m := range s.members {
		m.stop()
		s.start(i)
	}
	s.ahead.Store(int64(time.Minute))
	s.await("no mail waits", func() bool { return len(s.notes(mailbox.MailPrefix)) == 0 })
	if count(&sent) != 1 {
		t.Errorf("%d were sent in %d tries", count(&sent), count(&tries))
	}
}

func TestAMemberThatHearsNoOtherDoesNotTakeItsFilesForLost(t *testing.T) {
	s := newSite(t, nil)
	s.members[2].stop()
	s.call("acme").speak().confirm()
	s.members[0].down.Store(true)
	s.members[1].down.Store(true)
	s.start(2)
	s.await("it waits for the file", func() bool { return s.members[2].has("sounds_behind") || s.members[2].has("sounds_lost") })
	if s.members[2].Lacks() == "" {
		t.Error("it counts as a copy")
	}
}

func TestAClosedMailboxesMessageIsNotMailedToTheNextHolder(t *testing.T) {
	s := newSite(t, func(_ context.Context, to string, _ mailbox.Message, _ []byte) error {
		t.Errorf("%s gets a mail", to)
		return nil
	})
	c := s.call("acme").speak()
	s.provision(directory.File{FormerMailboxes: []directory.FormerMailbox{{Tenant: "acme", Extension: "101", Closed: 1}}}, 0)
	c.confirm().heard()
	s.await("the mail is dropped", func() bool { return len(s.notes(mailbox.MailPrefix)) == 0 })
}
