package api

import (
	"context"
	"errors"
	"net/http"

	"stayline/internal/base/level"
)

// Upgraded is the outcome of finishing an upgrade.
type Upgraded struct {
	Level level.Level `json:"level"`
}

// FinishUpgrade raises the cluster's level. It may be repeated.
func (c *Client) FinishUpgrade(ctx context.Context) (Upgraded, error) {
	upgraded, err := Fetch[Upgraded](ctx, c, Request{Method: http.MethodPost, Path: "/v1/upgrade/finish"})
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Status == http.StatusNotFound {
		err = errors.New("the node that answered runs a release without levels; upgrade every node first")
	}
	return upgraded, err
}
