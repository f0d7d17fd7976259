package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	nettest.Must(t, write(File{Path: filepath.Join(disk.Path, "saved")}, func(w *writer) error { return w.add(records.Record{}) }))
	disk.ExpectSynced(t, "a backup")
}

func TestOnlyAPlainFileIsReplacedOrRead(t *testing.T) {
	pipe, link := filepath.Join(t.TempDir(), "pipe"), filepath.Join(t.TempDir(), "link")
	nettest.Must(t, errors.Join(syscall.Mkfifo(pipe, 0o600), os.Symlink("elsewhere", link)))
	for _, path := range []string{pipe, link} {
		err := write(File{Path: path}, func(*writer) error { return nil })
		if left, _ := os.Lstat(path); err == nil || left.Mode().IsRegular() {
			t.Fatalf("%s is replaced: %v", path, err)
		}
	}
	if _, err := Restore(t.Context(), nil, File{Path: pipe}, true, nil); err == nil || !strings.Contains(err.Error(), "not a plain file") {
		t.Error(err)
	}
}
