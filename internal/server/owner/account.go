package owner

import (
	"time"

	"stayline/internal/cluster"
	"stayline/internal/server/takeover"
)

// noticeable is the shortest outage that gets an account. It is the longest gap that a drain may leave.
const noticeable = 200 * time.Millisecond

// accountFor tells operators of an outage that has just ended.
func (o *Owner) accountFor(since time.Time) {
	if o.Now().Sub(since) < noticeable {
		return
	}
	outage := cluster.Outage{Server: o.Name, From: since, Until: o.Now()}
	for _, c := range o.calls {
		if c.admitted() && !c.machine.Summary().Ended {
			outage.Calls++
		}
	}
	takeover.Accounts{Root: o.Root}.RecordOutage(outage)
}
