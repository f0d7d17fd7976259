// Package durable saves files and makes folders so that they outlast a loss of power.
//
// Syncing a file does not sync its name, which is part of its folder. Each function here returns nil only
// once both are on disk.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Write replaces a file all at once with what fill writes, so that a crash leaves either the old file or the
// new one. The umask applies to perm. If fill fails, nothing is changed.
func Write(path string, perm fs.FileMode, fill func(*os.File) error) error {
	folder := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithPermissions(perm))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // A temporary file that stays only wastes space.
	if err := fill(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return Sync(folder)
}

// WriteFile is Write for data that is at hand.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	return Write(path, perm, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// MkdirAll makes a folder and those of its parents that are missing.
func MkdirAll(path string, perm fs.FileMode) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, perm) // Fails if it is something other than a folder.
	}
	if err := MkdirAll(parent, perm); err != nil {
		return err
	}
	if err := os.MkdirAll(path, perm); err != nil {
		return err
	}
	return errors.Join(Sync(path), Sync(parent))
}

// Rename moves a file or folder whose contents are already on disk.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(Sync(filepath.Dir(to)), Sync(filepath.Dir(from)))
}

// Remove deletes a file, or a folder with all that is in it. It is no error if there is none.
func Remove(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// Sync writes out a file's contents, owner and mode, or the names in a folder.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
