package delivery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"stayline/internal/base/trouble"
	"stayline/internal/base/webhook"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/recording/catalog"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
)

const recordingsFull, recordingsFilling trouble.Kind = "recordings_full", "recordings_filling"

func (c Config) catalog() catalog.Catalog {
	return catalog.Catalog{Notebook: c.Mailboxes.Notebook, Files: c.Mailboxes.Files}
}

// finish makes the recording of a call that has ended. It reads the draft itself, since the call's last write has changed that.
func (d *deliverer) finish(ctx context.Context, key string) error {
	page, err := d.Copy.Find(ctx, notes.Named(key))
	if len(page.Notes) == 0 {
		return err
	}
	draft, readable := recording.ReadDraft(page.Notes[0])
	if !readable {
		return unreadable(key)
	}
	now := d.Now()
	assembly := draft.Assemble(now)
	assembly.Level = d.level()
	save := func(ctx context.Context, file sounds.File, audio []byte) error {
		return d.Recordings.Make(ctx, client.Making{File: file, Draft: draft, At: media.InstantOf(now)}, audio)
	}
	parts, ended := assembly.Parts(), assembly.Ended
	// Only a whole recording frees room, so the first parts of many must not use up what is left.
	if full, _ := d.Copy.Find(ctx, notes.Named(sounds.UnavailableKey)); len(full.Notes) > 0 && len(parts) > 1 {
		d.cramped.Lock()
		defer d.cramped.Unlock()
	}
	for _, id := range parts {
		join := func(chunks []sounds.Chunk) []byte { return assembly.Join(id, chunks) }
		if _, err := d.seal(ctx, material{id, join, ended, save, assembly.Length(), parts[1:], d.awaits(true)}); err != nil {
			return err
		}
		ended = nil
	}
	tenant, known := d.Directory().Tenant(draft.Tenant.Name)
	done, err := d.commit(ctx, assembly.Close(d.Now(), tenant.RecordingWebhook != "" || !known))
	if done {
		finished.Inc()
	}
	return err
}

// expiredRecordings returns the deletions of those that ended before a time.
func (e *expirer) expiredRecordings(ctx context.Context, tenant notes.Tenant, limit time.Time) (txns []notes.Txn, _ error) {
	for note, err := range ledger.EachNote(ctx, e.Copy, recording.Prefix(tenant)) {
		r, _ := recording.Read(note)
		if err != nil || !r.Began().Before(limit) || len(txns) == 20*batchSize {
			return txns, err
		}
		if r.Ended().Before(limit) {
			var later notes.Page
			if query, some := r.LaterParts(); some { // A copy that has the recording has its parts.
				if later, err = e.Copy.Find(ctx, query); err != nil {
					return txns, err
				}
			}
			txns = append(txns, r.Delete(later.Notes))
		}
	}
	return txns, nil
}

func (e *expirer) checkQuota(ctx context.Context, tenant notes.Tenant, settings directory.Tenant) {
	page, _ := e.Copy.Find(ctx, notes.Named(recording.UsedKey(tenant))) // If it fails, so does the round.
	switch used, quota := notes.Count(page.Value(recording.UsedKey(tenant))), settings.RecordingQuota(); {
	case used >= quota:
		e.Troubles.Raise(recordingsFull, fmt.Sprintf("the calls of %s are not recorded, because its recordings fill its recording_mb", tenant.Name))
	case sounds.Filling(used, quota):
		e.Troubles.Raise(recordingsFilling, fmt.Sprintf("the recordings of %s take %d%% of its recording_mb, beyond which its calls are not recorded", tenant.Name, used/(quota/100)))
	}
}

// hooks tells the tenants' webhooks of their recordings.
func (c Config) hooks(tasks *sync.WaitGroup) *sender {
	return &sender{Config: c, box: recording.Hooks, slots: make(chan struct{}, 32), tasks: tasks, trouble: "recording_webhook_failing", waiting: waitingHooks, tries: hookTries, prepare: c.prepareHook}
}

func (c Config) prepareHook(ctx context.Context, item outbox.Item) (*outgoing, error) {
	r, err := c.catalog().At(ctx, item.About)
	if errors.Is(err, catalog.ErrNone) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	dir, err := c.Latest(ctx)
	if err != nil {
		return nil, err
	}
	tenant, _ := dir.Tenant(r.Tenant.Name)
	if tenant.RecordingWebhook == "" || r.Tenant.Deleted(dir) {
		return nil, nil
	}
	body, err := json.Marshal(r.Shown())
	to := webhook.Receiver{URL: tenant.RecordingWebhook, Secret: tenant.RecordingWebhookSecret}
	return &outgoing{
		what: "the recording_webhook of " + tenant.Name, id: r.ID, since: r.Ended(), receiver: tenant.Name,
		send: func(ctx context.Context) error { return to.Post(ctx, r.ID.String(), body) },
	}, err
}
