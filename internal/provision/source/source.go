// Package source turns an operator's files into changes, and the cluster's objections back into lines of them.
package source

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"stayline/internal/base/yamlfile"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// Source is a file that has been read.
type Source struct {
	Change directory.Change
	// Ignored lists the columns of a CSV file that mean nothing to the import.
	Ignored []string
	// Format names the system whose export the file is, if it is one.
	Format string
	// Notes say which of an export's rows and settings are left out. The change's warnings add those that only the cluster can tell.
	Notes []string
	at    func(path, message string) error
}

// Explain gives a refusal's causes their file and line.
func (s *Source) Explain(err error) error {
	refusal, refused := errors.AsType[*api.Error](err)
	if !refused || len(refusal.Errors) == 0 {
		return err
	}
	var located []error
	for _, cause := range refusal.Errors {
		located = append(located, s.at(cause.Location, cause.Message))
	}
	return fmt.Errorf("%s\n%w", refusal.Detail, errors.Join(located...))
}

// YAML reads what `stayline apply` takes, with the WAV files that it names.
func YAML(path string) (*Source, error) {
	file, text, err := yamlfile.LoadLong(path, "tenants", func(file *directory.File) *[]directory.Tenant { return &file.Tenants })
	if err != nil {
		return nil, err
	}
	if err := file.NoteGiven(func(given *directory.GivenFile) error { return text.Reread(given) }); err != nil {
		return nil, err
	}
	names := map[string]string{} // By WAV file.
	for i, tenant := range file.Tenants {
		file.Tenants[i] = tenant.WithSounds(func(field, sound string) string {
			if namesNoFile(sound, file) || err != nil {
				return sound
			}
			if name, named := strings.CutPrefix(sound, namedSound); named {
				return name
			}
			if names[sound] == "" {
				if names[sound], err = addSound(&file, filepath.Dir(path), sound); err != nil {
					err = text.At(fmt.Sprintf("tenants.%d.%s", i, field), fmt.Sprintf("cannot use %s: %v", sound, err))
				}
			}
			return names[sound]
		})
	}
	if err != nil {
		return nil, err
	}
	return &Source{Change: directory.Change{File: file}, at: func(place, message string) error {
		if inFile, ok := strings.CutPrefix(place, "file."); ok {
			return text.At(inFile, message)
		}
		return &yamlfile.Error{File: path, Message: message}
	}}, nil
}

// namedSound stands before any name but a directory.StoredSound that the cluster has, since that would pass for a WAV file's.
const namedSound = "named:"

// namesNoFile reports whether a sound's name is the same in a YAML file as in the cluster.
func namesNoFile(sound string, file directory.File) bool {
	_, given := file.Audio[sound]
	return given || strings.HasPrefix(sound, directory.StoredSound)
}

func addSound(file *directory.File, folder, path string) (name string, err error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(folder, path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return file.AddSound(content)
}
