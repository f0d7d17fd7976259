package peer

import sipgo "github.com/emiago/sipgo/sip"

// Room returns the length at which the message is dropped from a queue of the given usual size. What nobody would repeat may
// use as much again, so that no flood of other messages costs a call its hang-up, its answer or its anchor.
func (m *Message) Room(usual int) int {
	switch to := m.ToOwner; {
	case m.Lamps != nil, to != nil && (to.Report != nil || to.Hint != nil):
		return usual
	case to != nil && to.SIP != nil && to.SIP.repeatedRequest():
		return usual
	}
	return 2 * usual
}

// repeatedRequest reports whether its sender will send it again, with nothing lost by the wait.
func (s *SIP) repeatedRequest() bool {
	request, _ := s.Message.(*sipgo.Request)
	return request != nil && !s.Flow.Transport.Reliable() && request.Method != sipgo.BYE && request.Method != sipgo.CANCEL
}
