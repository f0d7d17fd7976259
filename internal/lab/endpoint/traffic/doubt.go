package traffic

import (
	"time"

	"stayline/internal/lab/trace"
)

// doubtPoll is how soon two people notice that they hear each other.
const doubtPoll = 100 * time.Millisecond

// giveUp fails a transfer of which no result has come. The cluster may make an attended one all the same, before it has the
// transferor's BYEs. So that stays in doubt until the transferee or the colleague has gone, or the two are found to be joined.
func (x *transfer) giveUp(status int) {
	if !x.current() {
		return
	}
	x.givenUp = true
	if c := x.call; x.consultation != nil {
		c.doubted = x
		c.traffic.after(doubtPoll, x.watch)
	}
	x.fail(status)
}

// mayYetBeMade reports whether the two whom the transfer would join are still there, and nothing else has become of their call.
func (x *transfer) mayYetBeMade() bool {
	c := x.call
	return c.doubted == x && c.transfer == nil && c.Lost == "" && x.target.Up() && c.other(x.by).Up()
}

func (x *transfer) watch() {
	c := x.call
	switch transferee := c.other(x.by); {
	case c.doubted != x:
	case !x.mayYetBeMade():
		c.doubted = nil
		c.finish()
	case transferee.Stream.HasHeard(x.target.Stream) || x.target.Stream.HasHeard(transferee.Stream):
		x.madeLate()
	default:
		c.traffic.after(doubtPoll, x.watch)
	}
}

// dismisses reports whether an end's going shows that the transfer was made after all.
func (x *transfer) dismisses(e *end) bool {
	return e == x.by && e.Cause == trace.RemoteBye && x.mayYetBeMade()
}

// madeLate has the call go on between the two, who are judged like any others. If the transferor has hung up, so will they.
func (x *transfer) madeLate() {
	c := x.call
	c.stopAudio()
	x.hangUpAfter = !c.talking()
	c.doubted, c.Ended, x.consultation.Ended = nil, 0, 0
	x.handOver()
}
