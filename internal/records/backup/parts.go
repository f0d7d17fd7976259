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
	// withMusic has the tenants whose music has arrived.
	withMusic map[string]bool
}

// surveyOf reads a cluster's complete export.
func surveyOf(export io.Reader, wanted *directory.Snapshot) (*survey, error) {
	s := &survey{wanted: wanted, withMusic: map[string]bool{}}
	rest, err := directory.ReadFile(json.NewDecoder(export), s)
	s.others += wanted.Lacks(rest)
	return s, err
}

func (*survey) Audio(string, string) error { return nil }

func (s *survey) Tenant(present directory.Tenant) error {
	if s.withMusic[present.Name] = present.Music != ""; present.Music == "" {
		wanted, _ := s.wanted.Tenant(present.Name)
		present.Music = wanted.Music
	}
	s.others += s.wanted.Lacks(directory.File{Tenants: []directory.Tenant{present}})
	return nil
}

// load makes the changes that bring the cluster all but the music, in parts of about so many bytes. It refuses a
// cluster that has anything but what an interrupted restore of the same backup has left.
func (s *survey) load(bytes int, change func(directory.Change) error) error {
	if s.others > 0 {
		return fmt.Errorf("nothing was restored: the cluster is not empty, and %d of its things would be changed or deleted", s.others)
	}
	return s.wanted.Parts(bytes, func(part directory.File, last bool) error {
		for i, tenant := range part.Tenants {
			if !s.withMusic[tenant.Name] {
				part.Tenants[i].Music = ""
			}
		}
		return change(directory.Change{File: part, Restored: true, Unfinished: !last})
	})
}
