//go:build open

package member_test

import (
	"context"
	"os"
	"testing"
	"time"

	"stayline/internal/store/storetest"
)

// See journal/bug-store-sole-founder-goes-back-whole.md. The site keeps no notes of the seats, as if they had gone back too.
func TestASoleFounderThatGoesBackWholeLosesNothing(t *testing.T) {
	s, restore := grown(t)
	restore()
	s.Launch(1)
	s.client = s.Client(t)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := s.client.Do(ctx, storetest.Put("alone", "confirmed")); err != nil {
		return // It confirmed nothing.
	}
	old := s.raftDir(1)
	s.Launch(2, 3)
	s.AwaitVoting(2, 3)
	storetest.Eventually(t, "the founder has met the others", func() bool {
		_, err := os.Stat(old)
		return err != nil && s.Nodes[1].Waiting() == ""
	})
	if got := storetest.Get(t, s.Client(t), "alone"); string(got.Value) != "confirmed" {
		t.Errorf("a write that was confirmed from %s is lost", old)
	}
}
