package backup

import (
	"context"
	"errors"
	"io"
	"net/http"

	"stayline/internal/base/level"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// target is a cluster that may take a backup.
type target struct {
	api.Restoration
	client  *api.Client
	level   level.Level
	present *survey
}

// admit refuses a backup from above the cluster's level, and returns the cluster's identity.
func admit(ctx context.Context, client *api.Client, head header) (api.Identity, error) {
	identity, err := identify(ctx, client)
	if err == nil {
		err = identity.Level.Require(head.level(), "nothing was restored: this backup")
	}
	return identity, err
}

// claim refuses a cluster into which the backup must not be loaded. Any other takes no other backup from then on.
func claim(ctx context.Context, client *api.Client, saved contents, wanted *directory.Snapshot) (*target, error) {
	identity, err := admit(ctx, client, saved.header)
	if err != nil {
		return nil, err
	}
	// A new store counts incarnations and epochs from 1 again. Only new keys keep what the old cluster's
	// servers, packets, nonces and tokens say from passing for current.
	if identity.SharesASecret(api.Identity{ID: saved.Cluster, Others: saved.LaterSecrets}) {
		return nil, errors.New("nothing was restored: this cluster has the secret of the one that was backed up; " +
			"make a new cluster with `stayline init`, or add just the records with --records-only")
	}
	t := &target{Restoration: api.Restoration{Backup: saved.name()}, client: client, level: identity.Level}
	err = client.Stream(ctx, api.Request{Path: "/v1/export/complete"}, func(body io.Reader) (err error) {
		t.present, err = surveyOf(body, wanted)
		return err
	})
	if err == nil {
		err = t.present.refusal()
	}
	if err != nil {
		return nil, err
	}
	return t, t.mark(ctx)
}

// mark tells the cluster how far the restore has come, and learns how far an earlier run came.
func (t *target) mark(ctx context.Context) error {
	if t.level < level.Three {
		return nil
	}
	return t.client.Do(ctx, api.Request{Method: http.MethodPut, Path: "/v1/restore", Body: t.Restoration}, &t.Restoration)
}
