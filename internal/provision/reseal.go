package provision

import (
	"context"
	"time"

	"stayline/internal/base/clock"
)

// Reseal returns once no chunk is sealed under a retired secret, or when ctx ends. Any number of nodes may run it at once.
func (p *Provisioning) Reseal(ctx context.Context) {
	if p.sealer.name == "" || len(p.config.Secret.Accepted()) > 1 {
		return // The secret has never changed, or some nodes may still seal under the other.
	}
	for ctx.Err() == nil {
		err := p.reseal(ctx)
		if err == nil {
			return
		}
		p.config.Log.Info("the provisioning is not sealed under the new secret yet", "reason", err)
		clock.Pause(ctx, time.Second)
	}
}

func (p *Provisioning) reseal(ctx context.Context) error {
	base, err := p.refresh(ctx)
	if err != nil || base.Sealed == p.sealer.name || len(base.Chunks) == 0 {
		return err
	}
	if err := p.write(ctx, base, base.snapshot, receipt{}, Options{reseal: true}); err != nil {
		return err
	}
	return p.sweep(ctx)
}
