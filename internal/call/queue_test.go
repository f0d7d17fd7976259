package call_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/call/queue"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// The simulation has the dispatcher, the real ledger and the faults. Here the test sends the hints.

const (
	queueNumber = "+13125550600"
	// placedID is that of a call that the cluster begins.
	placedID = "0000000000000000000000cb"
)

func (w *world) withQueue(q directory.Queue) {
	q.Extension, q.Name, q.Agents = "600", "Support", []directory.Destination{"101", "102", outside}
	w.withMenus(func(t *directory.Tenant) {
		t.Queues, t.Numbers = []directory.Queue{q}, append(t.Numbers, directory.Number{Number: queueNumber, Destination: "600", Name: "Dentist"})
	})
}

func (w *world) tickets() []notes.Note {
	return w.books.read(notes.Query{Prefix: notes.HoldKey(notes.LinePrefix), Limit: 10}).Notes
}

func (w *world) restOf(agent string) notes.Rest {
	return notes.ReadRest(w.books.notes[notes.RestKey(notes.Tenant{Name: "acme"}.Agent(agent))])
}

// hint offers the first ticket to an agent.
func (w *world) hint(agent string) {
	w.t.Helper()
	w.await("a ticket", func() bool { return len(w.tickets()) > 0 })
	ticket, id := w.tickets()[0].Holder()
	hint := queue.Hint{Ticket: queue.Ticket(ticket), Agents: []queue.Agent{{Name: agent, Rest: w.restOf(agent)}}}
	if request, is := queue.ReadRequest(w.tickets()[0]); is {
		id = placedID
		w.feed(w.host(id, call.New(id)), call.CallingBack{Callback: queue.Callback{Hint: hint, Request: request}})
		return
	}
	w.feed(w.hosted[id], call.Hinted{Hint: hint})
}

func (w *world) serve(caller *calltest.Call, agent *end) *calltest.Call {
	w.t.Helper()
	w.hint(agent.User)
	b := w.rings(agent)
	b.Answer()
	w.talks(caller, b)
	return b
}

func (w *world) expectVisits(caller *calltest.Call, want string) {
	w.t.Helper()
	var got []any
	for _, v := range w.recordOf(caller).Queues {
		got = append(got, v.Outcome, v.Agent, v.WaitMS/10_000*10, v.TalkMS/10_000*10)
	}
	expect(w, "the visits, with their waits and talks in seconds", fmt.Sprint(got), want)
}

func TestOneRecordHasEveryWaitAgentAndTalk(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{WrapSeconds: 7})
		a := w.carrier("second").Dial(queueNumber)
		w.wait(30 * time.Second)
		b := w.serve(a, w.phone("101"))
		expect(w, "what the agent sees", b.Invite.From().DisplayName, "Dentist: +12125550100")
		w.wait(20 * time.Second)
		b.Transfer("600")
		w.clears(b)
		rest := w.restOf("101")
		expect(w, "the transferor's wrap-up", rest.Until-rest.Since, 7000)
		w.wait(10 * time.Second)
		c := w.serve(a, w.phone("102"))
		w.wait(40 * time.Second)
		c.HangUp()
		w.expectVisits(a, "[answered 101 30 20 answered 102 10 40]")
		expect(w, "the number dialled", w.recordOf(a).To, queueNumber)
	})
}

func TestATransfereeStaysInTheQueueThatItsTransferorCalled(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		desk, agent := w.phone("100"), w.phone("101")
		a, held := w.connect(w.carrier("second"), reception, desk)
		consultation := desk.Dial("600")
		w.hint("101")
		offer := w.rings(agent)
		held.TransferTo(consultation)
		w.clears(held, consultation, offer)
		w.serve(a, agent)
	})
}

// Each save is a round trip to another site, and a turn of an heir's busy loop.
func TestAnOfferRingsAfterTwoSaves(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		agent := w.phone("101")
		w.carrier("second").Dial(queueNumber)
		w.wait(time.Second)
		before := w.saves
		w.hint("101")
		w.await("an offer", func() bool { return len(agent.Calls) > 0 })
		expect(w, "the saves", w.saves-before, 2)
	})
}

// An ACK that waits behind a save can be lost with its server, and the call is then billed short.
func TestNoSecondSaveFollowsAnAnswerAtOnce(t *testing.T) {
	for _, number := range []string{"600", "*24"} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{})
			answered := 0
			w.delayed = func(data []byte) bool {
				if answered == 0 && bytes.HasPrefix(data, []byte("SIP/2.0 200")) {
					answered = w.saves
					return true
				}
				return false
			}
			w.phone("101").Dial(number)
			w.wait(50 * time.Millisecond) // The anchor's first report, at 100 ms, needs a save.
			expect(w, "the saves for "+number, w.saves, answered)
			w.wait(5 * time.Second)
		})
	}
}

func TestAColleaguePicksAnOfferUp(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		agent, a := w.phone("101"), w.carrier("second").Dial(queueNumber)
		w.hint("101")
		w.rings(agent)
		w.retrieve(a, w.phone("100"), "*8").HangUp()
		w.expectVisits(a, "[answered 100 0 0]")
	})
}

func TestACallerOutlastsHundredsOfMissedOffers(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		agent, a := w.phone("101"), w.carrier("second").Dial(queueNumber)
		for range 400 {
			w.hint("101")
			w.rings(agent).Refuse(486, "")
			w.wait(100 * time.Millisecond)
		}
		b := w.serve(a, agent)
		b.Transfer("600")
		w.notified(b, "200")
		a.HangUp()
		expect(w, "the legs in the record", len(w.recordOf(a).Legs), 52)
	})
}

func TestOnlyANumberThatTheTenantMayDialIsCalledBack(t *testing.T) {
	for number, allowed := range map[string]bool{"+12125550100": true, "911": false, "101": false, "+19005550100": false, "+447700900123": false, queueNumber: false, "anonymous": false} {
		t.Run(number, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withQueue(directory.Queue{Callback: true})
				carrier := w.carrier("second")
				carrier.User = number
				a := carrier.Dial(queueNumber)
				w.hearsMusic(a)
				w.press(a, "1")
				w.wait(20 * time.Second)
				_, is := queue.ReadRequest(w.tickets()[0])
				expect(w, "whether it is to be called back", is, allowed)
			})
		})
	}
}

func TestACallbackShowsTheNumberThatWasDialled(t *testing.T) {
	for _, picksUp := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.withQueue(directory.Queue{Callback: true})
			agent, out, a := w.phone("101"), w.carrier("first"), w.carrier("second").Dial(queueNumber)
			w.hearsMusic(a)
			w.press(a, "1")
			w.wait(20 * time.Second)
			w.hint("101")
			b := w.rings(agent)
			if picksUp {
				b = w.phone("100").Dial("*8")
			} else {
				b.Answer()
			}
			c := w.rings(out)
			expect(w, "the caller", c.Invite.From().Address.User, queueNumber)
			c.Answer()
			w.talks(b, c)
			expect(w, "the tickets", len(w.tickets()), 0)
		})
	}
}

func TestAQueueOverflowsOnTime(t *testing.T) {
	for name, meanwhile := range map[string]func(*world, *calltest.Call){
		"while an agent rings":   func(w *world, _ *calltest.Call) { w.phone("101"); w.hint("101") },
		"while its caller holds": func(_ *world, a *calltest.Call) { a.Hold(true) },
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				w.withQueue(directory.Queue{MaxWaitSeconds: 10, AnnounceSeconds: 3, Overflow: "100"})
				desk, a := w.phone("100"), w.carrier("second").Dial(queueNumber)
				w.wait(time.Second)
				meanwhile(w, a)
				w.wait(8 * time.Second)
				expect(w, "the calls to the overflow after 9 s", len(desk.Calls), 0)
				w.wait(2 * time.Second)
				expect(w, "the calls to the overflow after 11 s", len(desk.Calls), 1)
			})
		})
	}
}

func TestACallerWhoCannotHearPromptsStillReachesAnAgent(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{AnnounceSeconds: 3})
		carrier, agent := w.carrier("second"), w.phone("101")
		carrier.Codecs, agent.Codecs = []string{g729}, []string{g729}
		login, a := agent.Dial("*22"), carrier.Dial(queueNumber)
		w.wait(10 * time.Second)
		expect(w, "the login", w.recordOf(login).Cause, "completed")
		w.serve(a, agent)
	})
}
