package harness

import (
	"io/fs"
	"os"
	"path/filepath"
)

// SaveLogs moves what explains a run from its folder to a new temporary one, and returns that.
// It leaves the nodes' disks and the directory, which are large.
func SaveLogs(dir string) (saved string, err error) {
	if saved, err = os.MkdirTemp("", "stayline-failed-"); err != nil {
		return "", err
	}
	for _, pattern := range []string{"cluster/*/log", "share*.log", "observed.json", "scenario.yaml", "layout.yaml"} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // Fails only for a malformed pattern.
		for _, name := range names {
			to := filepath.Join(saved, name)
			if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
				return "", err
			}
			if err := os.Rename(filepath.Join(dir, name), to); err != nil {
				return "", err
			}
		}
	}
	return saved, nil
}
