package backup

import (
	"encoding/json"
	"fmt"
	"io"

	"stayline/internal/provision/directory"
)

// survey compares a cluster's provisioning with a backup's.
type survey struct {
	wanted *directory.Snapshot
	// others counts the things that a restore of this backup cannot have left.
	others int
}

// surveyOf reads a cluster's complete export.
func surveyOf(export io.Reader, wanted *directory.Snapshot) (*survey, error) {
	s := &survey{wanted: wanted}
	rest, err := directory.ReadFile(json.NewDecoder(export), s)
	s.others += wanted.Lacks(rest)
	return s, err
}

func (*survey) Audio(string, string) error { return nil }

func (s *survey) Tenant(present directory.Tenant) error {
	s.others += s.wanted.Lacks(directory.File{Tenants: []directory.Tenant{present}})
	return nil
}

// refusal is set for a cluster that has anything but what an interrupted restore of the same backup has left.
func (s *survey) refusal() error {
	if s.others > 0 {
		return fmt.Errorf("nothing was restored: the cluster is not empty, and %d of its things would be changed or deleted", s.others)
	}
	return nil
}

// load makes the changes that bring a cluster all but the sounds, in parts of about so many bytes.
func load(wanted *directory.Snapshot, bytes int, change func(directory.Change) error) error {
	return wanted.Parts(bytes, func(part directory.File, last bool) error {
		return change(directory.Change{File: part, Restored: true, Unfinished: !last})
	})
}
