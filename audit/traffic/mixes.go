package traffic

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

// hearing notes that since then each listener has had to hear the speaker, or with barred must not have.
func (c *call) hearing(from history.Time, barred bool, speaker *agent.Leg, listeners ...*agent.Leg) {
	for _, listener := range listeners {
		if listener != speaker {
			c.Hearings = append(c.Hearings, history.Hearing{Span: history.Span{From: from, To: history.Now()}, Listener: listener.ID, Speaker: speaker.ID, Barred: barred})
		}
	}
}

// finishAll ends calls side by side.
func (p *play) finishAll(calls ...*call) {
	var finishing sync.WaitGroup
	defer finishing.Wait()
	for _, c := range calls {
		own := p.newPlay(p.load, p.random.Uint64())
		finishing.Go(func() { own.finish(c) })
	}
}

// room has three parties meet. An operator mutes the first for a while.
func (p *play) room() {
	room := fmt.Sprint(firstRoom + p.office.rooms.Add(1)%places)
	var calls []*call
	var legs []*agent.Leg
	defer func() { p.finishAll(calls...) }()
	for _, tone := range p.office.nextTones() {
		c, _ := p.toService(room)
		c.tone, calls = tone, append(calls, c)
		if !p.enter(c) {
			return
		}
		legs = append(legs, c.a)
		p.pause(time.Second)
	}
	first, from := calls[0], history.Now()
	for i, c := range calls {
		if !c.granted(from, "a seat in "+room, p.hears(c, clearing, calls[(i+1)%len(calls)].tone)) {
			return
		}
	}
	meet := func(muted bool) {
		from := history.Now()
		p.pause(p.Talk / 2)
		for _, speaker := range legs {
			first.hearing(from, muted && speaker == first.a, speaker, legs...)
		}
	}
	meet(false)
	for _, muted := range []bool{true, false} {
		if !p.order(first, http.MethodPatch, fmt.Sprintf("/v1/tenants/%s/rooms/%s/meeting/parties/ID", first.Tenant, room), fmt.Sprintf(`{"muted": %t}`, muted)) {
			return
		}
		ordered := history.Now()
		agent.Sleep(p.life, time.Second) // it is out of the mix while it hears the confirmation
		if muted {
			first.hearing(ordered, true, first.a, legs...)
		}
		meet(muted)
	}
}

// whisper has a supervisor listen to a colleague's call, and then speak to the colleague alone.
func (p *play) whisper(desk *agent.Agent) {
	c, supervisor := p.inbound(p.office.tenant, desk), p.fromStaff("*33"+desk.User)
	tones := p.office.nextTones()
	c.tone, supervisor.tone = tones[0], tones[1]
	defer p.finish(c)
	if !p.ring(c) {
		return
	}
	colleague := tones[2]
	c.b.Hum(colleague)
	began := history.Now()
	if !p.accept(c, ringing) || !c.granted(began, "its callee's voice", p.hears(c, clearing, colleague)) {
		return
	}
	defer c.hearing(history.Now(), false, c.b, c.a)
	defer p.finish(supervisor)
	p.pause(moment)
	if !p.enter(supervisor) {
		return
	}
	defer c.hearing(began, true, supervisor.a, c.a)
	if !supervisor.granted(began, "the call to listen to", p.hears(supervisor, clearing, colleague)) {
		return
	}
	p.pause(p.Talk / 4)
	c.hearing(began, true, supervisor.a, c.b)
	if !supervisor.granted(began, "a whisper", p.await(supervisor, clearing, func() bool {
		supervisor.a.Press('5')
		return p.hears(supervisor, moment, history.Confirmation)
	})) {
		return
	}
	agent.Sleep(p.life, time.Second) // the prompt ends
	from := history.Now()
	p.pause(p.Talk)
	c.hearing(from, false, supervisor.a, c.b)
	c.hearing(from, false, c.a, c.b, supervisor.a)
	c.hearing(from, false, c.b, supervisor.a)
}
