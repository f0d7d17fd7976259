package traffic

import (
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/trace"
)

const (
	shortestTransferRing, longestTransferRing = 500 * time.Millisecond, 2 * time.Second
	shortestConsultation, longestConsultation = time.Second, 4 * time.Second
	// transferorWaits is how long a transferor waits for the result of its REFER.
	transferorWaits = 15 * time.Second
	// referDoubt is how long the lab waits to see whether a REFER whose connection broke had arrived.
	referDoubt = 2 * time.Second
	// joinGrace lets a slow end answer the re-INVITE that a transfer may need.
	joinGrace = time.Second
)

// transfer is a call's passage from one phone to a colleague.
type transfer struct {
	call         *call
	by           *end
	to           *desk
	target       *end  // The colleague's end, once it has answered.
	consultation *call // Nil for a blind transfer.
	log          func(status int)
	stopTimer    func()

	referred    bool
	rang        bool // The colleague has been invited.
	reported    bool // The cluster has said that the transfer is done, or has hung up on the transferor.
	givenUp     bool // The transferor has stopped waiting for its result.
	hangUpAfter bool
}

func (c *call) newTransfer(kind string) *transfer {
	by := c.phoneEnd()
	if by == nil {
		return nil
	}
	to := c.traffic.idlePhone(c.tenant, nil)
	if to == nil {
		return nil
	}
	c.transfer = &transfer{call: c, by: by, to: to, log: by.signal(kind), stopTimer: func() {}}
	return c.transfer
}

func (x *transfer) current() bool { return x.call.transfer == x }

func (c *call) transferBlind() {
	if x := c.newTransfer("blind_transfer"); x != nil {
		c.stopAudio()
		c.reserve(x.to)
		x.refer()
	}
}

// ring takes the INVITE of a blind transfer.
func (x *transfer) ring(e *end) {
	t := x.call.traffic
	if e.Accept(e.use(), false); e.Over() {
		return
	}
	x.rang = true
	audio.Introduce(x.call.other(x.by).Stream, e.Stream)
	t.after(t.World.Between(shortestTransferRing, longestTransferRing), func() {
		switch {
		case !e.Ringing():
		case x.givenUp: // If it is over for any other reason, the cluster must cancel the ringing.
			e.Reject(sip.StatusTemporarilyUnavailable)
		case x.current() && x.target == nil:
			x.target = e
			e.Answer()
		}
	})
}

func (c *call) transferAttended() {
	x := c.newTransfer("attended_transfer")
	if x == nil {
		return
	}
	x.by.hold(x.consult, func() { x.fail(0) })
}

func (x *transfer) consult() {
	c, t := x.call, x.call.traffic
	if !x.current() {
		return
	}
	x.to = t.idlePhone(c.tenant, nil) // The first one may have been called meanwhile.
	if r, ok := colleagues(x.by.desk, x.to); ok {
		ring := t.World.Between(shortestTransferRing, longestTransferRing)
		x.consultation = t.dial(intent{kind: trace.Consultation, plan: trace.Answer, ringFor: ring}, r)
	}
	consultation := x.consultation
	if consultation == nil {
		x.fail(0)
		return
	}
	consultation.Parent = c.ID
	x.stopTimer = t.after(transferorWaits, func() { x.fail(0) })
	consultation.consulted = func() {
		x.stopTimer()
		if !consultation.talking() {
			x.fail(consultation.Status)
			return
		}
		x.stopTimer = t.after(t.World.Between(shortestConsultation, longestConsultation), x.referToConsulted)
	}
}

func (x *transfer) referToConsulted() {
	consultation := x.consultation
	if !x.current() || !consultation.talking() {
		x.fail(0)
		return
	}
	x.target = consultation.pair[1]
	audio.Introduce(x.call.other(x.by).Stream, x.target.Stream)
	consultation.stopAudio()
	consultation.transfer = x // So that it excuses the BYE of the replaced leg.
	x.refer()
}

func (x *transfer) refer() {
	x.referred = true
	if x.consultation != nil {
		x.by.Refer(x.to.User, x.consultation.pair[0].Leg)
	} else {
		x.by.Refer(x.to.User, nil)
	}
	x.stopTimer = x.call.traffic.after(transferorWaits, func() {
		// A result that was lost on the way leaves the colleague's word as the best there is.
		if x.target != nil && x.target.Up() && (x.consultation == nil || x.reported) {
			x.succeed()
		} else {
			x.giveUp(0)
		}
	})
}

func (x *transfer) notified(status int) {
	switch {
	case status == 0: // The cluster may have taken the REFER all the same, and then the transfer goes on.
		x.call.traffic.after(referDoubt, func() {
			if !x.rang && !x.reported {
				x.giveUp(sip.StatusServiceUnavailable)
			}
		})
	case status >= 300:
		x.fail(status)
	default:
		x.reported = true
		x.check()
	}
}

// excuses says whether an end's going is part of the transfer: the cluster may hang up on the transferor first.
func (x *transfer) excuses(e *end) bool {
	if !x.referred || e.Cause != trace.RemoteBye || e.desk != x.by.desk {
		return false
	}
	e.leaving, x.reported = true, true
	x.check()
	return true
}

func (x *transfer) check() {
	if x.current() && x.reported && x.target != nil && x.target.Up() {
		x.succeed()
	}
}

// end reports whether the transfer was still going on.
func (x *transfer) end(status int) bool {
	if !x.current() {
		return false
	}
	x.stopTimer()
	x.call.transfer = nil
	if x.consultation != nil {
		x.consultation.transfer = nil
	}
	x.call.release()
	x.log(status)
	return true
}

func (x *transfer) succeed() {
	if x.end(sip.StatusOK) {
		x.handOver()
	}
}

// handOver puts the colleague in the transferor's place.
func (x *transfer) handOver() {
	c := x.call
	c.pair[slices.Index(c.pair[:], x.by)] = x.target
	x.target.talk = c
	leaving := []*end{x.by}
	if consultation := x.consultation; consultation != nil {
		consultation.Joined = true
		leaving = append(leaving, consultation.pair[0])
	}
	for _, e := range leaving {
		e.leaving = true
		e.HangUp(trace.Transferred)
	}
	c.acting = false
	c.expectAudio(joinGrace)
	if x.hangUpAfter {
		c.traffic.after(joinGrace, c.hangUp)
	}
}

// fail returns the call to the transferor, if that is still there.
func (x *transfer) fail(status int) {
	c := x.call
	if !x.end(status) {
		return
	}
	if consultation := x.consultation; consultation != nil {
		consultation.consulted = func() {}
		if own := consultation.pair[0]; own.Up() {
			own.HangUp(trace.HungUp)
		} else if own.leaving {
			consultation.abandoned(own)
		} else {
			consultation.hangUp()
		}
	}
	switch {
	case x.by.leaving:
		c.abandoned(x.by)
	case x.hangUpAfter:
		c.hangUp()
	default:
		x.by.resume()
	}
}

// abandoned loses a call whose transferor was hung up on though the transfer failed.
func (c *call) abandoned(transferor *end) {
	if c.talking() {
		c.left(transferor)
	}
	c.finish()
}
