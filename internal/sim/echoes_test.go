package sim

import (
	"bytes"
	"testing"
	"time"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
)

// answerAny puts a border controller before an end. It answers the methods itself, whatever their dialog, and passes on only a BYE.
func (s *stage) answerAny(e *end, statuses map[string]int) {
	p := e.party
	s.world.street.detain = func(data []byte, _ func()) bool {
		method, _, _ := bytes.Cut(data, []byte(" "))
		status := statuses[string(method)]
		if status == 0 || !bytes.Contains(data, []byte(e.DialogID())) || bytes.Contains(data, []byte(" sip:call@")) {
			return false
		}
		request, err := ua.Parse(data, p.server, p)
		if err != nil || request.Method == "BYE" && request.Header("Call-ID") == e.DialogID() && !e.Over() {
			return false
		}
		p.Send(ua.Response(request, status, "", ""), p.server)
		return true
	}
}

// controllers have the status that each gives to a method.
var controllers = []map[string]int{
	{"OPTIONS": 200},
	{"OPTIONS": 200, "BYE": 200},
	{"OPTIONS": 405, "INFO": 200},
	{"OPTIONS": 405, "INFO": 405, "BYE": 200},
	{"OPTIONS": 200, "INFO": 200, "BYE": 200},
}

func TestAVanishedEndIsNotBilledForWhatItsControllerAccepts(t *testing.T) {
	type mishap struct {
		controller map[string]int
		holds      bool
		fault      FaultKind
		hangUp     time.Duration
	}
	var all []mishap
	for _, controller := range controllers {
		for _, holds := range []bool{false, true} {
			all = append(all, mishap{controller, holds, "", 0})
			for _, hangUp := range []time.Duration{400 * time.Millisecond, 8 * time.Second} {
				all = append(all, mishap{controller, holds, Drain, hangUp}, mishap{controller, holds, Crash, hangUp})
			}
		}
	}
	tellEach(t, Plan{}, all, func(s *stage, m mishap) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		if s.answerAny(caller, m.controller); m.holds {
			s.hold(caller, callee, true)
		}
		owner := s.owner().node
		caller.Drop(trace.HungUp)
		if s.pause(15 * time.Second); m.fault != "" {
			s.world.faults.strike(Fault{Kind: m.fault, For: 5 * time.Second}, owner)
		}
		s.pause(m.hangUp)
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, caller, billingError)
	})
}

func TestAnEndThatStaysBehindSuchAControllerIsBilledInFull(t *testing.T) {
	tellEach(t, Plan{}, controllers, func(s *stage, controller map[string]int) {
		caller, callee := s.call(s.carrier, alice, s.alice)
		s.answerAny(caller, controller)
		s.hold(caller, callee, true)
		s.pause(50 * time.Second)
		answer := s.world.street.detain
		s.world.street.detain = func(data []byte, deliver func()) bool {
			if bytes.Contains(data, []byte("Require:")) {
				s.world.fail("a request asks to be refused:\n%s", data)
			}
			return answer(data, deliver)
		}
		callee.HangUp(trace.HungUp)
		s.expectBill(caller, callee, billingError)
	})
}
