package warden

import (
	"errors"

	"stayline/internal/base/clock"
	"stayline/internal/cluster/lease"
)

// grant is the grantor's program.
func grant(p *program) error {
	grantor, err := lease.NewGrantor(lease.GrantorConfig{
		Name: p.Name, Endpoint: p.Endpoint, Secret: p.secret, Dropped: &p.tally.Dropped,
		OnEffects: func(effects lease.GrantorEffects) {
			r := report{Silent: effects.Silent, Installed: effects.Installed}
			if effects.Changed != (lease.Length{}) {
				r.Length = &effects.Changed
			}
			p.tell(r)
		},
	})
	if err != nil {
		return err
	}
	p.tell(report{Ready: true, RealTime: p.realTime})
	for socket, deadline := grantor.FD(), grantor.Deadline(); ; {
		o, err := p.await(socket, deadline)
		now := clock.BootNow()
		switch state := p.node.look(now); {
		case errors.Is(err, errClosed) || state == gone:
			return nil
		case err != nil:
			return err
		case o != nil:
			grantor.SetView(o.view())
		case state != running:
			// A member that is frozen applies no fence, so it should not count towards a majority.
			socket, deadline = -1, now.Add(lookEvery)
			continue
		}
		grantor.Step()
		socket, deadline = grantor.FD(), grantor.Deadline()
	}
}
