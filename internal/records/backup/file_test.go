package backup

import (
	"path/filepath"
	"testing"

	"stayline/internal/base/durable/durabletest"
	"stayline/internal/base/nettest"
	"stayline/internal/records"
)

func TestABackupIsOnDiskOnceWritten(t *testing.T) {
	disk := durabletest.Mount(t)
	if disk == nil {
		return
	}
	nettest.Must(t, write(filepath.Join(disk.Path, "saved"), func(w *writer) error { return w.add(records.Record{}) }))
	disk.ExpectSynced(t, "a backup")
}
