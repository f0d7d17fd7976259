package member

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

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

// freshDir gives the disk up, and makes a folder for the next.
func (m *supervisor) freshDir(h history) (string, error) {
	if err := m.giveUp(); err != nil {
		return "", err
	}
	path := m.dirs.newName(m.dir)
	return path, writeHeader(path, h)
}
