package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"stayline/internal/base/panics"
)

// Panics returns an error for each node of the cluster in dir that has logged a panic and gone on.
func Panics(dir string) error {
	logs, err := fs.Glob(os.DirFS(dir), "*/log")
	for _, log := range logs {
		path := filepath.Join(dir, log)
		text, unread := os.ReadFile(path)
		if err = errors.Join(err, unread); bytes.Contains(text, []byte(panics.LogPrefix)) {
			err = errors.Join(err, fmt.Errorf("%s panicked; see %s", filepath.Dir(log), path))
		}
	}
	return err
}
