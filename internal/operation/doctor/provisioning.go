package doctor

import (
	"context"
	"time"

	"stayline/internal/operation/admin/api"
)

func (e *exam) provisioning(ctx context.Context, node *api.Client) {
	const check = "provisioning"
	if e.running == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	warnings, err := api.Fetch[api.Page[string]](ctx, node, api.Request{Path: "/v1/warnings"})
	if err != nil {
		e.note(Warning, check, "it could not be checked: %v", err)
	}
	for _, warning := range warnings.Items {
		e.note(Warning, check, "%s", warning)
	}
}
