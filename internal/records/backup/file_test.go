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
	nettest.Must(t, write(filepath.Join(disk.Path, "saved"), header{Format: format}, func(func(records.Record, error) bool) {}))
	disk.ExpectSynced(t, "a backup")
}
