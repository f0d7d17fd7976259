package member_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

// etcd renames a leader's snapshot over its database, and then writes the snapshot's index into the file that it has
// replaced. A loss of power can keep that write and undo the renaming.
func TestAnOldDatabaseWithANewIndexIsNeverServed(t *testing.T) {
	t.Parallel()
	for name, snapshotKept := range map[string]bool{"beside the snapshot": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3)
			s.Stop(3)
			disk, old := s.raftDir(3), filepath.Join(s.DataDir(3), "old")
			database := filepath.Join(disk, "member", "snap", "db")
			data, err := os.ReadFile(database)
			nettest.Must(t, err)
			nettest.Must(t, os.WriteFile(old, data, 0o600))
			for range 30 {
				storetest.Do(t, s.client, storetest.Put(plainKey, plainValue))
			}
			s.Up(3)
			storetest.Eventually(t, "the node has the value", func() bool { return s.valueAt(3, plainKey) == plainValue })
			s.Stop(3)
			copyIndex(t, database, old)
			if snapshotKept {
				marks, err := filepath.Glob(filepath.Join(filepath.Dir(database), "*.snap"))
				nettest.Must(t, err)
				_, index, _ := strings.Cut(filepath.Base(slices.Max(marks)), "-")
				nettest.Must(t, os.Rename(database, filepath.Join(filepath.Dir(database), index+".db")))
			}
			nettest.Must(t, os.Rename(old, database))
			nettest.Must(t, os.RemoveAll(filepath.Join(disk, "tally")))

			s.Up(3)
			if kept := s.raftDir(3) == disk; kept != snapshotKept {
				t.Fatalf("it votes, and has kept its disk: %t", kept)
			}
			storetest.Eventually(t, "the node has the value", func() bool { return s.valueAt(3, plainKey) == plainValue })
			if snapshotKept && s.raftDir(3) != disk {
				t.Error("it has given up a disk that held everything")
			}
		})
	}
}

func copyIndex(t *testing.T, from, to string) {
	var index []byte
	for _, path := range []string{from, to} {
		database, err := bolt.Open(path, 0o600, nil)
		nettest.Must(t, err)
		nettest.Must(t, database.Update(func(tx *bolt.Tx) error {
			meta := tx.Bucket(schema.Meta.Name())
			if index == nil {
				index = slices.Clone(meta.Get(schema.MetaConsistentIndexKeyName))
			}
			return meta.Put(schema.MetaConsistentIndexKeyName, index)
		}))
		nettest.Must(t, database.Close())
	}
}
