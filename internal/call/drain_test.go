package call_test

import (
	"bytes"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

func TestDrainWithFixedAddressesKeepsToTheCarriersRate(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, b := w.connect(desk, outside, carrier)
		w.wait(3 * time.Second)
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(9*time.Second)
		turn, server := w.now.Add(10*time.Second), w.view.Servers[1]
		server.Draining, w.home = true, address(3)
		w.view.Servers[1] = server
		w.handOver()
		w.wait(9 * time.Second)
		expect(w, "the re-INVITEs before the carrier's turn", [2]int{a.Reinvites, b.Reinvites}, [2]int{1, 0})
		expect(w, "until when the address is asked to stay", w.stays[address(1).Addr()], turn)
		w.talks(a, b)
		w.wait(2 * time.Second)
		expect(w, "the re-INVITEs", [2]int{a.Reinvites, b.Reinvites}, [2]int{1, 1})
		expect(w, "the carrier's anchor", b.Server.Anchor.Addr(), address(3).Addr())
	})
}

// New calls would otherwise keep the address for ever.
func TestCallThatIsAnsweredInAFixedDrainLeavesWithoutATurn(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(time.Minute)
		server := w.view.Servers[1]
		server.Draining, w.home = true, address(3)
		w.view.Servers[1] = server
		a, _ := w.connect(carrier, reception, desk)
		w.wait(time.Second)
		expect(w, "the carrier's re-INVITEs", a.Reinvites, 1)
		expect(w, "the addresses that are asked to stay", len(w.stays), 0)
	})
}

func answerCall(b *calltest.Call) { b.Answer() }

// answerBehindNAT has a call ring through the drain of its caller's fixed address, and be answered from another.
func (w *world) answerBehindNAT(respond func(*calltest.Call)) (desk *end, a, b *calltest.Call, comeBack func()) {
	desk = w.addEnd("100", "acme.test", auth.Caller{Tenant: "acme", Extension: "100"}, 2)
	desk.hidden = true
	a = desk.Dial(outside)
	b = w.rings(w.carrier("first"))
	w.wait(time.Second)
	home := w.view.Addresses[desk.Flow.Local.Addr()]
	drained := home
	drained.Planned, drained.Holder = true, 1
	w.view.Addresses[home.IP] = drained
	w.feed(w.calls()[0], call.Moved{IP: home.IP, Planned: true})
	w.wait(time.Second)
	respond(b)
	w.wait(2 * time.Second)
	expect(w, "the caller", a.State, calltest.Early)
	return desk, a, b, func() { w.view.Addresses[home.IP] = home }
}

func TestCallerWhoseCancelShowsTheWayGetsTheResponseThatItMissed(t *testing.T) {
	for _, respond := range []func(*calltest.Call){answerCall, func(b *calltest.Call) { b.Refuse(486, "") }} {
		play(t, crashFixed, -1, func(w *world) {
			_, a, b, comeBack := w.answerBehindNAT(respond)
			comeBack()
			a.HangUp()
			w.wait(time.Second)
			expect(w, "the ends", [2]calltest.State{a.State, b.State}, [2]calltest.State{calltest.Down, calltest.Down})
		})
	}
}

// Its early dialog accepts OPTIONS, and its INVITE is pending for ever.
func TestCallerThatNeverHadIts200KeepsNoCalleeBeyond32Seconds(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, a, b, comeBack := w.answerBehindNAT(answerCall)
		desk.answersAll(491, sipgo.INVITE)
		w.garble = func(data []byte) []byte {
			if bytes.HasPrefix(data, []byte("ACK ")) {
				return nil
			}
			return data
		}
		w.move(address(3).Addr())
		w.wait(29 * time.Second)
		comeBack()
		w.wait(5 * time.Second)
		expect(w, "the callee", b.State, calltest.Down)
		w.garble, a.State = nil, calltest.Down
		w.wait(2 * time.Minute) // Its BYE is repeated while the phone is looked for.
	})
}

// An address that has gone home says Planned until its next heir has written it.
func TestRingingCallerIsClearedWhenAFixedAddressThatOnceWentHomeDies(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.addEnd("100", "acme.test", auth.Caller{Tenant: "acme", Extension: "100"}, 2)
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		w.wait(time.Second)
		lost, server := w.view.Addresses[address(2).Addr()], w.view.Servers[2]
		lost.Planned, server.Fenced = true, true
		w.view.Addresses[lost.IP], w.view.Servers[2] = lost, server
		w.feed(w.calls()[0], call.Moved{IP: lost.IP})
		w.wait(time.Second)
		expect(w, "the ends", [2]calltest.State{a.State, b.State}, [2]calltest.State{calltest.Down, calltest.Down})
	})
}

func TestRingingCallerIsAskedOnItsSecondFlowWhenADrainTakesItsConnection(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.addEnd("100", "acme.test", auth.Caller{Tenant: "acme", Extension: "100"}, 2)
		desk.Flow.Transport = sip.TCP
		second := desk.Flow
		second.Local = address(3)
		desk.flows = []sip.Flow{desk.Flow, second}
		a := desk.Dial(outside)
		b := w.rings(w.carrier("first"))
		w.wait(time.Second)
		drained := w.view.Addresses[address(2).Addr()]
		drained.Planned, drained.Holder = true, 1
		w.view.Addresses[drained.IP], a.State = drained, calltest.Down // It gives its INVITE up with the connection.
		w.feed(w.calls()[0], call.Moved{IP: drained.IP, Planned: true})
		w.wait(time.Second)
		expect(w, "the callee", b.State, calltest.Down)
	})
}
