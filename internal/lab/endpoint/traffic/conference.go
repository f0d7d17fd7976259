package traffic

import (
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/trace"
)

const (
	// seatTime is how long a caller may take from its answer until it is heard in a mix, and markTime a new mark to be heard.
	seatTime, markTime = 3 * time.Second, time.Second
	mutingShare        = 0.3
	// mostParties leaves room for those who are still ringing, or whose BYE is on its way.
	mostParties = 190
)

// room is a tenant's conference. All must hear its chair, which shows that they are in one mix.
type room struct {
	mix     trace.CallID
	parties []*party
	chair   *party
	heard   bool // The chair has been speaking for long enough.
}

// party is a call in a room.
type party struct {
	listener
	room             *room
	seated, silenced bool
	muted            func(status int)
}

func (c *call) joinRoom() *party {
	t := c.traffic
	if t.rooms[c.tenant] == nil {
		t.rooms[c.tenant] = &room{mix: c.ID}
	}
	p := &party{listener: listener{end: c.pair[0]}, room: t.rooms[c.tenant]}
	c.Mix, p.room.parties = p.room.mix, append(p.room.parties, p)
	p.Stream.Say(audio.Murmur(c.tenant))
	return p
}

func (r *room) full() bool { return r != nil && len(r.parties) >= mostParties }

func (p *party) changed(*end) {
	started := p.started
	if p.start(0, p.heard); p.started && !started {
		p.call.traffic.after(seatTime, p.sit)
	}
}

func (p *party) sit() {
	t := p.call.traffic
	p.seated = true
	p.expect()
	if p.room.appoint(); t.chance(mutingShare) {
		t.within(p.call.length, p.mute)
	}
}

func (p *party) expect() {
	var wanted audio.Marks
	if p.room.heard && p.room.chair != p {
		wanted = audio.Lead
	}
	if p.seated && !p.Over() {
		p.Stream.Expect(wanted, audio.Lead|audio.Murmur(p.call.tenant))
	}
}

func (r *room) appoint() {
	next := slices.IndexFunc(r.parties, func(p *party) bool { return p.seated && !p.silenced })
	if r.chair != nil || next < 0 {
		return
	}
	chair := r.parties[next]
	r.chair = chair
	chair.Stream.Say(audio.Lead | audio.Murmur(chair.call.tenant))
	chair.call.traffic.after(markTime, func() {
		if r.chair == chair {
			r.expectChair(true)
		}
	})
}

func (r *room) expectChair(heard bool) {
	r.heard = heard
	for _, p := range r.parties {
		p.expect()
	}
}

func (p *party) mute() {
	if p.room.chair != p && !p.Over() {
		p.silenced, p.muted = true, p.begin("mute")
		p.press("*1", func() {})
	}
}

func (p *party) heard(sound cue.Cue) {
	if sound == cue.Muted && p.muted != nil {
		p.Stream.Say(audio.Unheard)
		p.muted(sip.StatusOK)
		p.muted = nil
	}
}

func (p *party) excuses(*end) bool {
	r := p.room
	if r.parties = slices.DeleteFunc(r.parties, func(other *party) bool { return other == p }); r.chair == p {
		r.chair = nil
		r.expectChair(false)
		r.appoint()
	}
	return false
}

func (p *party) hangUp() { p.HangUp(trace.HungUp) }
