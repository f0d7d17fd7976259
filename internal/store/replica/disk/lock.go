package disk

import (
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sys/unix"
)

const unlockPatience = 10 * time.Second

// AwaitUnlocked waits until a write-ahead log that was closed can be opened. A child process that was being started at
// that moment shares its locks until it has called exec, and a sound disk would be taken for a broken one.
func AwaitUnlocked(walDir string) {
	segments, _ := fileutil.ReadDir(walDir, fileutil.WithExt(".wal")) // Opening the log reports any trouble.
	began := time.Now()
	for _, name := range segments {
		for locked(filepath.Join(walDir, name)) && time.Since(began) < unlockPatience {
			time.Sleep(time.Millisecond)
		}
	}
}

// locked takes no lock itself, which another child could inherit.
func locked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
