package transport

import (
	"crypto/tls"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

func TestAConnectionThatHasHadOnlyFinalResponsesOutlivesACrash(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	var ends []*crashPhone
	for _, secure := range []*tls.Config{nil, {}} {
		p := r.connect("in a call", secure)
		p.send(p.Request("INFO", "200"))
		request := p.awaitRequest()
		p.flow = request.flow
		answer := sip.Reply(request.message.(*sipgo.Request), p.flow, 200, "OK")
		answer.Call = "call"
		r.Send(answer)
		p.wantStatus(200)
		ends = append(ends, p)
	}
	r.takeOver(r.crash(), func() {})
	for _, p := range ends {
		request := p.Request("BYE", "200")
		p.send(request)
		p.wantAnswered(request)
	}
}

func TestACarriersFirstRequestOutlivesACrash(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	r.cfg.IsCarrier = func(sip.Flow) bool { return true }
	r.takeOver(r.crash(), func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	requests := map[*crashPhone][]byte{}
	for _, secure := range []*tls.Config{nil, {}} {
		p := r.connect("carrier", secure)
		requests[p] = p.Request("BYE", "200")
		p.send(requests[p])
		p.flow = p.awaitRequest().flow
	}
	r.takeOver(r.crash(), func() {})
	for p, request := range requests {
		p.wantAnswered(request)
	}
}
