package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records/billing"
)

const progressEvery, messagesProgressEvery = 100_000, 10_000

// Summary says what a backup holds.
type Summary struct {
	Tenants, Records, Messages, Recordings int
	// Lost has the keys of the messages and greetings that were left out, because no copy of their sound is left.
	Lost []string
	// LacksSettings says that a node of level 2 was asked for the notes without sound, which it cannot list apart.
	LacksSettings bool
	// CompleteUntil is the time before which every call that ended is among the records.
	CompleteUntil time.Time
}

// Save writes a backup of a running cluster. It calls progress now and then with what it has so far.
func Save(ctx context.Context, client *api.Client, to File, withVoicemail bool, progress func(Summary)) (Summary, error) {
	identity, err := identify(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	if identity.Level > level.Highest {
		return Summary{}, fmt.Errorf("the cluster is at level %d, which this build does not know; take the backup with the cluster's release", identity.Level)
	}
	complete, err := api.Fetch[api.Completeness](ctx, client, api.Request{Path: "/v1/records/complete"})
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{CompleteUntil: complete.Until}
	err = write(to, func(file *writer) error {
		err := client.Stream(ctx, api.Request{Path: "/v1/export/complete"}, func(body io.Reader) (err error) {
			summary.Tenants, err = file.begin(header{Format: format + int(identity.Level), Cluster: identity.ID, LaterSecrets: identity.Others, CompleteUntil: complete.Until, ID: rand.Text()}, body)
			return err
		})
		if err != nil {
			return err
		}
		for record, err := range client.EachRecord(ctx, billing.Period{Zone: time.UTC}, nil) {
			if err == nil {
				err = file.add(record)
			}
			if err != nil {
				return err
			}
			summary.count(progress)
		}
		if identity.Level >= level.Two {
			err := summary.saveNotes(notesOf(ctx, client, withVoicemail), file, progress)
			if summary.LacksSettings = identity.Level == level.Two && refusesWithoutSound(err); err != nil && !summary.LacksSettings {
				return err
			}
		}
		after, err := identify(ctx, client)
		if err == nil && after.Level != identity.Level {
			err = errors.New("an upgrade was finished meanwhile; take the backup again")
		}
		return err
	})
	return summary, err
}

func (s *Summary) count(progress func(Summary)) {
	if s.Records++; s.Records%progressEvery == 0 {
		progress(*s)
	}
}

func identify(ctx context.Context, client *api.Client) (api.Identity, error) {
	return api.Fetch[api.Identity](ctx, client, api.Request{Path: "/v1/identity"})
}
