package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"stayline/internal/base/durable"
	"stayline/internal/sounds"
)

// History is how far the ledger had come when the folder was last brought in line with it.
type History struct {
	Fork    string
	Changes int64 // See sounds.ChangesKey.
}

// Continues reports whether a ledger knows all that an earlier one did. If not, what it does not name may never have been deleted.
func (h History) Continues(earlier History) bool {
	return earlier == History{} || h.Fork == earlier.Fork && h.Changes >= earlier.Changes
}

const historyForm = "%q %d\n"

func (f *Folder) historyPath() string { return filepath.Join(f.dir, "history") }

// History is zero for a folder that has none yet. One that cannot be read is continued by no other.
func (f *Folder) History() (h History) {
	text, err := os.ReadFile(f.historyPath())
	if errors.Is(err, os.ErrNotExist) {
		return h
	}
	if _, err := fmt.Sscanf(string(text), historyForm, &h.Fork, &h.Changes); err != nil {
		return History{Changes: -1}
	}
	return h
}

// SetHistory returns once that is durable.
func (f *Folder) SetHistory(h History) error {
	if h == (History{}) {
		return f.dispose(f.historyPath(), Deleted)
	}
	return durable.WriteFile(f.historyPath(), fmt.Appendf(nil, historyForm, h.Fork, h.Changes), 0o600)
}

// Fate is what becomes of sound that leaves the folder.
type Fate bool

// Only an operator deletes what is SetAside.
const (
	Deleted  Fate = false
	SetAside Fate = true
)

// AsideDir has what was SetAside.
func (f *Folder) AsideDir() string { return filepath.Join(f.dir, "aside") }

// HasAside reports whether anything is there.
func (f *Folder) HasAside() bool {
	dir, err := os.Open(f.AsideDir())
	if err != nil {
		return false
	}
	defer dir.Close()
	_, err = dir.ReadDir(1)
	return !errors.Is(err, io.EOF)
}

func (f *Folder) dispose(path string, fate Fate) (err error) {
	if fate == Deleted {
		err = os.Remove(path)
	} else if err = durable.MkdirAll(f.AsideDir(), 0o700); err == nil {
		err = durable.Rename(path, filepath.Join(f.AsideDir(), filepath.Base(path)))
	}
	if isDamage(err) { // It is gone, or nobody can read it.
		return nil
	}
	return err
}

// CopyAside is for a file that the folder must keep too.
func (f *Folder) CopyAside(file sounds.File, c Copy) error {
	audio, err := os.ReadFile(f.path(file, c.spare))
	if isDamage(err) {
		return nil
	}
	if err := errors.Join(err, durable.MkdirAll(f.AsideDir(), 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(f.AsideDir(), file.Name()), audio, 0o600)
}
