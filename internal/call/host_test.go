package call_test

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/call/wiretime"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

func parse(tb testing.TB, text string) sipgo.Message {
	tb.Helper()
	m, err := sip.Parse([]byte(text))
	if err != nil {
		tb.Fatal(err)
	}
	return m
}

func request(tb testing.TB, method, user, toParams, kind, body string) *sipgo.Request {
	tb.Helper()
	return parse(tb, fmt.Sprintf("%s sip:%s@acme.test SIP/2.0\r\nVia: SIP/2.0/UDP 198.51.100.1:5070;branch=z9hG4bK1\r\n"+
		"From: \"Eve \\\" <sip:boss@acme.test>\" <sip:a%%0d%%0aX:y@first.test>;tag=a\r\nTo: <sip:%[2]s@acme.test>%s\r\nCall-ID: c\r\nCSeq: 1 %[1]s\r\n"+
		"Contact: <sip:a@198.51.100.1:5070>\r\nContent-Type: %[4]s\r\nContent-Length: %d\r\n\r\n%s", method, user, toParams, kind, len(body), body)).(*sipgo.Request)
}

func TestIdentify(t *testing.T) {
	identify := func(key, method, toParams string) string {
		id, _ := call.Identify([]byte(key), request(t, method, "100", toParams, "text/plain", ""))
		return string(id)
	}
	id := identify("key", "INVITE", "")
	if len(id) != 24 || identify("key", "CANCEL", "") != id || identify("any", "BYE", ";tag="+id+"-2") != id {
		t.Error("the messages of one call have different ids")
	}
	if identify("other", "INVITE", "") == id || identify("key", "ACK", ";tag=challenge") != "" || identify("key", "BYE", "") != "" {
		t.Error("a stranger's message names a call")
	}
}

func TestPlaceAndEmergency(t *testing.T) {
	dir := newWorld(t, none, -1).dir
	for number, want := range map[string]string{reception: "100", "+13125550200": "101", "+13125550120": "", outside: ""} {
		phone, ok := call.Place(dir, auth.Caller{Trunk: "first"}, request(t, "INVITE", number, "", "text/plain", ""))
		if ok != (want != "") || ok && phone != (call.Phone{Tenant: "acme", Extension: want}) {
			t.Errorf("%s is placed at %v, %v", number, phone, ok)
		}
	}
	if !call.IsEmergency(dir, auth.Caller{}, request(t, "INVITE", "911", "", "text/plain", ""), time.Time{}) || call.IsEmergency(dir, auth.Caller{}, request(t, "INVITE", "100", "", "text/plain", ""), time.Time{}) {
		t.Error("the wrong number is an emergency")
	}
}

// A carrier's INVITE has ISUP beside its SDP, a hostile name and number, and no rport.
func TestCarriersInviteIsTakenApartSafely(t *testing.T) {
	w := newWorld(t, none, -1)
	desk, carrier := w.phone("100"), w.carrier("first")
	body := "--b\r\nContent-Type: application/isup\r\n\r\n\x01\x02\r\n--b\r\nContent-Type: application/sdp\r\n\r\n" +
		offer("198.51.100.2", "m=audio 4000 RTP/AVP 0\r\n") + "\r\n--b--\r\n"
	invite := request(t, "INVITE", reception, "", "multipart/mixed; boundary=b", body)
	w.feed(w.host("0123456789abcdef01234567", call.New("0123456789abcdef01234567")), call.Invited{At: wiretime.Arrival(w.now), Request: invite, Flow: carrier.Flow, Caller: carrier.caller})
	b := w.rings(desk)
	expect(w, "the callee's From", strings.Split(b.Invite.From().Value(), ";")[0], `"Eve  <sip:boss@acme.test>" <sip:aX@acme.test>`)
	summary := w.calls()[0].machine.Summary()
	expect(w, "the summary", fmt.Sprintln(summary.Tenant, summary.To, summary.Answered, summary.Ends[1].Anchor), fmt.Sprintln("acme", reception, false, b.Server.Anchor))
}

func TestCallWithoutAnAnchorIsRefused(t *testing.T) {
	w := newWorld(t, none, -1)
	machine := call.New("0123456789abcdef01234567")
	invite := request(t, "INVITE", "101", "", "application/sdp", offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n"))
	flow := sip.Flow{Local: address(1), Remote: netip.MustParseAddrPort("198.51.100.1:5070")}
	asked := machine.Step(w.env(), call.Invited{At: wiretime.Arrival(w.now), Request: invite, Flow: flow, Caller: auth.Caller{Tenant: "acme", Extension: "100"}})
	effects := machine.Step(w.env(), call.Anchored{Leg: asked.Allocate[0].Leg, Err: errors.New("full")})
	if effects.Record == nil || len(effects.Send) != 1 || !strings.HasPrefix(string(effects.Send[0].Data), "SIP/2.0 503") {
		t.Errorf("%+v", effects)
	}
}

func TestTwoEndsNeverShareAnAnchor(t *testing.T) {
	w := newWorld(t, none, -1)
	desk, _ := w.phone("100"), w.carrier("first")
	machine, anchor := call.New("0123456789abcdef01234567"), netip.AddrPortFrom(address(1).Addr(), 20000)
	invite := request(t, "INVITE", outside, "", "application/sdp", offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n"))
	machine.Step(w.env(), call.Invited{At: wiretime.Arrival(w.now), Request: invite, Flow: desk.Flow, Caller: desk.caller})
	machine.Step(w.env(), call.Anchored{Leg: 1, Anchor: anchor})
	if effects := machine.Step(w.env(), call.Anchored{Leg: 2, Anchor: anchor}); len(effects.Allocate) != 1 || effects.Save {
		t.Errorf("the callee was given the caller's anchor: %+v", effects)
	}
}

// BenchmarkCall is the owner's work for one call from a phone to a carrier: every step, with the parsing of
// each message and the encoding of each save. The carrier's responses are made by cutting up our requests.
func BenchmarkCall(b *testing.B) {
	w := newWorld(b, none, -1)
	desk, carrier := w.phone("100"), w.carrier("first")
	const id = "0123456789abcdef01234567"
	description := offer("198.51.100.1", "m=audio 4000 RTP/AVP 0 8 101\r\na=rtpmap:101 telephone-event/8000\r\n")
	b.ReportAllocs()
	for b.Loop() {
		machine, env := call.New(id), w.env()
		step := func(event call.Event) call.Effects {
			effects := machine.Step(env, event)
			if effects.Save {
				machine.Encode(level.Highest)
				machine.Summary()
			}
			machine.Anchors()
			machine.Deadline()
			return effects
		}
		respond := func(to call.Message, status, body string) call.Effects {
			_, rest, _ := strings.Cut(string(to.Data), "\r\n")
			head, _, _ := strings.Cut(rest, "Content-")
			if !strings.Contains(head, ";tag=b") {
				head = strings.Replace(head, "\r\nCall-ID", ";tag=b\r\nCall-ID", 1)
			}
			text := fmt.Sprintf("SIP/2.0 %s\r\n%sContent-Type: application/sdp\r\nContent-Length: %d\r\n\r\n%s", status, head, len(body), body)
			return step(call.Received{Message: parse(b, text), Flow: carrier.Flow, At: env.Now})
		}
		step(call.Invited{At: wiretime.Arrival(w.now), Request: request(b, "INVITE", outside, "", "application/sdp", description), Flow: desk.Flow, Caller: desk.caller})
		step(call.Anchored{Leg: 1, Anchor: netip.AddrPortFrom(address(1).Addr(), 20000)})
		step(call.Anchored{Leg: 2, Anchor: netip.AddrPortFrom(address(1).Addr(), 20002)})
		invite := step(call.Counted{}).Send[0]
		respond(invite, "180 Ringing", "")
		respond(invite, "200 OK", description)
		tag := ";tag=" + id + "-1" + call.Proof(env.CallKey, id)
		step(call.Received{Message: request(b, "ACK", outside, tag, "text/plain", ""), Flow: desk.Flow, At: env.Now})
		bye := request(b, "BYE", outside, tag, "text/plain", "")
		bye.CSeq().SeqNo++
		if !respond(step(call.Received{Message: bye, Flow: desk.Flow, At: env.Now}).Send[1], "200 OK", "").Done {
			b.Fatal("the call did not end")
		}
	}
}
