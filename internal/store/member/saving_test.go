package member_test

import (
	"sync/atomic"
	"testing"

	"stayline/internal/store/storetest"
)

func TestSyncingTheDatabaseLocksUpNoWriteOrWatcher(t *testing.T) {
	s := newSite(t, 1)
	var saved atomic.Bool
	go func() {
		s.Nodes[1].SaveAmidProgress(250)
		saved.Store(true)
	}()
	batch := storetest.Put("key", "")
	for i := range 500 {
		batch.Then = append(batch.Then, storetest.Put(string(rune('A'+i)), "").Then...)
	}
	for !saved.Load() {
		storetest.Do(t, s.client, batch)
	}
}
