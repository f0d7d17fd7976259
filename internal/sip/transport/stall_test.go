package transport

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

// stallAtAnHeir loses a keep-alive with the holder, and all that follows it, as if the peer's next try were far off.
func (p *crashPhone) stallAtAnHeir() {
	r := p.r
	r.path.losesICMP.Store(true)
	left := r.crash()
	for i := range left {
		left[i].Age += time.Minute
	}
	r.path.lose(p.port, phonesBytes)
	p.send(ping)
	r.afterOutage = true
	r.takeOver(left, func() {})
	eventually(p.t, "the heir knows of the stall", func() bool {
		c := r.streamOf(p.flow)
		return c != nil && c.stalled()
	})
}

func TestACallIsToldThatItsPhoneIsStalledAndTheConnectionIsKept(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.stallAtAnHeir()
		probe := bytes.Replace(p.Request("OPTIONS", "100"), []byte(">\r\nCall-ID"), []byte(">;tag=2\r\nCall-ID"), 1)
		r.Send(sip.Packet{Flow: p.flow, Call: "call", Data: probe})
		if failed := await(t, r.failures); failed.Call != "call" {
			t.Error(failed)
		}
		p.want("OPTIONS")
		r.path.lose(p.port, nil)
		request := p.Register()
		p.send(request)
		p.wantAnswered(request)
	})
}

func TestANewCallDoesNotWaitForACarriersStalledConnection(t *testing.T) {
	withPhone(t, func(r *crashRig, _ *crashPhone) {
		carrier := r.dialCarrier()
		listener := r.listenAsCarrier()
		defer listener.Close()
		carrier.stallAtAnHeir()
		r.Send(sip.Packet{Flow: carrier.flow, Call: "call", Dial: "carrier.test", Data: carrier.Invite("911")})
		conn, err := listener.Accept()
		nettest.Must(t, err)
		carrier.client = newClient(t, conn)
		carrier.want("INVITE")
	})
}

func TestACarriersStalledConnectionIsNotKept(t *testing.T) {
	withPhone(t, func(r *crashRig, _ *crashPhone) {
		carrier := r.dialCarrier()
		carrier.stallAtAnHeir()
		carrier.wantResetFor(missedBytes)
	})
}

// The phone's kernel joins the bytes that are in the mark to those that are not, as it sends them again.
func TestAPhoneWhoseLastAckWasLostWithItsServerIsHeardSoonAfterAnOutage(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, func(s segment) bool { return s.toPhone })
		request := p.Register()
		p.send(request[:20])
		p.awaitMark("the start of the request", func(m connection.Mark) bool { return len(m.Unread) == 20 })
		r.path.lose(p.port, func(segment) bool { return true })
		p.send(request[20:])
		left, _ := p.backOffForLong()
		r.path.promptICMP.Store(true)
		r.path.lose(p.port, nil)
		for i := range left {
			left[i].Age += longBackOff
		}
		back := time.Now()
		r.takeOver(left, func() {})
		if p.wantAnswered(request); time.Since(back) > longBackOff*3/4 {
			t.Errorf("the phone was unheard for %v", time.Since(back))
		}
	})
}

func TestAPhoneThatStallsInsideAMessageAtACarriersAddressIsKept(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		request := p.Register()
		p.send(request[:len(request)-len(ping)])
		p.awaitMark("the start of the request", func(m connection.Mark) bool { return len(m.Unread) > 0 })
		r.cfg.IsCarrier = func(sip.Flow) bool { return true }
		p.stallAtAnHeir()
		if time.Sleep(messageTimeout + time.Second); r.streamOf(p.flow) == nil {
			t.Error("it was reset")
		}
	})
}
