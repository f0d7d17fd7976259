package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"stayline/internal/base/durable/durabletest"
	"stayline/internal/base/nettest"
)

func TestEachChangeIsOnDiskWhenItReturns(t *testing.T) {
	disk := durabletest.Mount(t)
	if disk == nil {
		return
	}
	deep, moved := filepath.Join(disk.Path, "a", "b", "file"), filepath.Join(disk.Path, "moved")
	nettest.Must(t, MkdirAll(filepath.Dir(deep), 0o700))
	disk.ExpectSynced(t, "MkdirAll")
	nettest.Must(t, WriteFile(deep, []byte("text"), 0o600))
	disk.ExpectSynced(t, "WriteFile")
	nettest.Must(t, Rename(deep, moved))
	disk.ExpectSynced(t, "Rename")
	nettest.Must(t, Remove(moved))
	disk.ExpectSynced(t, "Remove")
}

func TestAFailedWriteChangesNothing(t *testing.T) {
	path, failure := filepath.Join(t.TempDir(), "file"), errors.New("no more")
	nettest.Must(t, WriteFile(path, []byte("old"), 0o600))
	err := Write(path, 0o600, func(file *os.File) error {
		_, err := file.WriteString("new")
		return errors.Join(err, failure)
	})
	text, _ := os.ReadFile(path)
	if left, _ := os.ReadDir(filepath.Dir(path)); !errors.Is(err, failure) || string(text) != "old" || len(left) != 1 {
		t.Errorf("the write gave %v, and left %q in %v", err, text, left)
	}
}
