package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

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
func Restore(ctx context.Context, client *api.Client, path string, recordsOnly bool, progress func(records int)) (Summary, error) {
	l := &loader{client: client, progress: progress}
	if archive.IsFile(path) {
		err := l.salvage(ctx, path, recordsOnly)
		return l.Summary, err
	}
	skipAudio := func(string, string) error { return ctx.Err() }
	head, err := read(path, skipAudio, func(records.Record) error { return ctx.Err() })
	if err != nil {
		return Summary{}, err
	}
	l.CompleteUntil = head.CompleteUntil
	audio := skipAudio
	if !recordsOnly {
		if err := l.provision(ctx, head); err != nil {
			return l.Summary, err
		}
		l.Tenants = len(head.Provisioning.Tenants)
		audio = func(name, encoded string) error { return l.addMusic(ctx, head.Provisioning.Tenants, name, encoded) }
	}
	if _, err = read(path, audio, func(record records.Record) error { return l.addRecord(ctx, record) }); err == nil {
		err = l.flush(ctx)
	}
	return l.Summary, err
}

// loader sends music and records in requests of bounded size.
type loader struct {
	Summary
	client   *api.Client
	progress func(records int)

	// These wait for the next flush.
	music   directory.File
	records []json.RawMessage
	bytes   int
}

// provision loads all but the music, which follows.
func (l *loader) provision(ctx context.Context, head header) error {
	identity, err := identify(ctx, l.client)
	if err != nil {
		return err
	}
	// A new store counts incarnations and epochs from 1 again. Only new keys keep what the old cluster's
	// servers, packets, nonces and tokens say from passing for current.
	if identity.SharesASecret(api.Identity{ID: head.Cluster, Others: head.LaterSecrets}) {
		return errors.New("nothing was restored: this cluster has the secret of the one that was backed up; " +
			"make a new cluster with `stayline init`, or add just the records with --records-only")
	}
	present, err := api.Fetch[directory.File](ctx, l.client, api.Request{Path: "/v1/export"})
	if err != nil {
		return err
	}
	loaded := map[string]string{} // By a restore that was interrupted.
	for _, tenant := range present.Tenants {
		loaded[tenant.Name] = tenant.Music
	}
	file := head.Provisioning
	file.Tenants = slices.Clone(file.Tenants)
	for i, tenant := range file.Tenants {
		if loaded[tenant.Name] != tenant.Music {
			file.Tenants[i].Music = ""
		}
	}
	return loadParts(file.Parts(partBytes), present, func(change directory.Change, dryRun bool) (directory.Diff, error) {
		changed, err := l.client.ChangeWith(ctx, change, dryRun, func(string) {})
		return changed.Diff, err
	})
}

func (l *loader) addMusic(ctx context.Context, tenants []directory.Tenant, name, encoded string) error {
	for _, tenant := range tenants {
		if tenant.Music == name {
			tenant.Phones, tenant.Groups, tenant.Numbers = nil, nil, nil
			l.music.Tenants = append(l.music.Tenants, tenant)
		}
	}
	if l.music.Audio == nil {
		l.music.Audio = map[string]string{}
	}
	l.music.Audio[name] = encoded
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
	if len(l.music.Tenants) > 0 {
		_, err = l.client.Change(ctx, directory.Change{File: l.music})
	}
	if err == nil && len(l.records) > 0 {
		err = l.client.Do(ctx, api.Request{Method: http.MethodPost, Path: "/v1/records", Body: l.records}, nil)
	}
	l.music, l.records, l.bytes = directory.File{}, nil, 0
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
