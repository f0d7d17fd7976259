package traffic

import (
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/trace"
)

const (
	// slotRest keeps a slot from its next call until the cluster has surely heard that the last one left.
	slotRest = 40 * time.Second
	// musicPackets show that a call is parked, where the answer to its REFER was lost.
	musicPackets = 10
)

// parking is a call's passage through a slot: a phone transfers it there, and a while later a colleague dials the slot.
type parking struct {
	listener // The party that is parked.
	by       *end
	slot     string
	log      func(status int)
	cancel   func()

	parked      bool
	retrieval   *call // The colleague's, while it is being placed.
	hangUpAfter bool
}

func (c *call) park() {
	t, by := c.traffic, c.phoneEnd()
	if t.slots[c.tenant] == nil {
		t.slots[c.tenant] = t.Population.Tenants[c.tenant].Slots()
	}
	if by == nil || len(t.slots[c.tenant]) == 0 {
		return
	}
	p := &parking{listener: listener{end: c.other(by)}, by: by, slot: t.slots[c.tenant][0], log: by.signal("park")}
	c.solo, t.slots[c.tenant] = p, t.slots[c.tenant][1:]
	c.stopAudio()
	by.Refer(p.slot, nil)
	p.watch(p.Stream.Counts().Music, time.Now().Add(transferorWaits))
}

// watch takes the parked party's word for the result.
func (p *parking) watch(music uint64, until time.Time) {
	p.cancel = p.talk.traffic.after(referDoubt, func() {
		switch {
		case p.Stream.Counts().Music > music+musicPackets:
			p.succeed()
		case time.Now().After(until):
			p.fail(0)
		default:
			p.watch(music, until)
		}
	})
}

func (p *parking) notified(e *end, status int) {
	switch {
	case e != p.by || p.parked || status == 0:
	case status >= 300:
		p.fail(status)
	default:
		p.succeed()
	}
}

func (p *parking) succeed() {
	t := p.talk.traffic
	p.cancel()
	p.log(sip.StatusOK)
	p.parked, p.by.leaving = true, true
	p.by.HangUp(trace.Transferred)
	p.cancel = t.after(t.World.Between(shortestHold, longestHold), p.retrieve)
	if p.changed(p.end); p.hangUpAfter {
		p.hangUp()
	}
}

func (p *parking) fail(status int) {
	p.log(status)
	if p.finish(); p.hangUpAfter {
		p.talk.hangUp()
	} else {
		p.by.resume()
	}
}

func (p *parking) finish() {
	c, t := p.talk, p.talk.traffic
	p.cancel()
	p.stop()
	c.solo, c.actedAt = nil, time.Now()
	t.after(slotRest, func() { t.slots[c.tenant] = append(t.slots[c.tenant], p.slot) })
}

func (p *parking) changed(*end) {
	if p.parked && p.talk.Audio {
		p.start(joinGrace, func(cue.Cue) {})
	}
}

func (p *parking) retrieve() {
	c, t := p.talk, p.talk.traffic
	if d := t.idlePhone(c.tenant, nil); d != nil {
		p.retrieval = t.dial(intent{kind: trace.Retrieval, plan: trace.Answer}, route{tenant: c.tenant, from: d, number: p.slot, answered: true})
	}
	retrieval := p.retrieval
	if retrieval == nil {
		p.cancel = t.after(resumeRetry, p.retrieve)
		return
	}
	p.stop()
	taker := retrieval.pair[0]
	audio.Introduce(p.Stream, taker.Stream)
	retrieval.Parent = c.ID
	retrieval.consulted = func() {
		switch p.retrieval = nil; {
		case c.solo != solo(p):
			taker.HangUp(trace.HungUp)
		case retrieval.talking():
			p.handOver(retrieval, taker)
		case p.hangUpAfter:
			p.hangUp()
		default:
			p.listener = listener{end: p.end}
			p.changed(p.end)
			p.cancel = t.after(resumeRetry, p.retrieve)
		}
	}
}

// handOver puts the colleague in the place of the phone that parked the call.
func (p *parking) handOver(retrieval *call, taker *end) {
	c := p.talk
	p.finish()
	retrieval.Joined, taker.talk, c.acting = true, c, false
	if c.pair[0] == p.by {
		c.pair[0] = taker
	} else {
		c.pair[1] = taker
	}
	if c.expectAudio(joinGrace); p.hangUpAfter {
		c.traffic.after(joinGrace, c.hangUp)
	}
}

// excuses lets the cluster hang up on the phone that parks the call.
func (p *parking) excuses(e *end) bool {
	switch {
	case e == p.by && !p.parked && e.Cause == trace.RemoteBye:
		p.succeed()
		return true
	case e == p.end || e == p.by && !p.parked:
		p.finish()
	}
	return false
}

func (p *parking) hangUp() {
	if p.hangUpAfter = true; p.parked && p.retrieval == nil {
		p.HangUp(trace.HungUp)
	}
}
