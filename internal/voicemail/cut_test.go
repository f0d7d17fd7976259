package voicemail_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"stayline/internal/sounds"
	"stayline/internal/store/replica"
)

// linkedLog is the ledger as one member's keeper reaches it.
type linkedLog struct {
	replica.Log
	member *member
}

func (l linkedLog) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	if bytes.Contains(batch, []byte(sounds.UnavailableKey)) || bytes.Contains(batch, []byte(sounds.FullKey)) {
		l.member.refusals.Add(1)
	}
	l.whenLinked(func() { l.Log.Propose(ctx, batch, urgent, done) })
}

func (l linkedLog) Read(ctx context.Context, query []byte, urgent bool, done func([]byte, error)) {
	l.whenLinked(func() { l.Log.Read(ctx, query, urgent, done) })
}

func (l linkedLog) whenLinked(send func()) {
	l.member.cut.RLock()
	defer l.member.cut.RUnlock()
	send()
}

func TestALeaderThatIsCutOffRefusesNoMessageOnItsReturn(t *testing.T) {
	s := newSite(t, nil)
	s.call("acme").speak().confirm().heard()
	leader := s.members[0]
	leader.cut.Lock()
	before := leader.refusals.Load()
	s.members[1].hung.Lock()
	s.members[2].hung.Lock()
	time.Sleep(6 * time.Second)
	during := leader.refusals.Load()
	s.members[1].hung.Unlock()
	s.members[2].hung.Unlock()
	leader.cut.Unlock()
	if during != before {
		t.Error("a refusal waits for the end of the cut")
	}
	s.call("acme").speak().confirm().heard()
}
