package archive

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
)

func TestAFileThatCouldNotBeWrittenAtFirstIsOnceItCan(t *testing.T) {
	const immutable = 0x10 // FS_IMMUTABLE_FL
	path := filepath.Join(t.TempDir(), fileName)
	open := func() *database {
		db, err := openDatabase(path)
		nettest.Must(t, err)
		return db
	}
	first := open()
	_, err := first.prepare(t.Context())
	nettest.Must(t, err)
	nettest.Must(t, first.close())
	file, err := os.Open(path)
	nettest.Must(t, err)
	defer file.Close()
	flags, err := unix.IoctlGetInt(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	if err != nil || unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags|immutable) != nil {
		t.Skip("this user or file system cannot make a file immutable")
	}
	db := open()
	defer func() { _ = db.close() }()
	_, _ = db.prepare(t.Context())
	nettest.Must(t, unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags))
	_, err = db.prepare(t.Context())
	nettest.Must(t, err)
	nettest.Must(t, db.claim(t.Context(), "ours"))
}
