package call_test

import (
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

func TestAHostThatSeemsDownIsTriedWhenNoOtherIsLeft(t *testing.T) {
	scripted(t, func(w *world) {
		desk, first, second := w.phone("100"), w.carrier("first"), w.carrier("second")
		w.downTrunks = []string{"first"}
		second.OnCall = func(c *calltest.Call) { c.Refuse(503, "") }
		a, b := w.connect(desk, outside, first)
		expect(w, "the calls to the trunk that is up", len(second.Calls), 1)
		a.HangUp()
		w.clears(b)

		first.Off = true
		a = desk.Dial(outside)
		w.wait(5 * time.Second)
		expect(w, "the status", a.Status, 503)
	})
}

func TestARingingCallWaitsForItsTrunksNewAddress(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		w.provision(func(f *directory.File) { f.Trunks[0].Register = true })
		carrier := w.carrier("first")
		desk, pin := w.phone("100"), w.home
		a := desk.Dial(outside)
		w.rings(carrier)
		w.downTrunks, w.home = []string{"first"}, desk.Flow.Local
		w.view.Trunks = map[string]cluster.Trunk{"first": {IP: w.home.Addr()}}
		w.view.Servers[1] = cluster.Server{Incarnation: 1, Fenced: true}
		h := w.calls()[0]
		w.feed(h, call.Moved{IP: pin.Addr()})
		w.wait(2 * time.Second)
		expect(w, "the calls before the trunk has registered", len(carrier.Calls), 1)
		w.downTrunks, w.view.Trunks["first"] = nil, cluster.Trunk{IP: w.home.Addr(), Registered: true}
		b := w.rings(carrier)
		b.Answer()
		w.talks(a, b)
	})
}

func TestEmergencyCallerHearsTheSparesEarlyMedia(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSpare)
		desk, first, spare := w.phone("100"), w.carrier("first"), w.carrier("second")
		first.OnCall, spare.OnCall = (*calltest.Call).Trying, func(c *calltest.Call) { c.Progress(false) }
		a := desk.Dial("911")
		w.wait(9 * time.Second)
		expect(w, "early media", w.hears(a, spare.Calls[0]), true)
	})
}

func TestEmergencyCallIsRepeatedOnTheTrunkThatRefusedItsBody(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withSpare)
		desk, first, _ := w.phone("100"), w.carrier("first"), w.carrier("second")
		desk.Headers = "Geolocation: <cid:here@a>\r\nContent-Type: multipart/mixed;boundary=b\r\n"
		first.OnCall = (*calltest.Call).Trying
		desk.DialWith("911", "--b\r\nContent-Type: application/sdp\r\n\r\n"+offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n")+
			"\r\n--b\r\nContent-Type: application/pidf+xml\r\nContent-ID: <here@a>\r\n\r\n<presence/>\r\n--b--\r\n")
		w.wait(9 * time.Second)
		first.Calls[0].Refuse(415, "")
		w.ends[2].Calls[0].Refuse(503, "")
		w.wait(time.Second)
		expect(w, "the host in the second INVITE", lastRequest(w, first, sipgo.INVITE).Recipient.Host, "first.test")
		expect(w, "the calls", len(first.Calls), 2)
	})
}

func TestEmergencyCallWhoseOfferCannotBeReadIsAskedForAPlainOne(t *testing.T) {
	for headers, body := range map[string]string{
		"Content-Type: multipart/mixed;boundary=b\r\nContent-Encoding: gzip\r\n": "\x1f\x8b",
		"Content-Type: multipart/mixed;boundary=a=b\r\n": "--a=b\r\nContent-Type: application/sdp\r\n\r\n" +
			offer("198.51.100.1", "m=audio 4000 RTP/AVP 0\r\n") + "\r\n--a=b--\r\n",
	} {
		scripted(t, func(w *world) {
			desk, _ := w.phone("100"), w.carrier("first")
			desk.Headers = headers
			w.refused(desk.DialWith("911", body), 415, "bad_request")
		})
	}
}

func TestAChallengedReinviteOfATakeoverWaitsForAnotherTurn(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		var times []time.Time
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if !req.IsInvite() {
				return 0, ""
			}
			if times = append(times, w.now); req.GetHeader("Authorization") == nil {
				return sipgo.StatusUnauthorized, "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\"\r\n"
			}
			return 0, ""
		}
		w.takeOver()
		w.talks(a, b)
		expect(w, "the re-INVITEs", len(times), 2)
		expect(w, "the time between them", times[1].Sub(times[0]), 2*latency+w.nextTurn(w.now).Sub(w.now))
	})
}

func TestAPacedReinviteAnswersTheChallengeThatAProbeHasDrawn(t *testing.T) {
	for nonce, turns := range map[string]int{"n": 1, "another": 2} { // That which the carrier wants for an INVITE.
		w := newWorld(t, crashFixed, -1)
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		invites := 0
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			wanted := `nonce="n"`
			if req.IsInvite() {
				invites, wanted = invites+1, `nonce="`+nonce+`"`
			}
			if given := req.GetHeader("Authorization"); !req.IsAck() && (given == nil || !strings.Contains(given.Value(), wanted)) {
				return sipgo.StatusUnauthorized, `WWW-Authenticate: Digest realm="first", ` + wanted + "\r\n"
			}
			return 0, ""
		}
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(5*time.Second)
		w.crash(3 * time.Second)
		w.wait(8 * time.Second)
		w.talks(a, b)
		expect(w, "the re-INVITEs", invites, turns)
	}
}

func TestProbesKeepToACarriersRateAndHoldUpNoTakeover(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	carrier := w.carrier("first")
	carrier.silent, w.turnEvery, w.trunksPulse = true, 5*time.Second, true // Each call is due a re-INVITE every 10 s.
	for _, extension := range []string{"100", "101", "102", "103"} {
		w.connect(w.phone(extension), outside, carrier)
	}
	carrier.answersAll(200, sipgo.OPTIONS, sipgo.INFO)
	w.strike(crashFixed)
	w.wait(50 * time.Second)
	before := len(carrier.Requests(sipgo.INVITE))
	w.wait(100 * time.Second)
	if got := len(carrier.Requests(sipgo.INVITE)) - before; got < 10 || got > 21 || w.lastTurn.Sub(w.now) > w.turnEvery {
		t.Errorf("%d re-INVITEs in 100 s, and the turns are taken for %v", got, w.lastTurn.Sub(w.now))
	}
}

func TestAHostThatIsSilentAfterItsChallengeIsPassedOver(t *testing.T) {
	scripted(t, func(w *world) {
		first, spare := w.carrier("first"), w.carrier("second")
		first.OnCall = (*calltest.Call).Trying
		a := w.phone("100").Dial(outside)
		w.wait(time.Second)
		first.Calls[0].Refuse(401, "WWW-Authenticate: Digest realm=\"first\", nonce=\"n\"\r\n")
		w.wait(latency + latency/2)
		first.Off = true
		w.wait(5 * time.Second)
		expect(w, "the spare's calls", len(spare.Calls), 1)
		spare.Calls[0].Answer()
		w.talks(a, spare.Calls[0])
	})
}

func TestARingingCarrierOnAConnectionIsRefusedOnceItsTrunkHasMoved(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		carrier := w.addEnd("+12125550100", "first.test", auth.Caller{Trunk: "first"}, 2)
		carrier.Flow.Transport = sip.TCP
		a := carrier.Dial(reception)
		b := w.rings(w.phone("100"))
		w.wait(time.Second)
		lost, server := address(2).Addr(), w.view.Servers[2]
		server.Fenced, w.downTrunks = true, []string{"first"}
		w.view.Servers[2] = server
		w.feed(w.calls()[0], call.Moved{IP: lost})
		w.clears(b)
		w.wait(time.Second)
		w.downTrunks, carrier.Flow.Local = nil, w.home
		w.wait(time.Second)
		expect(w, "the carrier's response", a.Status, sipgo.StatusServiceUnavailable)
	})
}
