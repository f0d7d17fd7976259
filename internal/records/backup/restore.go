package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/records/archive"
)

// requestBytes is the size at which a request is sent. With one more record or piece of music it is still well within the API's limits.
const requestBytes = 8 << 20

// partBytes is the same for the provisioning. It is larger, since each change rebuilds the whole directory.
const partBytes = 32 << 20

// Restore checks the whole file, and then loads it into a cluster that has no other provisioning. With
// recordsOnly it adds just the records, to any cluster, and the file may also be a stopped member's archive.
// A restore that was interrupted can be run again.
func Restore(ctx context.Context, client *api.Client, from File, recordsOnly bool, progress func(Summary)) (Summary, error) {
	if present, err := os.Stat(from.Path); err == nil && !present.Mode().IsRegular() {
		return Summary{}, FileError{fmt.Errorf("%s is not a plain file, and a backup is read twice; save it to one first", from.Path)}
	}
	l := &loader{client: client, progress: progress}
	if archive.IsFile(from.Path) {
		err := l.salvage(ctx, from.Path, recordsOnly)
		return l.Summary, err
	}
	restore := l.restoreAll
	if recordsOnly {
		restore = l.restoreRecords
	}
	err := restore(ctx, from)
	if err == nil {
		err = l.flush(ctx)
	}
	return l.Summary, err
}

func skipping(ctx context.Context) receiver {
	return receiver{func(string, string) error { return ctx.Err() }, func(directory.Tenant) error { return ctx.Err() }}
}

func (l *loader) restoreRecords(ctx context.Context, from File) error {
	first := firstCalls{}
	saved, err := read(from, skipping(ctx), func(next entry) error {
		first.add(next.Record)
		return ctx.Err()
	})
	if err == nil {
		_, err = admit(ctx, l.client, saved.header)
	}
	if err == nil {
		err = first.keepFromNamesakes(ctx, l.client, saved.rest.FormerTenants)
	}
	if err != nil {
		return err
	}
	l.CompleteUntil = saved.CompleteUntil
	_, err = read(from, skipping(ctx), func(next entry) error {
		if next.Note != nil {
			return nil
		}
		return l.addRecord(ctx, next.Record)
	})
	return err
}

func (l *loader) restoreAll(ctx context.Context, from File) error {
	saved, wanted, err := rehearse(ctx, from)
	if err != nil {
		return err
	}
	to, err := claim(ctx, l.client, saved, wanted)
	if err == nil && !to.Settled {
		err = l.settle(ctx, to, saved.settings)
	}
	if err != nil {
		return err
	}
	l.CompleteUntil, l.Tenants = saved.CompleteUntil, saved.tenants
	loading, provision := skipping(ctx), sync.OnceValue(func() error { return l.provision(ctx, to.present) })
	loading.audio = func(name, encoded string) error { return l.addSound(ctx, name, encoded) }
	_, err = read(from, loading, func(next entry) error {
		switch err := provision(); {
		case err != nil:
			return err
		case next.Note == nil:
			return l.addRecord(ctx, next.Record)
		}
		// A recording that was deleted during the backup may have left parts, which nothing would ever delete.
		if prefix, isPart := partPrefix(*next.Note); isSetting(*next.Note) || isPart && !saved.parted[prefix] {
			return nil
		}
		return l.addNote(ctx, *next.Note)
	})
	if err != nil {
		return err
	}
	return provision()
}

// isSetting reports whether a note has no sound, not even in later parts.
func isSetting(note api.Note) bool { return len(note.Audio) == 0 && laterParts(note).Limit == 0 }

// settle puts queues' counts, PINs and agents' statuses in place, before the provisioning lets any call use or change them.
func (l *loader) settle(ctx context.Context, to *target, settings []api.Note) error {
	for _, note := range settings {
		if err := l.addNote(ctx, note); err != nil {
			return err
		}
	}
	if err := l.flush(ctx); err != nil {
		return err
	}
	to.Settled = true
	return to.mark(ctx)
}

// rehearse refuses a file of which a cluster would refuse any part, and returns its provisioning.
func rehearse(ctx context.Context, from File) (contents, *directory.Snapshot, error) {
	rehearsal, parted := directory.NewRehearsal(), map[string]bool{}
	var settings []api.Note
	saved, err := read(from, receiver{
		func(name, encoded string) error { return cmp.Or(ctx.Err(), rehearsal.Audio(name, encoded)) },
		func(tenant directory.Tenant) error { return cmp.Or(ctx.Err(), rehearsal.Tenant(tenant)) },
	}, func(next entry) error {
		switch {
		case next.Note == nil:
		case isSetting(*next.Note):
			settings = append(settings, *next.Note)
		case laterParts(*next.Note).Limit > 0:
			parted[laterParts(*next.Note).Prefix] = true
		}
		return ctx.Err()
	})
	if err != nil {
		return saved, nil, err
	}
	saved.settings, saved.parted = settings, parted
	wanted, err := rehearsal.Finish(saved.rest)
	if err != nil {
		return saved, nil, FileError{fmt.Errorf("nothing was restored: %s has provisioning that is not valid:\n%w", from.Path, err)}
	}
	return saved, wanted, nil
}

// loader sends sounds, records and notes in requests of bounded size.
type loader struct {
	Summary
	client   *api.Client
	progress func(Summary)

	// These wait for the next flush.
	sounds  map[string]string
	records []json.RawMessage
	notes   []api.Note
	bytes   int
}

// provision loads all that may name the sounds, which have been added.
func (l *loader) provision(ctx context.Context, present *survey) error {
	if err := l.flush(ctx); err != nil {
		return err
	}
	return present.load(partBytes, func(change directory.Change) error {
		_, err := l.client.Change(ctx, change)
		return err
	})
}

func (l *loader) addSound(ctx context.Context, name, encoded string) error {
	if l.sounds == nil {
		l.sounds = map[string]string{}
	}
	l.sounds[name] = encoded
	return l.added(ctx, len(encoded))
}

func (l *loader) addRecord(ctx context.Context, record records.Record) error {
	text, err := json.Marshal(record)
	if err != nil {
		return err
	}
	l.records = append(l.records, text)
	l.count(l.progress)
	return l.added(ctx, len(text))
}

func (l *loader) added(ctx context.Context, bytes int) error {
	if l.bytes += bytes; l.bytes < requestBytes {
		return nil
	}
	return l.flush(ctx)
}

func (l *loader) flush(ctx context.Context) (err error) {
	if len(l.sounds) > 0 {
		_, err = l.client.Change(ctx, directory.Change{File: directory.File{Audio: l.sounds}, Restored: true, Unfinished: true})
	}
	if err == nil && len(l.records) > 0 {
		err = l.client.Do(ctx, api.Request{Method: http.MethodPost, Path: "/v1/records", Body: l.records}, nil)
	}
	if err == nil && len(l.notes) > 0 {
		err = l.sendNotes(ctx)
	}
	l.sounds, l.records, l.notes, l.bytes = nil, nil, nil, 0
	return err
}

// salvage adds the records of an archive. It may be the only copy, so damage does not keep the rest from being added.
func (l *loader) salvage(ctx context.Context, path string, recordsOnly bool) error {
	if !recordsOnly {
		return FileError{fmt.Errorf("%s is a member's archive, which has no provisioning; add its records with --records-only", path)}
	}
	damaged, err := archive.Salvage(ctx, path, func(record records.Record) error { return l.addRecord(ctx, record) })
	if err == nil {
		err = l.flush(ctx)
	}
	if err == nil && damaged {
		err = fmt.Errorf("%s is damaged: the %d records that can be read are added, and others may be missing", path, l.Records)
	}
	return err
}
