package call_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
)

const roomNumber = "+13125550800"

// withRooms gives the tenant a room with PINs and one without. 103 supervises 100, and 102 may listen to anybody.
func (w *world) withRooms(change ...func(*directory.Tenant)) {
	w.withMenus(append([]func(*directory.Tenant){func(t *directory.Tenant) {
		t.Rooms = []directory.Room{{Extension: "800", PIN: "1234", ModeratorPIN: "9876"}, {Extension: "801", MaxParties: 3}}
		t.Numbers = append(t.Numbers, directory.Number{Number: roomNumber, Destination: "800"})
		t.Phones[2].Supervisor = &directory.Supervisor{Agents: []string{"*"}, ListenOnly: true}
		t.Phones[3].Supervisor = &directory.Supervisor{Agents: []string{"100"}}
	}}, change...)...)
}

// serveSeats plays the router between calls, and the search for an agent's call.
func (w *world) serveSeats(request call.Request, later func(call.Event)) (served bool) {
	switch r := request.(type) {
	case call.Tell:
		w.after(time.Millisecond, func() {
			if h := w.hosted[r.To]; w.strikes(lostMessage) {
				w.steps++
			} else if h != nil {
				w.feed(h, call.Told{Message: r.Message})
			} else if w.gone[r.To] && r.Order != nil {
				later(call.Told{Message: r.Reply(r.To, order.Answer{Refusal: order.Ended})})
			}
		})
		return true
	case call.Ask:
		if r.Find == nil {
			return false
		}
		replied := call.Replied{Serial: r.Serial}
		for _, h := range slices.Backward(w.calls()) {
			if h.id > r.Find.After && slices.ContainsFunc(h.machine.Dialogs(), func(d lamps.Dialog) bool { return d.Phone == r.Find.Phone && !d.Early }) {
				replied.Found = h.id
			}
		}
		later(replied)
		return true
	}
	return false
}

// mayHear reports whether the anchors' orders let a mixer pass the speaker's voice to the listener.
func (w *world) mayHear(listener, speaker *calltest.Call) bool {
	to, _ := w.anchorOf(listener)
	from, _ := w.anchorOf(speaker)
	return to.Mix.ID == from.Mix.ID && to.Mix.At == from.Mix.At && to.Mix.Hears&from.Mix.Speaks != 0 && !to.Mute && !to.Music.On && !from.Holds
}

func (w *world) meet(parties ...*calltest.Call) {
	w.t.Helper()
	w.steadily("all to hear each other", func() bool {
		return !slices.ContainsFunc(parties, func(a *calltest.Call) bool {
			spec, _ := w.anchorOf(a)
			return spec.Prompt.Number != 0 || slices.ContainsFunc(parties, func(b *calltest.Call) bool { return !w.mayHear(a, b) })
		})
	})
}

// command presses keys that no prompt asks for, and again if a fault has swallowed them.
func (w *world) command(c *calltest.Call, keys, confirmation string) {
	w.t.Helper()
	before := len(w.said(c))
	confirmed := func() bool { return slices.Contains(w.said(c)[before:], confirmation) }
	if w.press(c, keys); !w.until(patience, confirmed) && w.fault != none {
		w.press(c, keys)
	}
	w.await(confirmation, confirmed)
}

func (w *world) enterRoom(c *calltest.Call, pin, next string) *calltest.Call {
	w.t.Helper()
	w.choose(c, "enter_room_pin", pin+"#", next)
	return c
}

func (w *world) turnedAway(c *calltest.Call, cause string) {
	w.t.Helper()
	w.until(3*patience, func() bool { return c.State == calltest.Down })
	expect(w, "the cause", w.recordOf(c).Cause, cause)
}

func (w *world) listenIn(from *end) *calltest.Call {
	w.t.Helper()
	c := from.Dial("*33100")
	w.told(c, "listening")
	return c
}

func (w *world) unsupervised(calls ...*calltest.Call) func() bool {
	return func() bool {
		return !slices.ContainsFunc(calls, func(c *calltest.Call) bool { spec, _ := w.anchorOf(c); return spec.Mix.Seated() })
	}
}

func init() { maps.Copy(kinds, rooms) }

var rooms = map[string]func(*world){
	"two open a room at once, and one is muted": func(w *world) {
		w.withRooms()
		a, b := w.phone("100").Dial("801"), w.phone("101").Dial("801")
		w.meet(a, b)
		w.command(a, "*1", "muted")
		w.wait(3 * time.Second)
		w.steadily("a mute", func() bool { return w.mayHear(a, b) && !w.mayHear(b, a) })
		w.command(a, "*1", "unmuted")
		w.meet(a, b)
	},
	"a moderator locks, mutes and removes": func(w *world) {
		w.withRooms()
		guest := w.enterRoom(w.carrier("second").Dial(roomNumber), "1234", "room_first")
		chair := w.enterRoom(w.phone("100").Dial("800"), "9876", "room_joined")
		w.command(chair, "*2", "room_locked")
		w.turnedAway(w.enterRoom(w.phone("101").Dial("800"), "1234", "room_locked"), "room_locked")
		w.command(chair, "*5", "others_muted")
		expect(w, "that the guest is heard", w.mayHear(chair, guest), false)
		w.command(chair, "*3", "last_removed")
		expect(w, "that the guest hears", w.mayHear(guest, chair), false)
		w.turnedAway(guest, "removed")
	},
	"a supervisor listens, joins and whispers": func(w *world) {
		w.withRooms()
		customer, agent := w.connect(w.carrier("second"), reception, w.phone("100"))
		boss := w.listenIn(w.phone("103"))
		w.steadily("both to be heard", func() bool { return w.mayHear(boss, customer) && w.mayHear(boss, agent) })
		expect(w, "that a listener is heard", w.mayHear(agent, boss) || w.mayHear(customer, boss), false)
		w.command(boss, "6", "joined_call")
		w.meet(customer, agent, boss)
		w.command(boss, "5", "whispering")
		expect(w, "that the customer hears a whisper", w.until(3*time.Second, func() bool { return w.mayHear(customer, boss) }), false)
		w.meet(agent, boss)
		w.talks(customer, agent)
		customer.HangUp()
		w.turnedAway(boss, "completed")
	},
}

func TestARoomsDoor(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		guesser := w.phone("101").Dial("800")
		for range 3 {
			w.enterRoom(guesser, "123", "wrong_pin")
		}
		w.turnedAway(guesser, "wrong_pin")

		var parties []*calltest.Call
		for _, extension := range []string{"100", "102", "103"} {
			parties = append(parties, w.phone(extension).Dial("801"))
		}
		w.meet(parties...)
		w.turnedAway(w.phone("120").Dial("801"), "room_full")
		parties[0].HangUp()
		w.meet(parties[1], w.phone("121").Dial("801"))

		deaf := w.phone("122")
		deaf.Codecs = []string{"18 G729/8000"}
		w.refused(deaf.Dial("801"), 488, "incompatible")
	})
}

func TestOnlyAModeratorLocksAndOnlyForOneMeeting(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		guest := w.enterRoom(w.phone("101").Dial("800"), "1234", "room_first")
		w.press(guest, "*2*3*5")
		chair := w.enterRoom(w.phone("100").Dial("800"), "9876", "room_joined")
		w.command(chair, "*2", "room_locked")
		second := w.enterRoom(w.phone("102").Dial("800"), "9876", "room_joined")
		w.meet(guest, chair, second)
		guest.Hold(true)
		w.command(chair, "*3", "last_removed")
		w.turnedAway(guest, "removed")
		w.command(chair, "*3", "invalid")
		chair.HangUp()
		second.HangUp()
		w.meet(w.enterRoom(w.phone("103").Dial("800"), "1234", "room_first"), w.enterRoom(w.phone("120").Dial("800"), "1234", "room_joined"))
	})
}

func TestAPartyTakesOrdersOnlyFromItsRoomsTenant(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(func(t *directory.Tenant) { t.Rooms[1].JoinMuted = true })
		a, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		desk.Transfer("801")
		w.told(a, "room_first muted")
		for i, given := range []order.Order{{Tenant: "next", To: "801"}, {Tenant: "acme", To: "800"}, {Tenant: "acme", To: "801"}} {
			given.Action = room.Unmute
			w.feed(w.calls()[0], call.Ordered{Order: given})
			expect(w, "the mute", w.calls()[0].machine.Summary().InRoom.Muted, i < 2)
		}
		w.told(a, "unmuted")
		w.meet(a)
	})
}

func TestRoomsAvoidFullMixers(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		fill := func(mix media.Mix) {
			server := w.view.Servers[w.view.Addresses[mix.At].Holder]
			expect(w, "that a full server was chosen", server.MixersFull, false)
			server.MixersFull = true
			w.view.Servers[server.Incarnation] = server
		}
		first := w.phone("100")
		fill(media.Mix{At: first.Flow.Local.Addr()})
		a := first.Dial("801")
		w.meet(a)
		spec, _ := w.anchorOf(a)
		fill(spec.Mix)
		w.turnedAway(w.phone("101").Dial("801"), "overloaded")
		w.meet(a)
	})
}

func TestSupervisingNeedsPermissionAllAlong(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		desk, boss, stranger := w.phone("100"), w.phone("103"), w.phone("700")
		stranger.caller.Tenant = "next"
		w.turnedAway(boss.Dial("*33100"), "not_found")
		customer, agent := w.connect(w.carrier("second"), reception, desk)
		w.refused(w.phone("101").Dial("*33100"), 403, "barred")
		w.refused(boss.Dial("*33101"), 403, "barred")
		w.refused(stranger.Dial("*33100"), 404, "not_found")
		agent.Transfer("*33100")
		w.notified(agent, "404")

		trainee := w.listenIn(w.phone("102"))
		w.command(trainee, "6", "listening")
		expect(w, "that a listener is heard", w.mayHear(agent, trainee), false)
		c := w.listenIn(boss)
		w.withRooms(func(t *directory.Tenant) { t.Phones[3].Supervisor = nil })
		w.turnedAway(c, "barred")

		w.wait(time.Minute)
		expect(w, "that the other still listens", w.mayHear(trainee, customer), true)
		trainee.HangUp()
		w.wait(30 * time.Second) // This world loses the last requests of a call that is done.
		w.await("the call to be an ordinary one again", w.unsupervised(customer, agent))
	})
}

func TestASupervisorHearsOnlyTheAgentsPresentCall(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		desk, boss, colleague := w.phone("100"), w.phone("103"), w.phone("101")
		for range 4 {
			waiting, held := w.connect(w.phone("120"), "100", desk)
			held.Hold(true)
			w.holds(held, waiting)
		}
		customer, agent := w.connect(w.carrier("second"), reception, desk)
		c := w.listenIn(boss)
		expect(w, "that the customer is heard", w.mayHear(c, customer), true)
		agent.Hold(true)
		w.holds(agent, customer)
		expect(w, "that the customer is heard on hold", w.mayHear(c, customer), false)
		agent.Transfer("101")
		next := w.rings(colleague)
		next.Answer()
		w.talks(customer, next)
		expect(w, "that the next call is left alone", w.unsupervised(customer, next)(), true)
		w.clears(c)

		w.connect(desk, "911", w.carrier("first"))
		w.turnedAway(boss.Dial("*33100"), "busy")
	})
}

func TestAPartyIsRecordedOnceItIsInItsRoom(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(func(t *directory.Tenant) { t.Record = "always" })
		a := w.phone("100").Dial("800")
		w.told(a, "enter_room_pin")
		expect(w, "the recordings of a PIN", w.tracksRunning(), 0)
		w.meet(w.enterRoom(a, "1234", "room_first"))
		expect(w, "the recordings", w.tracksRunning(), 1)
	})
}

func TestASupervisorStaysWithAnAgentWhoIsGivenACall(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		colleague := w.phone("101")
		first, customer := w.connect(colleague, outside, w.carrier("first"))
		consultation, agent := w.connect(colleague, "100", w.phone("100"))
		boss := w.listenIn(w.phone("103"))
		w.command(boss, "5", "whispering")
		first.TransferTo(consultation)
		w.wait(20 * time.Second)
		expect(w, "the supervisor's call", boss.State, calltest.Up)
		expect(w, "whom the supervisor hears", [2]bool{w.mayHear(boss, agent), w.mayHear(boss, customer)}, [2]bool{true, true})
		expect(w, "who hears the whisper", [2]bool{w.mayHear(agent, boss), w.mayHear(customer, boss)}, [2]bool{true, false})
	})
}
