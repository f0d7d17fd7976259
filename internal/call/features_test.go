package call_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func offer(ip, streams string) string {
	return fmt.Sprintf("v=0\r\no=- 1 1 IN IP4 %s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\n%s", ip, streams)
}

func TestRefusalsAreRecorded(t *testing.T) {
	for _, c := range []struct {
		number, headers, body string
		status                int
		cause                 string
	}{
		{number: "103", status: 480, cause: "unreachable"},
		{number: "124", status: 486, cause: "busy"},
		{number: "122", status: 482, cause: "loop"},
		{number: "01144207946000", status: 403, cause: "barred"},
		{number: "19005550100", status: 403, cause: "barred"},
		{number: "trunk%3Afirst%2F+19005550100", status: 404, cause: "not_found"},
		{number: outside, status: 503, cause: "unreachable"},
		{number: "101", headers: "Require: gruu\r\n", status: 420, cause: "bad_request"},
		{number: "101", headers: "Session-Expires: 30\r\n", status: 422, cause: "bad_request"},
		{number: "101", headers: "Replaces: a;to-tag=b;from-tag=c\r\n", status: 403, cause: "barred"},
		{number: "101", body: offer("198.51.100.1", "m=audio many RTP/AVP 0\r\n"), status: 400, cause: "bad_request"},
		{number: "101", body: offer("198.51.100.1", "m=video 4000 RTP/AVP 31\r\n"), status: 488, cause: "incompatible"},
		{number: "101", body: offer("198.51.100.1", "m=audio 4000 RTP/AVP 18\r\n"), status: 488, cause: "incompatible"},
	} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.Headers, w.phone("101").OnCall = c.headers, (*calltest.Call).Answer
			if c.body == "" {
				w.refused(desk.Dial(c.number), c.status, c.cause)
			} else {
				w.refused(desk.DialWith(c.number, c.body), c.status, c.cause)
			}
		})
	}
}

func TestCarrierReachesOnlyOurNumbers(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		w.phone("100")
		for _, number := range []string{outside, "100", "911"} {
			w.refused(carrier.Dial(number), 404, "not_found")
		}
		a, _ := w.connect(carrier, reception, w.ends[1])
		a.Transfer(outside)
		w.await("403 for a carrier's REFER", func() bool { return a.Last == 403 })
	})
}

func TestUnansweredCallIsGivenUp(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("101")
		a := w.phone("100").Dial("101")
		b := w.rings(desk)
		w.wait(time.Minute)
		w.clears(b)
		w.refused(a, 480, "no_answer")
	})
}

func TestForwardsOnBusyAndUnreachable(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		w.connect(desk, "121", w.phone("102"))
		w.phone("121").OnCall = func(c *calltest.Call) { c.Refuse(486, "") }
		_, b := w.connect(desk, "121", w.phone("101"))
		expect(w, "Diversion", calltest.Header(b.Invite, "Diversion"), "<sip:121@acme.test>;reason=user-busy;counter=1")
	})
}

func TestEveryDeviceOfAnExtensionRings(t *testing.T) {
	scripted(t, func(w *world) {
		desk, mobile := w.phone("101"), w.phone("101")
		w.connect(w.phone("100"), "101", mobile)
		expect(w, "the other device's status", desk.Calls[0].Status, 487)
	})
}

func TestSilentTrunkIsLeftForTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		w.carrier("first").Off = true
		w.connect(w.phone("100"), outside, w.carrier("second"))
	})
}

func TestBarsHoldForTransfersAndRedirects(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, desk, other := w.carrier("first"), w.phone("100"), w.phone("101")
		a, b := w.connect(desk, "101", other)
		b.Transfer("+19005550100")
		w.notified(b, "403")
		w.talks(a, b)
		other.OnCall = func(c *calltest.Call) { c.Refuse(302, "Contact: <sip:+442079460000@first.test>\r\n") }
		w.refused(desk.Dial("101"), 403, "barred")
		expect(w, "the carrier's calls", len(carrier.Calls), 0)
	})
}

func TestAttendedTransferCannotTakeAnotherPhonesCall(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		c, d := w.connect(w.phone("102"), "103", w.phone("103"))
		a.TransferTo(c)
		w.notified(a, "481")
		w.talks(a, b)
		w.talks(c, d)
	})
}

func TestAttendedTransferBillsEachCarrierLegForItsOwnLength(t *testing.T) {
	scripted(t, func(w *world) {
		customer, held, consultation, target := consult(w, outside, w.carrier("first"))
		target.Answer()
		answered := w.now
		w.wait(20 * time.Second)
		held.TransferTo(consultation)
		w.wait(30 * time.Second)
		customer.HangUp()
		for _, leg := range w.recordOf(customer).Legs {
			if leg.SIPCallID == target.ID {
				near(w, "the target's leg", leg.BillableMS, w.now.Sub(answered))
			}
		}
		near(w, "the consultation", w.recordOf(consultation).BillableMS, 20*time.Second)
	})
}

func TestLimitsOnConcurrentCalls(t *testing.T) {
	scripted(t, func(w *world) {
		desk, first, second := w.phone("100"), w.carrier("first"), w.carrier("second")
		w.others = map[call.Scope]int{"trunk/first": 1000}
		w.connect(desk, outside, second)
		w.refused(first.Dial(reception), 486, "limit")
		w.others["tenant/acme"] = 99
		w.takeOver()
		w.refused(desk.Dial(outside), 403, "limit")
		expect(w, "calls to the full trunk", len(first.Requests(sipgo.INVITE)), 0)
		w.connect(desk, "101", w.phone("101"))
		_, b := w.connect(desk, "911", first)
		expect(w, "the emergency caller ID", b.Invite.From().Address.User, "+13125550911")
	})
}

func TestLongestCallEndsButNeverAnEmergency(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Tenants[0].MaxCallSeconds = 60 })
		desk, carrier := w.phone("100"), w.carrier("first")
		a, _ := w.connect(desk, outside, carrier)
		c, d := w.connect(desk, "911", carrier)
		w.takeOver()
		w.wait(2 * time.Minute)
		expect(w, "the cause", w.recordOf(a).Cause, "max_length")
		near(w, "the billed time", w.recordOf(a).BillableMS, time.Minute)
		w.talks(c, d)
	})
}

func TestOperatorHangsUp(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		w.feed(w.calls()[0], call.HangUp{})
		w.clears(a, b)
		expect(w, "the cause", w.recordOf(a).Cause, "operator")
	})
}

func TestCallerID(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.User = "someone-else"
		_, b := w.connect(desk, "101", w.phone("101"))
		expect(w, "the colleague's view", b.Invite.From().DisplayName+b.Invite.From().Address.User, "Reception100")
		_, b = w.connect(desk, outside, carrier)
		expect(w, "the carrier's view", b.Invite.From().Address.User, reception)
		_, b = w.connect(w.phone("125"), outside, carrier)
		expect(w, "a withheld From", b.Invite.From().Address.User, "anonymous")
		expect(w, "the asserted identity", calltest.Header(b.Invite, "P-Asserted-Identity"), "<sip:"+reception+"@first.test>")
		expect(w, "Privacy", calltest.Header(b.Invite, "Privacy"), "id")
	})
}

func TestDTMFPassesInOrder(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		expect(w, "the DTMF payload", b.Server.Codecs[1], "101 telephone-event/8000")
		var digits string
		for _, digit := range "147" {
			a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", string(digit))
		}
		w.wait(time.Second)
		for _, info := range carrier.Requests(sipgo.INFO) {
			digits += string(info.Body())
		}
		expect(w, "the digits", digits, "147")
	})
}

func TestOtherStreamsAreDeclinedInPlace(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		other.OnCall = (*calltest.Call).Answer
		a := desk.DialWith("101", offer("198.51.100.1", "m=image 4002 udptl t38\r\nm=audio 4000 RTP/AVP 0\r\nm=video 4004 RTP/AVP 31\r\n"))
		w.wait(time.Second)
		w.takeOver()
		image, audio, video := strings.Index(a.Server.Text, "m=image 0 udptl t38"), strings.Index(a.Server.Text, "m=audio"), strings.Index(a.Server.Text, "m=video 0 ")
		expect(w, "the streams' order in the re-INVITE", a.Reinvites == 1 && 0 < image && image < audio && audio < video, true)
		expect(w, "the callee's streams", strings.Count(other.Calls[0].Server.Text, "m="), 1)
	})
}

func TestImpossibleChangesAreRefusedAndTheCallGoesOn(t *testing.T) {
	for _, streams := range []string{"m=image 4002 udptl t38\r\n", "m=audio 4000 RTP/AVP 0\r\n",
		"m=audio 4000 RTP/SAVP 18\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + calltest.Key + "\r\n"} {
		scripted(t, func(w *world) {
			a, b := w.connect(w.phone("100"), "110", w.phone("110"))
			b.ReinviteWith(offer("198.51.100.2", streams))
			w.await("488", func() bool { return b.Last == 488 })
			w.talks(a, b)
		})
	}
}

func TestAudioIsNeverAimedAtTheCluster(t *testing.T) {
	for _, target := range []string{"192.0.2.2:20002", "192.0.2.1:5060", "10.9.0.2:7005", "10.9.0.2:6999", "127.0.0.1:2379", "169.254.0.1:4000", "224.0.0.1:4000"} {
		scripted(t, func(w *world) {
			a, _ := w.connect(w.phone("100"), "101", w.phone("101"))
			a.Audio = netip.MustParseAddrPort(target)
			a.Reinvite()
			w.await("200", func() bool { return a.Last == 200 })
			spec := w.calls()[0].anchors[0]
			expect(w, "where audio goes for "+target, (spec.Remote.IsValid() || spec.RemoteRTCP.IsValid()) && !spec.Direct, false)
			expect(w, "whether it is offered to an anchor at "+target, spec.Direct, strings.HasPrefix(target, "192.0.2."))
		})
	}
}

func TestExpiredSessionIsCleared(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Headers, desk.silent = "Supported: timer\r\nSession-Expires: 90\r\n", true
		a, b := w.connect(desk, "101", w.phone("101"))
		w.wait(55 * time.Second)
		expect(w, "the state before the expiry", a.State, calltest.Up)
		w.clears(a, b)
	})
}

func TestAckCarriesItsInvitesCredentials(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.OnRequest = challenge
		_, b := w.connect(w.phone("100"), outside, carrier)
		expect(w, "the credentials", calltest.Header(lastRequest(w, carrier, sipgo.ACK), "Proxy-Authorization"), calltest.Header(b.Invite, "Proxy-Authorization"))
	})
}

func TestIntervalThatIsTooSmallIsRaised(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.Headers = "Session-Expires: 90;refresher=uac\r\n"
		_, b := w.connect(w.phone("100"), outside, carrier)
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && calltest.Header(req, "Min-SE") != "600" {
				return 422, "Min-SE: 600\r\n"
			}
			return 0, ""
		}
		w.takeOver()
		expect(w, "the re-INVITEs", b.Reinvites, 1)
		expect(w, "the interval", calltest.Header(lastRequest(w, carrier, sipgo.INVITE), "Session-Expires"), "600;refresher=uac")
	})
}

func TestHoldThatCrossesATakeoversReinviteIsNotRefused(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.crash(gap)
		w.after(gap, func() { a.Hold(true) })
		w.wait(gap + 6*latency)
		expect(w, "the hold's response", a.Last, 200)
		w.holds(a, b)
	})
}

func TestInviteEndsWhenItsExpiresRunsOut(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		desk.Headers = "Expires: 5\r\n"
		a := desk.Dial("101")
		b := w.rings(other)
		w.wait(6 * time.Second)
		expect(w, "the caller's response", a.Status, 487)
		w.clears(b)
	})
}

func TestLongRingingIsRepeatedEachMinute(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a := desk.Dial(outside)
		w.rings(carrier)
		w.wait(61 * time.Second)
		expect(w, "the caller's 180s", strings.Count(w.log.String(), "100 <- SIP/2.0 180"), 2)
		a.HangUp()
	})
}

func TestRefusedRefreshIsTriedAgainBeforeTheSessionLapses(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Headers = "Supported: timer\r\nSession-Expires: 90;refresher=uas\r\nMin-SE: 90\r\n"
		a, _ := w.connect(desk, "101", w.phone("101"))
		desk.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && len(desk.Requests(sipgo.INVITE)) <= 1 {
				return 480, ""
			}
			return 0, ""
		}
		w.wait(59 * time.Second)
		expect(w, "the refreshes", a.Reinvites, 1)
		w.takeOver()
		expect(w, "the minimum", calltest.Header(lastRequest(w, desk, sipgo.INVITE), "Min-SE"), "90")
	})
}

func TestFirstInviteIsRepeatedWithTheIntervalThatAProxyDemands(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && calltest.Header(req, "Min-SE") != "600" {
				return 422, "Min-SE: 600\r\n"
			}
			return 0, ""
		}
		w.connect(w.phone("100"), outside, carrier)
	})
}

func TestReferThatAsksForNoSingleCallIsRefused(t *testing.T) {
	for headers, status := range map[string]int{
		"Refer-To: <sip:102@acme.test>\r\nRefer-To: <sip:101@acme.test>\r\n": 400,
		"Refer-To: <sip:102@acme.test;method=BYE>\r\n":                       403,
		"Refer-To: <mailto:102@acme.test>\r\n":                               403,
	} {
		scripted(t, func(w *world) {
			a, b := w.connect(w.phone("100"), "101", w.phone("101"))
			a.Request("REFER", headers, "")
			w.talks(a, b)
			w.wait(time.Second)
			expect(w, "the response", a.Last, status)
		})
	}
}

func TestLateOfferOnAConnectionReachesACodecThatTheCalleeDidNotChoose(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.overTLS(w.phone("100")), w.phone("101")
		desk.Codecs, other.Codecs = []string{"18 G729/8000"}, []string{"0 PCMU/8000", "18 G729/8000"}
		a := desk.DialWith("101", "")
		b := w.rings(other)
		b.Answer()
		w.talks(a, b)
	})
}
