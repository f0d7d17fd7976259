package call_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/queue"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// countEvents follows a tenant, and returns a function that counts its events of one type.
func (w *world) countEvents(tenant string) func(string) int {
	w.view.Followed = map[string]cluster.Followed{tenant: {Until: math.MaxInt64}}
	return func(kind string) int { return strings.Count(w.eventsOf(tenant), kind) }
}

func (w *world) isBusy(agent string) bool {
	return slices.ContainsFunc(w.calls(), func(h *hosted) bool {
		return slices.Contains(w.stored[h.id].uses, call.Scope(notes.Tenant{Name: "acme"}.Agent(agent)))
	})
}

func TestAPickerAtAnotherTenantCountsAsTheListedAgent(t *testing.T) {
	scripted(t, func(w *world) {
		w.withBureau(nil)
		rung, a := w.neighbour("300"), w.carrier("second").Dial(queueNumber)
		w.hint(bureau)
		w.rings(rung)
		picker := w.retrieve(a, w.neighbour("301"), "*8")
		expect(w, "that the agent is busy", w.isBusy(bureau), true)
		picker.HangUp()
		w.expectVisits(a, "[answered "+bureau+" 0 0]")
	})
}

func TestAnAgentIsBusyInAnyCall(t *testing.T) {
	t.Run("at another tenant", func(t *testing.T) {
		scripted(t, func(w *world) {
			w.withBureau(nil)
			w.connect(w.phone("100"), bureau, w.neighbour("300"))
			expect(w, "that it is busy", w.isBusy(bureau), true)
		})
	})
	t.Run("older than the first queue", func(t *testing.T) {
		scripted(t, func(w *world) {
			w.connect(w.phone("101"), outside, w.carrier("first"))
			w.withQueue(directory.Queue{})
			w.wait(6 * time.Second)
			expect(w, "that both are busy", w.isBusy("101") && w.isBusy(outside), true)
		})
	})
}

func TestAnOfferThatRingsUntilTheOverflowIsMissed(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{MaxWaitSeconds: 10})
		w.phone("101")
		w.carrier("second").Dial(queueNumber)
		w.hint("101")
		w.wait(15 * time.Second)
		expect(w, "that the agent has rested", w.restOf("101").Since != 0, true)
	})
}

func TestAStayGoesThroughAnAttendedTransfer(t *testing.T) {
	for name, answered := range map[string]bool{"while it waits": false, "to its agent": true} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withQueue(directory.Queue{})
				events, desk, agent := w.countEvents("acme"), w.phone("100"), w.phone("101")
				a, held := w.connect(w.carrier("second"), reception, desk)
				consultation := desk.Dial("600")
				w.wait(11 * time.Second)
				ticket := w.tickets()[0].Key
				if answered {
					w.serve(consultation, agent)
				}
				held.TransferTo(consultation)
				if w.clears(held, consultation); !answered {
					expect(w, "the place", w.tickets()[0].Key, ticket)
					w.serve(a, agent)
				}
				w.wait(21 * time.Second)
				expect(w, "the agents that have finished", events("agent.finished"), 0)
				a.HangUp()
				w.expectVisits(a, "[answered 101 10 20]")
				w.expectVisits(consultation, "[]")
				expect(w, "the callers", w.countOf(queue.Joined), 1)
				for _, kind := range []string{"queue.joined", "queue.left", "agent.answered", "agent.finished"} {
					expect(w, kind, events(kind), 1)
				}
			})
		})
	}
}

func TestFullQueuesTurnACallerAwayOnceEach(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			for _, way := range [][2]string{{"600", "601"}, {"601", "602"}, {"602", "600"}} {
				t.Queues = append(t.Queues, directory.Queue{Extension: way[0], Agents: []directory.Destination{"101"}, MaxWaiting: 1, Overflow: directory.Destination(way[1])})
			}
		})
		desk := w.phone("100")
		for _, extension := range []string{"600", "601", "602"} {
			w.hearsMusic(desk.Dial(extension))
		}
		a := desk.Dial("600")
		w.told(a, "unavailable")
		expect(w, "the stays", len(w.recordOf(a).Queues), 3)
	})
}

func TestAHoldInAPromptPutsNothingOff(t *testing.T) {
	t.Run("an overflow", func(t *testing.T) {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{MaxWaitSeconds: 10, AnnounceSeconds: 30})
			a := w.phone("100").Dial("600")
			w.told(a, "you_are_next")
			a.Hold(true)
			w.turnedAway(a, "no_answer")
		})
	})
	t.Run("the end of a permission", func(t *testing.T) {
		scripted(t, func(w *world) {
			w.withRooms()
			w.connect(w.carrier("second"), reception, w.phone("100"))
			boss := w.listenIn(w.phone("103"))
			boss.Hold(true)
			w.withRooms(func(t *directory.Tenant) { t.Phones[3].Supervisor = nil })
			w.turnedAway(boss, "barred")
		})
	})
}

func TestACallerWhoHangsUpOnHearingARefusalHasItsCause(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms(func(t *directory.Tenant) { t.Rooms[1].MaxParties = 1 })
		w.meet(w.phone("100").Dial("801"))
		a := w.phone("101").Dial("801")
		w.told(a, "room_full")
		a.HangUp()
		w.turnedAway(a, "room_full")
	})
}

func TestACallStaysAtATenantWhileItsPhonesRingInTurn(t *testing.T) {
	scripted(t, func(w *world) {
		w.withBureau(func(_, next *directory.Tenant) { next.Phones[0].Forward = &directory.Forward{Busy: "301"} })
		events, first, second := w.countEvents("next"), w.neighbour("300"), w.neighbour("301")
		a := w.phone("100").Dial(bureau)
		w.rings(first).Refuse(486, "")
		w.rings(second).Refuse(486, "")
		w.clears(a)
		expect(w, "the starts", events("call.started"), 1)
		expect(w, "the ends", events("call.ended"), 1)
	})
}

func TestAPriorityNumberCountsAfterATransfer(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{PriorityNumbers: []string{reception}})
		_, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		desk.Transfer("600")
		w.clears(desk)
		ticket, _ := w.tickets()[0].Holder()
		expect(w, "the rank", queue.Rank(queue.Ticket(ticket).Place()[:1]), queue.Preferred)
	})
}

func TestACallerMayReturnToAFullQueueAfterADeskHasRung(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(func(t *directory.Tenant) {
			t.Queues = append(t.Queues, directory.Queue{Extension: "600", Agents: []directory.Destination{"101"}, MaxWaiting: 1, Overflow: "560"})
			t.Groups = append(t.Groups, directory.Group{Extension: "560", Members: []directory.Destination{"102"}, RingSeconds: 5, NoAnswer: "600"})
		})
		callers, desk := w.phone("100"), w.phone("102")
		first := callers.Dial("600")
		w.hearsMusic(first)
		second := callers.Dial("600")
		w.rings(desk)
		first.HangUp()
		w.wait(15 * time.Second)
		expect(w, "the caller", second.State, calltest.Up)
	})
}
