package archive

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

const (
	askRetention probe.Method[struct{}, time.Duration] = "/retention"

	retentionPatience = time.Second
)

// Keeping stops a member from deleting records that another keeps, so that all list the same whatever their settings.
type Keeping struct {
	// Own is this member's retention. 0 keeps records for ever.
	Own     time.Duration
	Probe   *probe.Client
	Members func() []cluster.Member
	Log     *slog.Logger

	warned bool
}

// Serve makes a member's probe port tell its retention.
func (k *Keeping) Serve(mux *http.ServeMux) {
	askRetention.Serve(mux, func(context.Context, struct{}) (time.Duration, error) { return k.Own, nil })
}

// Retention returns the longest retention among the members that answer, or 0 unless a majority do.
func (k *Keeping) Retention(ctx context.Context) time.Duration {
	members, answers, longest := k.Members(), 0, k.Own
	for member, theirs := range askRetention.Each(ctx, k.Probe, members, retentionPatience, struct{}{}) {
		if answers++; longest == 0 || theirs != 0 && theirs <= longest {
			continue
		}
		if longest = theirs; !k.warned {
			k.warned = true
			k.Log.Warn("another member keeps call records for longer, and this one follows it; give each the same records.retention_days", "member", member.Name)
		}
	}
	if answers <= len(members)/2 {
		return 0
	}
	return longest
}
