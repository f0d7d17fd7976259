package transport

import (
	"net/netip"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

func TestATLSConnectionServesOnlyTheNameThatWasChecked(t *testing.T) {
	cfg := withCertificate(t, "north.test")
	siptest.WriteCertificate(t, cfg.SIP.TLSCert, cfg.SIP.TLSKey, "north.test", "east.test")
	carrier := newRig(t, someIP(), cfg)
	r := newRig(t, someIP(), Config{SIP: config.SIP{TLSCA: cfg.SIP.TLSCert}})
	flow := sip.Flow{Transport: sip.TLS, Local: netip.AddrPortFrom(r.ip, tlsPort), Remote: netip.AddrPortFrom(carrier.ip, tlsPort)}
	sender := &siptest.Phone{Extension: "me", Domain: "carrier.test", CallID: "c", Flow: flow}
	send := func(name string) { r.Send(sip.Packet{Flow: flow, Data: sender.Register(), Dial: name}) }

	send("north.test")
	north := await(t, carrier.arrivals).flow
	send("south.test")
	if failed := await(t, r.failures); failed.Dial != "south.test" {
		t.Fatalf("a packet for %s failed", failed.Dial)
	}
	send("east.test")
	east := await(t, carrier.arrivals).flow
	send("North.test:15061")
	if again := await(t, carrier.arrivals).flow; again != north || east == north {
		t.Fatalf("north's packets came on %v and %v, and east's on %v", north, again, east)
	}

	for _, asking := range []sip.Flow{east, north} {
		carrier.Send(sip.Packet{Flow: asking, Data: sender.Register()})
		request := await(t, r.arrivals)
		for _, code := range []int{100, 200} {
			r.Send(sip.Reply(request.message.(*sipgo.Request), request.flow, code, "Fine"))
			if got := await(t, carrier.arrivals).flow; got != asking {
				t.Errorf("a request on %v got its %d on %v", asking, code, got)
			}
		}
	}
}
