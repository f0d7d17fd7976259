package member

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"stayline/internal/base/durable"
)

// rewriteStep is what a file system that never overwrites must have free for a rewrite.
const rewriteStep = 8 << 20

// renew makes the files of a server that failed fit to be read as after a crash, and needs no room for it.
func (d diskDirs) renew(dir string) error {
	path, err := d.only(dir)
	if err != nil || path == "" {
		return err
	}
	if err := revoke(path); err != nil {
		return err
	}
	if err := eachFile(path, rewrite); err != nil {
		return err
	}
	// What is left of the server must not find them by their names either.
	renamed := d.newName(dir)
	if err := durable.Rename(path, renamed); err != nil {
		return err
	}
	return revoke(renamed)
}

// revoke makes this process's descriptors of the files in a folder useless, and releases their locks. They stay open, so
// that their owner cannot write to another file that gets the same number.
func revoke(folder string) error {
	folder, err := filepath.Abs(folder)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	if err != nil {
		return err
	}
	useless, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer func() { _ = useless.Close() }()
	const descriptors = "/proc/self/fd"
	entries, err := os.ReadDir(descriptors)
	for _, entry := range entries {
		if target, _ := os.Readlink(filepath.Join(descriptors, entry.Name())); strings.HasPrefix(target, folder+"/") {
			fd, _ := strconv.Atoi(entry.Name())
			// The database's mapping would keep its lock.
			err = errors.Join(err, unix.Flock(fd, unix.LOCK_UN), unix.Dup3(int(useless.Fd()), fd, unix.O_CLOEXEC))
		}
	}
	return err
}

// rewrite writes a file over itself. After a failed sync it may read differently from what is on the disk.
func rewrite(file *os.File) error {
	block := make([]byte, rewriteStep)
	for at := int64(0); ; at += rewriteStep {
		n, err := file.ReadAt(block, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if _, err := file.WriteAt(block[:n], at); err != nil {
			return err
		}
		if err := file.Sync(); err != nil || n < rewriteStep {
			return err
		}
	}
}

func eachFile(folder string, use func(*os.File) error) error {
	return filepath.WalkDir(folder, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(name, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		return errors.Join(use(file), file.Close())
	})
}
