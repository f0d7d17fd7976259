package member

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

	"stayline/internal/base/nettest"
)

// Whatever passes the check, bbolt opens as etcd does and reads to the end. A panic or a fault would end the test.
func TestNoDamageThatPassesTheCheckCrashesBolt(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "db")
	use := func(options *bolt.Options, job func(*bolt.DB) error) error {
		database, err := bolt.Open(path, 0o600, options)
		nettest.Must(t, err)
		defer database.Close()
		return job(database)
	}
	writing := &bolt.Options{NoFreelistSync: true, NoSync: true}
	nettest.Must(t, use(writing, func(database *bolt.DB) error {
		return database.Update(func(tx *bolt.Tx) error {
			for name, keys := range map[string]int{"inline": 2, "deep": 30} {
				bucket, err := tx.CreateBucket([]byte(name))
				nettest.Must(t, err)
				for i := range keys {
					nettest.Must(t, bucket.Put(fmt.Appendf(nil, "key%03d", i), make([]byte, 10*i*i)))
				}
			}
			return nil
		})
	}))
	check := func(database *bolt.DB) error { return database.View(checkTree) }
	nettest.Must(t, use(&bolt.Options{ReadOnly: true}, check))
	sound, err := os.ReadFile(path)
	nettest.Must(t, err)
	refused, pageSize := 0, os.Getpagesize()
	for at := firstDataPage * pageSize; at < len(sound); at++ {
		if at%pageSize >= 160 || sound[at/pageSize*pageSize] == 0 { // Only headers and elements are worth the time.
			continue
		}
		damaged := slices.Clone(sound)
		damaged[at] ^= 1 << (at / 8 % 8)
		nettest.Must(t, os.WriteFile(path, damaged, 0o600))
		if use(&bolt.Options{ReadOnly: true}, check) != nil {
			refused++
			continue
		}
		nettest.Must(t, use(writing, func(database *bolt.DB) error {
			return database.View(func(tx *bolt.Tx) error {
				return tx.ForEach(func(_ []byte, bucket *bolt.Bucket) error {
					if bucket == nil {
						return nil
					}
					return bucket.ForEach(func(_, value []byte) error { _ = slices.Clone(value); return nil })
				})
			})
		}))
	}
	if refused == 0 {
		t.Fatal("no damage was found")
	}
}
