package calltest

import (
	"fmt"

	sipgo "github.com/emiago/sipgo/sip"
)

// ProgressFromFork sends a reliable 183 in another early dialog, as if a proxy had forked the INVITE.
func (c *Call) ProgressFromFork(tag string, rseq int, answer string) {
	headers := fmt.Sprintf("Contact: <sip:%s@%s>\r\nRequire: 100rel\r\nRSeq: %d\r\n", tag, c.e.Flow.Remote, rseq)
	c.e.respond(c.in, sipgo.StatusSessionInProgress, tag, headers, answer, nil)
}

// AnswerAsBefore sends a 200 without a description, which a reliable 183 has given already.
func (c *Call) AnswerAsBefore() {
	c.respondFirst(sipgo.StatusOK, "", "")
	c.State = Up
}

// RespondWith sends an unreliable 18x or a 200 with the given description.
func (c *Call) RespondWith(status int, description string) {
	if c.respondFirst(status, "", description); status == sipgo.StatusOK {
		c.State = Up
	}
}

// RespondFromFork sends a provisional response without a description in another early dialog.
func (c *Call) RespondFromFork(tag string, status int) {
	c.e.respond(c.in, status, tag, fmt.Sprintf("Contact: <sip:%s@%s>\r\n", tag, c.e.Flow.Remote), "", nil)
}
