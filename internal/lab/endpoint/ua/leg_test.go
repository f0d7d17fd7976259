package ua

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

var oldServer, newServer = netip.MustParseAddrPort("127.0.0.2:5060"), netip.MustParseAddrPort("127.0.0.3:5060")

// script plays the cluster against a phone that has answered a call, on a virtual clock.
type script struct {
	*testing.T
	loop     *looptest.Loop
	agent    *Agent
	leg      *Leg
	sent     []*Message // Peer is where each went.
	errors   []string
	branches int
}

func (s *script) Send(data []byte, to netip.AddrPort) {
	m, err := Parse(data, to, s)
	if err != nil {
		s.Errorf("%v in %s", err, data)
	}
	s.sent = append(s.sent, m)
}

func (*script) Transport() scenario.Transport { return scenario.UDP }
func (*script) SentBy() netip.AddrPort        { return netip.MustParseAddrPort("127.0.0.9:5060") }
func (*script) Server() netip.AddrPort        { return oldServer }
func (*script) Up() bool                      { return true }
func (*script) Changed()                      {}
func (*script) Ended()                        {}
func (*script) Notified(int)                  {}
func (*script) Prompted() bool                { return false }

func offer(version int, address string) string {
	return fmt.Sprintf("v=0\r\no=- 1 %d IN IP4 127.0.0.2\r\ns=-\r\nc=IN IP4 %s\r\nt=0 0\r\nm=audio 4000 RTP/AVP 0\r\n", version, address)
}

// request returns the status of the phone's last response, or 0 if it sent none.
func (s *script) request(method string, sequence int, from netip.AddrPort, sdp string, headers ...string) int {
	s.branches++
	to := "<sip:100@t>"
	if s.leg != nil {
		to += ";tag=" + s.leg.localTag
	}
	request := outgoing{
		method: method, uri: "sip:100@t", from: "<sip:200@t>;tag=server", to: to, callID: "call", sequence: uint32(sequence), body: sdp,
		via: fmt.Sprintf("SIP/2.0/UDP %s;branch=z9hG4bK%d", from, s.branches), headers: append(headers, "Contact: <sip:"+from.String()+">"),
	}
	s.sent = nil
	s.agent.Receive(request.bytes(), from, s)
	if len(s.sent) == 0 {
		return 0
	}
	return s.sent[len(s.sent)-1].Status
}

func (s *script) expect(what string, got, want any) {
	s.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (s *script) count(method string) int {
	return len(slices.DeleteFunc(slices.Clone(s.sent), func(m *Message) bool { return m.Method != method }))
}

func play(t *testing.T, quirks scenario.Quirks, steps func(*script)) {
	s := &script{T: t, loop: looptest.New()}
	world := &World{Loop: s.loop, Random: rand.New(rand.NewPCG(1, 1)), Audio: audio.Offline(), Provisioned: map[netip.Addr]bool{oldServer.Addr(): true}}
	world.Log = func(e trace.Event) {
		if e.DialogError != nil {
			s.errors = append(s.errors, e.DialogError.Kind)
		}
	}
	s.agent = &Agent{World: world, Quirks: quirks, User: "100", Domain: "t", Flows: []Flow{s}}
	s.agent.AudioHost = func() *audio.Host { return audio.NewHost(s.SentBy().Addr()) }
	s.agent.Incoming = func(leg *Leg) {
		s.leg = leg
		leg.Accept(Use{User: s}, false)
		leg.Answer()
	}
	s.expect("INVITE", s.request("INVITE", 100, oldServer, offer(5, "127.0.0.2")), 200)
	steps(s)
}

func TestMissingAck(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		s.expect("re-INVITE before the ACK", s.request("INVITE", 200, newServer, offer(6, "127.0.0.3")), 500)
		s.loop.Advance(TransactionTimeout)
		s.expect("cause", s.leg.Cause, trace.Timeout)
		s.expect("BYEs", s.count("BYE"), 1)
	})
}

func TestStaleBye(t *testing.T) {
	for obeys, status := range map[bool]int{false: 500, true: 200} {
		play(t, scenario.Quirks{ObeysStaleCSeq: obeys}, func(s *script) {
			s.request("ACK", 100, newServer, "")
			s.expect("takeover", s.request("INVITE", 200, newServer, offer(6, "127.0.0.3")), 200)
			s.request("ACK", 200, newServer, "")
			s.expect("old owner's BYE", s.request("BYE", 101, oldServer, ""), status)
			s.expect("over", s.leg.Over(), obeys)
			s.expect("errors", s.errors, []string{"cseq"})
		})
	}
}

func TestAReusedCSeqCountsEvenAfterTheDialog(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.request("INFO", 101, oldServer, "")
		s.request("BYE", 102, oldServer, "")
		s.request("BYE", 103, oldServer, "")
		s.expect("errors", s.errors, []string{})
		s.request("BYE", 101, oldServer, "")
		s.expect("errors", s.errors, []string{"cseq_reused"})
	})
}

func TestResponsesAndAcksAreLoggedWithTheirEpochs(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		var replies []trace.Reply
		s.agent.World.Log = func(e trace.Event) {
			if e.Reply != nil {
				replies = append(replies, *e.Reply)
			}
		}
		s.request("ACK", 100, oldServer, "", "Owner-Epoch: 1")
		s.leg.HangUp(trace.HungUp)
		s.agent.Receive(Response(s.sent[len(s.sent)-1], 200, "", "", "Owner-Epoch: 2"), newServer, s)
		s.expect("replies", replies, []trace.Reply{{End: s.leg.ID, Method: "ACK", Epoch: 1}, {End: s.leg.ID, Method: "BYE", Status: 200, Epoch: 2}})
	})
}

func TestSDPVersions(t *testing.T) {
	for sdp, errors := range map[string][]string{
		offer(5, "127.0.0.2"): nil, offer(70000, "127.0.0.3"): nil,
		offer(5, "127.0.0.3"): {"sdp_version"}, offer(4, "127.0.0.2"): {"sdp_version"}, "nonsense": {"sdp"},
	} {
		play(t, scenario.Quirks{}, func(s *script) {
			s.request("ACK", 100, oldServer, "")
			s.request("INVITE", 101, oldServer, sdp)
			s.expect(sdp, s.errors, errors)
		})
	}
}

func TestWhereByeGoes(t *testing.T) {
	for quirks, want := range map[scenario.Quirks]netip.AddrPort{
		{}: newServer, {OutboundProxyOnly: true}: oldServer, {StrictSource: true}: oldServer,
	} {
		play(t, quirks, func(s *script) {
			s.request("ACK", 100, oldServer, "")
			s.request("INVITE", 200, newServer, offer(6, "127.0.0.3"))
			s.request("ACK", 200, newServer, "")
			s.leg.HangUp(trace.HungUp)
			s.expect("destination", s.sent[0].Peer, want)
			s.loop.Advance(time.Minute)
			s.expect("transmissions, by RFC 3261 §17.1.2.2", s.count("BYE"), 11)
		})
	}
}

func TestUnansweredHold(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.leg.Hold(true, func(int) { s.Error("the hold was reported") })
		s.expect("sendonly", strings.Contains(string(s.sent[0].Body()), "a=sendonly"), true)
		s.loop.Advance(TransactionTimeout - time.Millisecond)
		s.expect("transmissions, by RFC 3261 §17.1.1.2", s.count("INVITE"), 7)
		s.expect("re-INVITE meanwhile", s.request("INVITE", 200, newServer, offer(6, "127.0.0.3")), 491)
		s.loop.Advance(time.Second)
		s.expect("cause", s.leg.Cause, trace.Timeout)
		s.expect("request afterwards", s.request("OPTIONS", 201, newServer, ""), 481)
	})
}

func TestSlowReinvite(t *testing.T) {
	play(t, scenario.Quirks{SlowReinvite: true}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.expect("at once", s.request("INVITE", 200, newServer, offer(6, "127.0.0.3")), 100)
		s.loop.Advance(fastestSlowAnswer - time.Millisecond)
		s.expect("responses so far", len(s.sent), 1)
		s.loop.Advance(slowestSlowAnswer)
		s.expect("later", s.sent[1].Status, 200)
	})
}
