package call

import (
	"time"

	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// Stranded returns the record of a stored call that no server will run again, and that has none yet.
// It bills the ends until the call was last known to run.
func Stranded(stored []byte, lastAlive, now time.Time) (*records.Record, error) {
	decoded, err := Decode(stored)
	c, ok := decoded.(*call)
	if !ok {
		return nil, err
	}
	if !c.Ended {
		c.endBy(liveness.Moment{Earliest: lastAlive, At: lastAlive, Latest: txn.Latest(lastAlive, now)})
		c.noteEnd(routing.ServerLost)
	}
	c.billUntilEnd()
	record := c.giveRecord()
	record.Cause = routing.ServerLost.Cause // Even if it had ended, its owner was still waiting for evidence.
	return record, nil
}
