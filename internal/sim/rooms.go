package sim

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

// Stories of rooms and supervisors, and the model of mixers. In an Office plan carol supervises alice.

const (
	openRoom, boardRoom = "800", "801"
	guestPIN, chairPIN  = "1234", "9876"
)

func provisionRooms(file *directory.File) {
	for t := range file.Tenants {
		tenant := &file.Tenants[t]
		tenant.Rooms = []directory.Room{{Extension: openRoom}, {Extension: boardRoom, PIN: guestPIN, ModeratorPIN: chairPIN}}
		for _, room := range tenant.Rooms {
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: numberOf(t, room.Extension), Destination: directory.Destination(room.Extension)})
		}
		boss := slices.IndexFunc(tenant.Phones, func(p directory.Phone) bool { return p.Extension == carol })
		tenant.Phones[boss].Supervisor = &directory.Supervisor{Agents: []string{alice}}
	}
}

var roomStories = map[string]func(*stage){"room": meetAndMute, "room-moderated": moderate, "supervised": supervise}

// RoomStories lists those of rooms and supervisors. They need an Office plan.
func RoomStories() []string { return slices.Sorted(maps.Keys(roomStories)) }

// DrawRooms is DrawAnswered with those stories. One seed in four loses a whole site instead.
func DrawRooms(seed uint64) Plan {
	plan, r := DrawAnswered(seed), rand.New(rand.NewPCG(seed, 38))
	if r.IntN(4) == 0 {
		plan = DrawSites(seed)
		plan.Office, plan.Unfinished = true, false
	}
	for i := range plan.Calls {
		plan.Calls[i] = pick(r, RoomStories()...)
	}
	return plan
}

// mixes reports whether the incarnation would send a mix for the address now.
func (in *incarnation) mixes(ip netip.Addr) bool {
	return in != nil && in.renewer.running() && in.open() && in.relays(ip)
}

// seatOf returns an end's anchor, and the mixer with which that exchanges packets now. Either may be nil.
func (w *world) seatOf(e *end) (*anchor, *incarnation) {
	in := w.routes[e.anchor.Addr()]
	a := in.forwarding(e.anchor)
	if a == nil || !a.Mix.Seated() || a.Remote != e.Stream.Local() {
		return nil, nil
	}
	at := a.Mix.Address(in.relay.view)
	mixer := w.incarnations[in.relayer(at)]
	if in.relays(at) {
		mixer = in
	}
	if !mixer.mixes(at) || !in.passesAudio(mixer.node) || mixer.relay.view.Fenced(in.self.Incarnation) || in.relay.view.Fenced(mixer.self.Incarnation) {
		return a, nil
	}
	return a, mixer
}

// mixed reports whether a mixer brings the speaker's voice to the listener.
func (w *world) mixed(listener, speaker *end) bool {
	to, mixer := w.seatOf(listener)
	from, same := w.seatOf(speaker)
	return mixer != nil && mixer == same && to.Mix.ID == from.Mix.ID && to.Mix.Hears&from.Mix.Speaks != 0 &&
		!from.Holds && !from.prompting(w.now) && !to.Mute && !to.Music.On && !to.prompting(w.now) && to.Codecs.Play != media.NoCodec
}

// forbid fails the run if the listener ever hears the speaker from now on.
func (s *stage) forbid(listener, speaker *end) {
	var check func()
	check = func() {
		if s.world.mixed(listener, speaker) {
			s.world.fail("%v overhears %v", listener, speaker)
		}
		if !listener.Over() && !speaker.Over() {
			s.world.after(packetTime, check)
		}
	}
	check()
}

// listenTo returns once the listener has heard the speaker for talkTime without a break. They must never be in two meetings.
func (s *stage) listenTo(listener, speaker *end) {
	w, brokenAt := s.world, s.world.now
	s.keep(listener, speaker, func() bool {
		to, one := w.seatOf(listener)
		from, other := w.seatOf(speaker)
		if one != nil && other != nil && one != other {
			w.fail("%v and %v are at two mixers", listener, speaker)
		}
		if to != nil && from != nil && (to.Mix.ID != from.Mix.ID || to.Mix.At != from.Mix.At) {
			s.broken("%v and %v are in two mixes", listener, speaker)
		}
		if !w.mixed(listener, speaker) {
			brokenAt = w.now
		}
		return brokenAt == w.now && (to == nil || from == nil || !to.prompting(w.now) && !from.prompting(w.now))
	}, func() bool { return w.now-brokenAt >= talkTime })
}

// seat is what the visitor's anchor has been ordered, which shows what a prompt that a fault swallowed would have said.
func (v *visitor) seat() media.Mix {
	if a, _ := v.world.seatOf(v.end); a != nil {
		return a.Mix
	}
	return media.Mix{}
}

func (s *stage) enter(from *party, room, pin string) *visitor {
	v := s.visit(from, room)
	v.reply(replies{"enter_room_pin": pin + "#"}, func() bool { return v.hears("room_locked")() || v.seat().Hears != 0 })
	return v
}

// command presses keys until they have their effect. They are not pressed again while the first may still be on its way.
func (v *visitor) command(keys string, done func() bool) {
	for !done() {
		v.stay(v.fed)
		v.keyIn(v.end, keys)
		pressed := v.world.now
		v.stay(func() bool { return done() || v.overdue(max(pressed, v.world.faults.lastAt), 8*time.Second) })
	}
}

func meetAndMute(s *stage) {
	first, second := s.dial(s.alice, openRoom), s.dial(s.carrier, openRoom)
	s.connected(first)
	s.connected(second)
	third := s.enter(s.bob, openRoom, "")
	s.listenTo(first, second)
	s.listenTo(second, third.end)
	third.command("*1", func() bool { return third.seat().Hears != 0 && third.seat().Speaks == 0 })
	s.forbid(first, third.end)
	s.forbid(second, third.end)
	s.listenTo(third.end, first)
	first.HangUp(trace.HungUp)
	s.listenTo(third.end, second)
	second.HangUp(trace.HungUp)
	third.HangUp(trace.HungUp)
}

func moderate(s *stage) {
	chair, guest := s.enter(s.alice, boardRoom, chairPIN), s.enter(s.carrier, boardRoom, guestPIN)
	s.listenTo(guest.end, chair.end)
	chair.command("*3", func() bool { return chair.hears("last_removed")() || guest.times("room_removed") > 0 || guest.Over() })
	s.forbid(guest.end, chair.end)
	guest.isDismissed()
	chair.stay(chair.fed)
	chair.HangUp(trace.HungUp)
}

func supervise(s *stage) {
	customer, agent := s.call(s.carrier, alice, s.alice)
	boss := s.visit(s.carol, "*33"+alice)
	s.rivals = append(s.rivals, customer, agent) // The supervisor's call ends with theirs.
	boss.stay(func() bool { return boss.times("failure")+boss.times("not_on_call") > 0 || boss.seat().Hears != 0 })
	s.hope(boss.seat().Hears != 0, "the agent's call is found")
	boss.command("6", func() bool { return boss.seat().Speaks == media.Floor })
	s.listenTo(customer, boss.end)
	boss.command("5", func() bool { return boss.seat().Speaks == media.Whisper })
	s.forbid(customer, boss.end)
	s.listenTo(agent, boss.end)
	s.listenTo(boss.end, customer)
	boss.HangUp(trace.HungUp)
	s.talk(customer, agent)
	s.hangUp(customer, agent)
}
