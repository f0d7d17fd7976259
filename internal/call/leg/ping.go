package leg

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

// Ping asks the end at once whether it is there, unless another request is about to.
func (s Presence) Ping() {
	if s.State == Up && !s.Unconfirmed() && s.mayProbe() {
		s.Queue.Add(sipgo.OPTIONS, txn.Content{})
	}
}

// SpokeAt returns when this owner last had a message from the end.
func (l *Leg) SpokeAt() time.Time { return l.spokeAt }
