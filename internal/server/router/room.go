package router

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster/peer"
)

const (
	// maxRepeated bounds the datagrams that wait for a call. Past it they are dropped, and their senders repeat them.
	maxRepeated = 64
	// maxUnrepeated is for what nobody repeats.
	maxUnrepeated = 512
	maxWaiting    = maxRepeated + maxUnrepeated
)

// RoomFor returns the length at which the message is dropped from a queue for one call, whether that waits for the
// call's owner or for its save. Reports and hints go first and hang-ups last.
func RoomFor(message peer.ToOwner) int {
	switch received := message.SIP; {
	case message.Report != nil, message.Hint != nil:
		return maxRepeated / 2
	case received == nil || received.Message.CSeq().MethodName == sipgo.BYE || received.Message.CSeq().MethodName == sipgo.CANCEL:
		return maxWaiting
	case received.Flow.Transport.Reliable():
		return maxUnrepeated
	}
	return maxRepeated
}
