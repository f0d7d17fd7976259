package member

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"stayline/internal/base/durable"
)

// asideDir, in the member's folder, keeps the disks that it has given up. Only an operator deletes them.
const asideDir = "aside"

// diskDirs is the pattern of one log's folders. Each disk has a folder of its own, so that a server that failed
// cannot touch its successor's files.
type diskDirs string

func (d diskDirs) all(dir string) (dirs []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if matches, _ := filepath.Match(string(d), entry.Name()); matches {
			dirs = append(dirs, filepath.Join(dir, entry.Name()))
		}
	}
	return dirs, err
}

// only returns the log's folder, or "" if there is none.
func (d diskDirs) only(dir string) (string, error) {
	dirs, err := d.all(dir)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errBroken, err)
	}
	if len(dirs) > 1 {
		return "", fmt.Errorf("%w: %s holds %d copies of the store", errBroken, dir, len(dirs))
	}
	return cmp.Or(dirs...), nil
}

func (d diskDirs) newName(dir string) string {
	return filepath.Join(dir, strings.Replace(string(d), "*", strings.ToLower(rand.Text()[:8]), 1))
}

// giveUp sets the log's files aside. It deletes only those of a disk that was found to hold nothing.
func (m *supervisor) giveUp() error {
	dirs, err := m.dirs.all(m.dir)
	if err != nil {
		return err
	}
	found, aside := m.disk.Load(), filepath.Join(m.dir, asideDir)
	for _, old := range dirs {
		if found.ID == 0 && found.Problem == nil {
			err = durable.Remove(old)
		} else if err = durable.MkdirAll(aside, 0o700); err == nil {
			to := filepath.Join(aside, time.Now().UTC().Format("20060102T150405.000Z-")+filepath.Base(old))
			m.log.Warn("store member sets its files aside", "folder", to)
			err = durable.Rename(old, to)
		}
		if err != nil {
			return err
		}
	}
	m.disk.Store(&disk{})
	return nil
}

// freshDir gives the disk up, and makes a folder for the next.
func (m *supervisor) freshDir() (string, error) {
	if err := m.giveUp(); err != nil {
		return "", err
	}
	path := m.dirs.newName(m.dir)
	return path, durable.MkdirAll(path, 0o700)
}

// renew replaces each file of a server that failed with a copy, and renames their folder. What is left of the server
// keeps its locks on the old files, and after a failed sync those may read differently from what is on the disk.
func (d diskDirs) renew(dir string) error {
	path, err := d.only(dir)
	if err != nil || path == "" {
		return err
	}
	if err := filepath.WalkDir(path, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return durable.Write(name, 0o600, func(to *os.File) error { return copyUnchanged(to, name) })
	}); err != nil {
		return err
	}
	return durable.Rename(path, d.newName(dir))
}

func copyUnchanged(to io.Writer, name string) error {
	from, err := os.Open(name)
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }()
	before, err := from.Stat()
	if err != nil {
		return err
	}
	// A section is read and written. The kernel would copy a whole file by sharing its blocks.
	if _, err := io.Copy(to, io.NewSectionReader(from, 0, before.Size())); err != nil {
		return err
	}
	after, err := from.Stat()
	if err == nil && !after.ModTime().Equal(before.ModTime()) {
		return fmt.Errorf("%s is still being written", name)
	}
	return err
}
