package ua

import (
	"testing"
	"time"

	"github.com/icholy/digest"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

func TestIgnoresOptions(t *testing.T) {
	play(t, scenario.Quirks{IgnoresOptions: true}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.expect("OPTIONS", s.request("OPTIONS", 101, oldServer, ""), 0)
		s.expect("re-INVITE", s.request("INVITE", 102, oldServer, offer(6, "127.0.0.2")), 200)
	})
}

func TestASessionThatIsNotRefreshedEnds(t *testing.T) {
	play(t, scenario.Quirks{SessionTimer: true}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.request("INVITE", 101, oldServer, offer(5, "127.0.0.2"), "Supported: replaces, timer")
		s.expect("interval", s.sent[0].Header("Session-Expires"), "90;refresher=uac")
		s.request("ACK", 101, oldServer, "")
		s.loop.Advance(59 * time.Second)
		s.expect("up", s.leg.Up(), true)
		s.loop.Advance(2 * time.Second)
		s.expect("cause", s.leg.Cause, trace.Expired)
	})
}

func TestAnEndpointRefreshesWhereTheClusterCannot(t *testing.T) {
	play(t, scenario.Quirks{SessionTimer: true}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.loop.Advance(45*time.Second + time.Millisecond)
		s.expect("refreshes", s.count("INVITE"), 1)
	})
}

func TestTheAnswerWaitsForThePrack(t *testing.T) {
	play(t, scenario.Quirks{ReliableProvisional: true}, func(s *script) {
		s.leg = nil
		s.expect("INVITE", s.request("INVITE", 200, oldServer, offer(5, "127.0.0.2"), "Supported: 100rel"), 180)
		s.expect("wrong PRACK", s.request("PRACK", 201, oldServer, "", "RAck: 2 200 INVITE"), 481)
		s.request("PRACK", 202, oldServer, "", "RAck: 1 200 INVITE")
		s.expect("200s", s.count("PRACK")+s.count("INVITE"), 2)
		s.expect("up", s.leg.Up(), true)
	})
}

func TestEachRequestIsChallenged(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.agent.Challenger = NewChallenger("carrier", "nonce", "user", "secret")
		s.expect("BYE", s.request("BYE", 101, oldServer, ""), 407)
		credentials, _ := digest.Digest(s.agent.Challenger.Challenge, digest.Options{Method: "BYE", URI: "sip:100@t", Username: "user", Password: "secret"})
		s.expect("BYE with credentials", s.request("BYE", 102, oldServer, "", "Proxy-Authorization: "+credentials.String()), 200)
	})
}

func TestLargeMessagesExceedOnePacket(t *testing.T) {
	play(t, scenario.Quirks{LargeMessages: true}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.expect("re-INVITE", s.request("INVITE", 101, oldServer, offer(6, "127.0.0.2")), 200)
		size := len(s.sent[len(s.sent)-1].String())
		s.expect("size", size, min(max(size, 1500), 4000))
	})
}
