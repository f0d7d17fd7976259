package connection

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

func request(method sipgo.RequestMethod, packet sip.Packet) Message {
	packet.Data = []byte(method)
	return Message{Packet: packet, Label: sip.Label{Transaction: sip.Transaction{Method: method}}}
}

func (w *world) write(message Message) {
	w.Enqueue(message)
	w.holderStages()
	w.markArrives()
	w.markIsConfirmed()
	w.holderWrites()
	w.Wrote(w.now)
}

func TestAPeerThatAcknowledgesNothingHasTheLimitThatSuitsIt(t *testing.T) {
	for name, c := range map[string]struct {
		message Message
		signs   Signs
		want    time.Duration
	}{
		"the only way":            {request(sipgo.INVITE, sip.Packet{}), Signs{}, LastWayLimit},
		"another flow":            {request(sipgo.BYE, sip.Packet{Spare: true}), Signs{}, StallLimit},
		"another flow to ring":    {request(sipgo.INVITE, sip.Packet{Spare: true}), Signs{}, InviteLimit},
		"a host to dial":          {request(sipgo.BYE, sip.Packet{Dial: "host"}), Signs{}, StallLimit},
		"a carrier that listens":  {request(sipgo.BYE, sip.Packet{}), Signs{Listens: true}, StallLimit},
		"an address on its way":   {request(sipgo.BYE, sip.Packet{Dial: "host"}), Signs{Barred: true}, time.Hour},
		"an outage":               {request(sipgo.BYE, sip.Packet{}), Signs{Excused: true}, time.Hour},
		"a cut from all ends":     {request(sipgo.BYE, sip.Packet{}), Signs{CutOff: true}, time.Hour},
		"a host to dial in a cut": {request(sipgo.BYE, sip.Packet{Dial: "host"}), Signs{CutOff: true}, StallLimit},
	} {
		w, lasted := newWorld(t, 0), time.Duration(0)
		w.write(c.message)
		for next := WatchEvery; next != 0 && lasted < time.Hour; next = w.Check(w.now.Add(lasted), c.signs) {
			lasted += next
		}
		if lasted != c.want {
			t.Errorf("with %s it lasted %v, want %v", name, lasted, c.want)
		}
	}
}

func TestOnlyWhatABrokenConnectionHeldGoesByANewOne(t *testing.T) {
	for cause, want := range map[Cause][2]int{Broken: {2, 1}, Abandoned: {0, 4}, Bequeathed: {}} {
		w, dialled := newWorld(t, 0), sip.Packet{Dial: "host"}
		w.drain()
		w.settle()
		for _, message := range []Message{request(sipgo.INFO, dialled), request(sipgo.BYE, dialled), request(sipgo.BYE, sip.Packet{}), {}} {
			w.write(message)
		}
		w.Enqueue(request(sipgo.INFO, dialled))
		if end := w.Close(w.now, cause); [2]int{len(end.Redial), len(end.Failed)} != want || end.Silent == end.Forget {
			t.Errorf("cause %d: %+v", cause, end)
		}
	}
}

func TestAnHeirIsGivenTheResponseToARecentDigit(t *testing.T) {
	for method, kept := range map[sipgo.RequestMethod]int{sipgo.INFO: 1, sipgo.OPTIONS: 0} {
		w := newWorld(t, 0)
		w.Deliver(w.now, sip.Label{Transaction: sip.Transaction{Method: method}, Status: 200}, []byte("text"), 0, Reading{})
		if mark, _ := w.Mark(w.now.Add(4 * time.Second)); len(mark.Unhandled) != kept {
			t.Errorf("%d responses to %s are kept", len(mark.Unhandled), method)
		}
	}
}
