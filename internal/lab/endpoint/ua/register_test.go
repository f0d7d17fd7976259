package ua

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

func TestRefreshComesAtNineTenthsOfTheGrantedExpiry(t *testing.T) {
	play(t, scenario.Quirks{}, func(s *script) {
		s.request("ACK", 100, oldServer, "")
		s.agent.NewRegistration(0, time.Minute).Register(trace.Boot)
		register := s.sent[len(s.sent)-1]
		response := sip.NewResponse(sip.StatusOK, "OK")
		for _, name := range []string{"Via", "From", "To", "Call-ID", "CSeq"} {
			response.AppendHeader(sip.NewHeader(name, register.Header(name)))
		}
		response.AppendHeader(sip.NewHeader("Contact", register.Header("Contact")+";expires=20"))
		response.SetBody(nil)
		s.agent.Receive([]byte(response.String()), oldServer, s)
		s.loop.Advance(18*time.Second - time.Millisecond)
		s.expect("REGISTERs just before 18 s", s.count("REGISTER"), 1)
		s.loop.Advance(time.Millisecond)
		s.expect("REGISTERs at 18 s", s.count("REGISTER"), 2)
	})
}
