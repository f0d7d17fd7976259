package tape

import "slices"

// opening holds a message's first packets for as long as they come faster than they were said. The first places all the rest,
// and only the end of a stalled link's backlog tells when that was sent.
type opening struct {
	held backlog
	over bool
}

// pass takes a turn's packets, and returns those that can be placed. It leaves out what was sent before the message began.
func (o *opening) pass(packets backlog, more bool) backlog {
	if o.over || len(o.held)+len(packets) == 0 {
		return packets
	}
	isFirst, all := len(o.held) == 0, slices.Concat(o.held, packets)
	arrival := all[0].arrival
	backdateFirstRun(all)
	rushing := arrival-all[0].arrival > mostLead
	if rushing {
		all = slices.DeleteFunc(all, func(p heard) bool { return p.arrival < 0 })
	}
	if more && (isFirst || rushing) && len(all) < maxWaiting {
		o.held = all
		return nil
	}
	o.held, o.over = nil, true
	return all
}

// backdateFirstRun moves arrivals back to when the packets were sent at the latest, across short pauses and up to the first jump.
func backdateFirstRun(b backlog) {
	last := 0
	for ; last+1 < len(b) && b[last+1].continues(b[last]); last++ {
		if ahead := b[last+1].aheadOf(b[last]); ahead < 0 || ahead > slip {
			break
		}
	}
	for i := last; i > 0; i-- {
		b[i-1].arrival = min(b[i-1].arrival, b[i].arrival-b[i].aheadOf(b[i-1]))
	}
}
