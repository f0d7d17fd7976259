package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/durable"
	"stayline/internal/store"
)

const (
	// asideDir, in the member's folder, keeps the disks that it has given up.
	asideDir = "aside"
	// spareDirs are those of them that hold nothing which the others lack. Only an operator deletes the rest.
	spareDirs diskDirs = "*" + spareMark
	spareMark          = "-spare"
)

// giveUp sets the log's files aside. It deletes only those of a disk that was found to hold nothing.
func (m *supervisor) giveUp() error {
	dirs, err := m.dirs.all(m.dir)
	if err != nil {
		return err
	}
	found := m.disk.Load()
	for _, old := range dirs {
		switch name := time.Now().UTC().Format("20060102T150405.000Z-") + filepath.Base(old); {
		case found.empty():
			err = durable.Remove(old)
		case found.fate == spare:
			err = m.move(old, asideDir, name+spareMark)
		case found.fate == unmerged && m.merges:
			err = m.move(old, unmergedDir, name)
		default:
			err = m.move(old, asideDir, name)
		}
		if err != nil {
			return err
		}
	}
	if !found.empty() {
		m.disk.Store(&disk{})
	}
	return nil
}

func (m *supervisor) move(old, folder, name string) error {
	to := filepath.Join(m.dir, folder, name)
	if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	m.log.Warn("store member sets its files aside", "folder", to)
	return durable.Rename(old, to)
}

// makeRoom deletes spare files if less than so much is free, and says so if that is not enough.
func (m *supervisor) makeRoom(needed uint64) error {
	aside := filepath.Join(m.dir, asideDir)
	if store.FreeSpace(m.dir) < needed {
		spares, _ := spareDirs.all(aside) // There may be no such folder.
		for _, spare := range spares {
			m.log.Warn("store member deletes spare files to make room", "folder", spare, "error", discard(spare))
		}
	}
	if store.FreeSpace(m.dir) >= needed {
		return nil
	}
	lack := fmt.Errorf("%w: the member needs %d MiB free", errDiskFull, needed>>20)
	if held := sizeOf(aside) >> 20; held > 0 {
		return fmt.Errorf("%w, and %s holds %d MiB", lack, aside, held)
	}
	return lack
}

// discard frees a folder's space, though a server that failed may still have its files open or mapped.
func discard(folder string) error {
	return errors.Join(eachFile(folder, func(file *os.File) error {
		if info, err := file.Stat(); err == nil {
			// Where this fails, deleting frees the space once the process ends.
			_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, info.Size())
		}
		return nil
	}), durable.Remove(folder))
}

// sizeOf adds up the files that can be seen in a folder.
func sizeOf(folder string) (size int64) {
	_ = filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, _ error) error {
		if entry != nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
