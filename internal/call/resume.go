package call

import (
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/call/leg"
)

// unmade is a call as it was just before its last step made a transfer. The transferor may resume while that step is being
// saved (journal/bugs/slow-disks-late-transfer.md).
type unmade struct {
	value    []byte
	messages []Message
}

func (s transfers) keepUnmade() {
	if s.transferor() != nil {
		s.unmade = &unmade{codec.Encode(s.call), slices.Clone(s.Messages)}
	}
}

// resumedBy reports whether the message is a transferor's that takes its call back.
func (c *call) resumedBy(e Received) bool {
	if c.Transfer == nil {
		return false
	}
	l := c.leg(c.Transfer.By)
	return l != nil && l.Resumes(leg.Received(e))
}

// resumed withdraws the transfer. Its phone knows that it has the call, and so is not rung back if it hangs up.
func (s transfers) resumed() {
	s.Messages, s.unsent = append(s.unsent, s.Messages...), nil
	s.withdraw()
	s.Returned = nil
}

func (c *call) Revoke(e Received) bool {
	if c.unmade == nil {
		return false
	}
	before, err := codec.Decode[call](c.unmade.value)
	if err != nil || !before.resumedBy(e) {
		return false
	}
	before.unsent, before.Recorders, before.Orders, before.Published = c.unmade.messages, c.Recorders, c.Orders, c.Published // Their notes are stored.
	*c = before
	return true
}
