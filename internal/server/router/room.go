package router

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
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

// floods counts the requests that each end has had passed on to other servers since the last Detour.
type floods map[floodKey]int

type floodKey struct {
	call ident.CallID
	flow sip.Flow
}

// admit reports whether a message may be passed on. More of one end's requests than its call has room for would only fill
// the link, ahead of other calls' messages.
func (f floods) admit(message peer.ToOwner) bool {
	if message.SIP == nil || message.Hops > 0 {
		return true
	}
	if request, _ := message.SIP.Message.(*sipgo.Request); request == nil || request.CSeq() == nil {
		return true
	}
	key := floodKey{message.Call, message.SIP.Flow}
	if f[key] >= RoomFor(message) {
		return false
	}
	f[key]++
	return true
}
