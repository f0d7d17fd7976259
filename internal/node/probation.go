package node

import (
	"time"

	"stayline/internal/cluster"
	"stayline/internal/server/health"
)

const (
	// A new process is steady after firstSteady. One that was fenced while it ran had most likely only stalled, and
	// is steady again after againSteady.
	firstSteady = 10 * time.Second
	againSteady = 2 * time.Second
	// Unless its phones answer pings, only a server that holds addresses can test its way to them. If that is still cut, the
	// test silences their calls for 3 s, so it waits until a short cut is surely over.
	cutOffSteady = 20 * time.Second
	// Links are measured all through the wait, so it need not be as long as one that may end in such a test.
	lastSteady, lastCutOffSteady = 3 * time.Minute, 5 * time.Minute
	forgiveAfter                 = 10 * time.Minute
)

// probation says how long a fenced server's next incarnation waits for work. Each incarnation that is fenced within
// forgiveAfter makes that four times as long, so that a server that flaps does not keep taking work back.
type probation struct{ last time.Duration }

// next is called for each fenced incarnation, with how long it ran and its last entry.
func (p *probation) next(ran time.Duration, last cluster.Server) time.Duration {
	if ran > forgiveAfter {
		p.last = 0
	}
	if last.Standing == cluster.Parted && ran < p.last && p.last >= health.PartedProof {
		return p.last // The same cut has kept it from a lease.
	}
	least, most := againSteady, lastSteady
	if last.Standing == cluster.Parted {
		least = health.PartedProof
	} else if last.Ends.Silent() {
		least, most = cutOffSteady, lastCutOffSteady
	}
	p.last = min(max(4*p.last, least), most)
	return p.last
}
