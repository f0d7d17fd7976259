package voicemail_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/voicemail/mailbox"
)

func TestASlowMailIsSentOnceAndHoldsUpNoOther(t *testing.T) {
	var tries atomic.Int32
	answer := make(chan struct{})
	s := newSite(t, func(ctx context.Context, _ string, _ mailbox.Message, _ []byte) error {
		if tries.Add(1) == 1 {
			select {
			case <-answer:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	s.call("acme").speak().confirm()
	s.await("it is being sent", func() bool { return tries.Load() == 1 })
	for range 8 {
		s.ahead.Add(int64(10 * time.Second))
		s.await("its claim is renewed", func() bool {
			return must(outbox.Read(s.notes(mailbox.MailPrefix)[0])).Due.Sub(s.now()) > 21*time.Second
		})
	}
	s.call("acme").speak().confirm()
	s.await("the next is sent", func() bool { return tries.Load() == 2 })
	close(answer)
	s.await("no mail waits", func() bool { return len(s.notes(mailbox.MailPrefix)) == 0 })
	if tries.Load() != 2 {
		t.Errorf("two mails were sent %d times", tries.Load())
	}
}

func TestItemsThatAreUnreadableOrPanicHoldUpNoMail(t *testing.T) {
	var tries atomic.Int32
	s := newSite(t, func(context.Context, string, mailbox.Message, []byte) error {
		if tries.Add(1) == 1 {
			panic("planted")
		}
		return nil
	})
	var spoiled notes.Txn
	for i := range 600 {
		spoiled.Put = append(spoiled.Put, notes.Note{Key: fmt.Sprintf("%s0/%d", mailbox.MailPrefix, i), Value: []byte{0xff}})
	}
	must(s.Commit(t.Context(), spoiled))
	s.call("acme").speak().confirm()
	s.await("it is sent, and the others are reported", func() bool { return tries.Load() == 2 && s.members[0].has("mail_failing") })
}
