package warden

import (
	"errors"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster/lease"
)

// From gatherFrom servers on, several renewals come in each gatherFor. The grantor then wakes by its timer alone, which also
// spares the senders the cost of waking it.
const gatherFrom, gatherFor = 16, time.Millisecond

// grant is the grantor's program.
func grant(p *program) error {
	grantor, err := lease.NewGrantor(lease.GrantorConfig{
		Name: p.Name, Endpoint: p.Endpoint, Secret: p.secret, Dropped: &p.tally.Dropped,
		OnEffects: func(effects lease.GrantorEffects) {
			p.tell(report{Silent: effects.Silent, Installed: effects.Installed, Given: effects.Changed, Loans: effects.Loans})
		},
	})
	if err != nil {
		return err
	}
	p.tell(report{Ready: true, RealTime: p.realTime})
	gathers := false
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
			gathers = len(o.Servers) >= gatherFrom
		case state != running:
			// A member that is frozen applies no fence, so it should not count towards a majority.
			socket, deadline = -1, now.Add(lookEvery)
			continue
		}
		grantor.Step()
		if socket, deadline = grantor.FD(), grantor.Deadline(); gathers {
			socket, deadline = -1, now.Add(gatherFor)
		}
	}
}
