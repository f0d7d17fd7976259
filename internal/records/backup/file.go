// Package backup saves a cluster's provisioning, call records and voicemail to one file, and restores them into a new cluster.
package backup

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"stayline/internal/base/durable"
	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

const (
	// format is that of a cluster at the lowest level. Each level adds one, so that no build drops what it does not know.
	format            = 1
	provisioningField = "provisioning"
	noteField         = "note"
)

// header is the first line of a file, which is JSON lines under gzip. Each further line is an entry.
// The provisioning is in its field provisioningField, and is never in memory all at once.
// The gzip trailer is what tells a whole file from one that was cut short.
type header struct {
	Format        int       `json:"stayline_backup"`
	Cluster       string    `json:"cluster"`
	LaterSecrets  []string  `json:"later_secrets,omitempty"` // As api.Identity has them.
	CompleteUntil time.Time `json:"complete_until"`
	ID            string    `json:"id,omitempty"` // Random. Earlier releases wrote none.
}

// name tells the backup from every other.
func (h header) name() string {
	return fmt.Sprintf("%s (%s)", h.CompleteUntil.UTC().Format(time.RFC3339Nano), cmp.Or(h.ID, h.Cluster))
}

func (h header) level() level.Level { return level.Level(h.Format - format) }

// entry is a call record, or else has a note.
type entry struct {
	records.Record
	Note *api.Note `json:"note"`
}

func (e entry) check() error {
	if e.Note != nil {
		return checkNote(*e.Note)
	}
	return e.Check()
}

// FileError says that a file is not a sound backup.
type FileError struct{ error }

// BadInput marks the error as the user's to mend.
func (FileError) BadInput() bool { return true }

// writer fills a file.
type writer struct {
	to     File
	file   *os.File
	packed *gzip.Writer
	finish func() error // It follows the last of packed.
	owners *owners
}

// start empties the file. Each start has a key of its own.
func (w *writer) start() error {
	_, sought := w.file.Seek(0, io.SeekStart)
	if err := errors.Join(sought, w.file.Truncate(0)); err != nil {
		return err
	}
	contents, finish, err := w.to.encrypting(w.file)
	if w.finish = finish; err == nil {
		w.packed, err = gzip.NewWriterLevel(contents, gzip.BestSpeed)
	}
	return err
}

// write replaces the file only once all of it is on disk. Only its owner can read it.
func write(to File, fill func(*writer) error) error {
	path := to.Path
	if present, err := os.Lstat(path); err == nil && !present.Mode().IsRegular() {
		return FileError{fmt.Errorf("%s is not a plain file, and a backup would take its place; name a plain file", path)}
	}
	opened := false
	err := durable.Write(path, 0o600, func(file *os.File) error {
		opened = true
		w := &writer{to: to, file: file}
		if err := w.start(); err != nil {
			return err
		}
		if err := fill(w); err != nil {
			return err
		}
		return cmp.Or(w.packed.Close(), w.finish())
	})
	if err != nil && !opened {
		return FileError{err}
	}
	return err
}

// begin writes the header, with the provisioning that it reads as JSON, in place of whatever the file holds. It returns
// the number of tenants.
func (w *writer) begin(head header, provisioning io.Reader) (int, error) {
	text, err := json.Marshal(head)
	if begun := w.owners != nil; err == nil && begun {
		err = w.start()
	}
	if err != nil {
		return 0, err
	}
	if _, err := fmt.Fprintf(w.packed, "%s,%q:", text[:len(text)-1], provisioningField); err != nil {
		return 0, err
	}
	w.owners = newOwners()
	out, count := directory.NewFileWriter(w.packed), 0
	rest, err := directory.ReadFile(json.NewDecoder(provisioning), receiver{out.Audio, func(tenant directory.Tenant) error {
		count++
		w.owners.add(tenant)
		return out.Tenant(tenant)
	}})
	w.owners.finish(rest)
	if err == nil {
		err = out.Finish(rest)
	}
	if err == nil {
		_, err = io.WriteString(w.packed, "}\n")
	}
	return count, err
}

func (w *writer) add(record records.Record) error { return json.NewEncoder(w.packed).Encode(record) }

// receiver makes a directory.Receiver of two functions.
type receiver struct {
	audio  func(name, encoded string) error
	tenant func(directory.Tenant) error
}

func (r receiver) Audio(name, encoded string) error { return r.audio(name, encoded) }
func (r receiver) Tenant(t directory.Tenant) error  { return r.tenant(t) }

// contents is what read does not pass on.
type contents struct {
	header
	rest    directory.File
	tenants int
	owners  *owners

	// Only a rehearsal gathers the notes without sound, and the prefixes of the recordings' later parts.
	settings []api.Note
	parted   map[string]bool
}

// read passes a file's music and tenants to a receiver, and then its entries to each.
func read(from File, to directory.Receiver, each func(entry) error) (head contents, err error) {
	path := from.Path
	file, err := os.Open(path)
	if err != nil {
		return head, FileError{err}
	}
	defer file.Close()
	packed, err := from.decrypting(file)
	if err != nil {
		return head, err
	}
	unpacked, err := gzip.NewReader(packed)
	if err != nil {
		return head, FileError{fmt.Errorf("%s is not a file as `stayline backup` writes it: %w", path, err)}
	}
	damaged := func(line int, err error) error {
		return FileError{fmt.Errorf("%s is damaged or cut short, at line %d: %w", path, line, err)}
	}
	lines, pieces := json.NewDecoder(unpacked), map[string]bool{}
	head.owners = newOwners()
	var stopped error
	var names []string
	noting := receiver{func(name, encoded string) error {
		pieces[name], stopped = true, to.Audio(name, encoded)
		return stopped
	}, func(tenant directory.Tenant) error {
		head.tenants++
		head.owners.add(tenant)
		names = append(names, tenant.Sounds()...)
		stopped = to.Tenant(tenant)
		return stopped
	}}
	err = directory.DecodeAround(lines, &head.header, map[string]func() error{provisioningField: func() (err error) {
		head.rest, err = directory.ReadFile(lines, noting)
		return err
	}})
	switch missing := slices.IndexFunc(names, func(name string) bool { return !pieces[name] }); {
	case stopped != nil:
		return head, stopped
	case err != nil:
		return head, damaged(1, err)
	case head.Format < format || head.Format > format+int(level.Highest):
		return head, FileError{fmt.Errorf("%s has backup format %d, but this build reads up to %d", path, head.Format, format+level.Highest)}
	case missing >= 0:
		return head, damaged(1, fmt.Errorf("it lacks the music %q", names[missing]))
	}
	head.owners.finish(head.rest)
	for line := 2; ; line++ {
		var next entry
		err := lines.Decode(&next)
		if errors.Is(err, io.EOF) {
			return head, nil
		}
		if err == nil {
			err = next.check()
		}
		if err != nil {
			return head, damaged(line, err)
		}
		if next.Note != nil && !head.owners.own(next.Note.Key) {
			continue // Earlier releases saved such notes.
		}
		if err := each(next); err != nil {
			return head, err
		}
	}
}
