package backup

import (
	"encoding/json"
	"fmt"
	"io"

	"stayline/internal/provision/directory"
)

// survey compares a cluster's provisioning with a backup's.
type survey struct{ *directory.Comparison }

// surveyOf reads a cluster's complete export.
func surveyOf(export io.Reader, wanted *directory.Snapshot) (*survey, error) {
	s := &survey{directory.Compare(wanted)}
	rest, err := directory.ReadFile(json.NewDecoder(export), s)
	s.Finish(rest)
	return s, err
}

// refusal is set for a cluster that has anything but what an interrupted restore of the same backup has left.
func (s *survey) refusal() error {
	if s.Others > 0 {
		return fmt.Errorf("nothing was restored: the cluster is not empty, and %d of its things would be changed or deleted, such as %s; "+
			"make a new cluster with `stayline init`", s.Others, s.FirstOther)
	}
	if s.Stranger != "" {
		return fmt.Errorf("nothing was restored: this cluster and the backup differ in what was deleted of tenant %s, "+
			"so its messages and recordings would be lost; make a new cluster with `stayline init`", s.Stranger)
	}
	return nil
}

// load makes the changes that bring the cluster all but the sounds, in parts of about so many bytes.
func (s *survey) load(bytes int, change func(directory.Change) error) error {
	return s.Remainder(bytes, func(part directory.File, last bool) error {
		return change(directory.Change{File: part, Restored: true, Unfinished: !last})
	})
}
