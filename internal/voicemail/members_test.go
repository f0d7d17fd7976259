package voicemail_test

import (
	"context"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

func TestAMemberWithoutAMailServerLeavesMailToTheOthers(t *testing.T) {
	s := newSite(t, func(context.Context, string, mailbox.Message, []byte) error { return nil })
	for i := range 2 {
		s.restart(i, func(m *member) { m.lacksMail = true })
	}
	for range 8 {
		s.call("acme").speak().confirm()
	}
	s.await("the mail is sent", func() bool { return len(s.notes(string(mailbox.MailPrefix))) == 0 })
	if s.members[0].has("mail_failing") || s.members[1].has("mail_failing") {
		t.Error("a member without a mail server took a mail")
	}
}

func TestNoCallIsRecordedPastTheLimitOnFiles(t *testing.T) {
	s := newSite(t, nil)
	s.restart(0, func(m *member) { m.mostFiles = 1 })
	refuses := func() bool { return len(s.notes(sounds.NoRecordingKey(level.Highest))) > 0 }
	first := s.call("acme")
	first.speak().confirm()
	s.await("recordings are refused, and the leader says why", func() bool { return refuses() && s.members[0].has("sounds_too_many") })
	s.call("acme").speak().confirm().heard()
	for _, message := range mailbox.ReadMessages(notes.Page{Notes: s.notes(first.draft.Box.Messages())}) {
		must(s.Commit(t.Context(), message.Delete()))
	}
	s.await("calls are recorded again", func() bool { return !refuses() })
}
