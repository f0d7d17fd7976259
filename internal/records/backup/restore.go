package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
func Restore(ctx context.Context, client *api.Client, path string, recordsOnly bool, progress func(Summary)) (Summary, error) {
	if present, err := os.Stat(path); err == nil && !present.Mode().IsRegular() {
		return Summary{}, FileError{fmt.Errorf("%s is not a plain file, and a backup is read twice; save it to one first", path)}
	}
	l := &loader{client: client, progress: progress}
	if archive.IsFile(path) {
		err := l.salvage(ctx, path, recordsOnly)
		return l.Summary, err
	}
	skipping := receiver{func(string, string) error { return ctx.Err() }, func(directory.Tenant) error { return ctx.Err() }}
	loading, provision := skipping, func() error { return nil }
	if recordsOnly {
		saved, err := read(path, skipping, func(entry) error { return ctx.Err() })
		if err == nil {
			_, err = l.admit(ctx, saved.header)
		}
		if err != nil {
			return Summary{}, err
		}
		l.CompleteUntil = saved.CompleteUntil
	} else {
		saved, wanted, err := rehearse(ctx, path)
		if err == nil {
			err = l.expectEmpty(ctx, saved.header, wanted)
		}
		if err != nil {
			return Summary{}, err
		}
		l.CompleteUntil, l.Tenants = saved.CompleteUntil, saved.tenants
		loading.audio = func(name, encoded string) error { return l.addSound(ctx, name, encoded) }
		provision = sync.OnceValue(func() error { return l.provision(ctx, wanted) })
	}
	_, err := read(path, loading, func(next entry) error {
		switch err := provision(); {
		case err != nil || next.Note != nil && recordsOnly:
			return err
		case next.Note != nil:
			return l.addNote(ctx, *next.Note)
		}
		return l.addRecord(ctx, next.Record)
	})
	if err == nil {
		err = provision()
	}
	if err == nil {
		err = l.flush(ctx)
	}
	return l.Summary, err
}

// rehearse refuses a file of which a cluster would refuse any part, and returns its provisioning.
func rehearse(ctx context.Context, path string) (contents, *directory.Snapshot, error) {
	rehearsal := directory.NewRehearsal()
	saved, err := read(path, receiver{
		func(name, encoded string) error { return cmp.Or(ctx.Err(), rehearsal.Audio(name, encoded)) },
		func(tenant directory.Tenant) error { return cmp.Or(ctx.Err(), rehearsal.Tenant(tenant)) },
	}, func(entry) error { return ctx.Err() })
	if err != nil {
		return saved, nil, err
	}
	wanted, err := rehearsal.Finish(saved.rest)
	if err != nil {
		return saved, nil, FileError{fmt.Errorf("nothing was restored: %s has provisioning that is not valid:\n%w", path, err)}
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

// admit refuses a backup from above the cluster's level, and returns the cluster's identity.
func (l *loader) admit(ctx context.Context, head header) (api.Identity, error) {
	identity, err := identify(ctx, l.client)
	if err == nil {
		err = identity.Level.Require(head.level(), "nothing was restored: this backup")
	}
	return identity, err
}

// expectEmpty refuses a cluster into which the backup must not be loaded.
func (l *loader) expectEmpty(ctx context.Context, head header, wanted *directory.Snapshot) error {
	identity, err := l.admit(ctx, head)
	if err != nil {
		return err
	}
	// A new store counts incarnations and epochs from 1 again. Only new keys keep what the old cluster's
	// servers, packets, nonces and tokens say from passing for current.
	if identity.SharesASecret(api.Identity{ID: head.Cluster, Others: head.LaterSecrets}) {
		return errors.New("nothing was restored: this cluster has the secret of the one that was backed up; " +
			"make a new cluster with `stayline init`, or add just the records with --records-only")
	}
	var present *survey
	err = l.client.Stream(ctx, api.Request{Path: "/v1/export/complete"}, func(body io.Reader) (err error) {
		present, err = surveyOf(body, wanted)
		return err
	})
	if err != nil {
		return err
	}
	return present.refusal()
}

// provision loads all that may name the sounds, which have been added.
func (l *loader) provision(ctx context.Context, wanted *directory.Snapshot) error {
	if err := l.flush(ctx); err != nil {
		return err
	}
	return load(wanted, partBytes, func(change directory.Change) error {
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
