package router

import (
	"crypto/sha256"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

// keptByes is more than a server's ends send while one of them repeats its own.
const keptByes = 1 << 14

// byes knows when each BYE that was lately passed on first came, which dates its hang-up.
type byes struct{ *recent.Map[byeKey, peer.SIP] }

type byeKey struct {
	digest   [sha256.Size]byte
	flow     sip.Flow
	rerouted bool
}

func newByes() byes { return byes{recent.New[byeKey, peer.SIP](keptByes)} }

func isBye(received *peer.SIP) bool {
	request, _ := received.Message.(*sipgo.Request)
	return request != nil && request.Method == sipgo.BYE
}

// first returns a message as it first came, and reports whether it is a later copy of a BYE.
func (b byes) first(message peer.ToOwner) (first peer.ToOwner, later bool) {
	received := message.SIP
	if received == nil || !isBye(received) {
		return message, false
	}
	key := byeKey{sha256.Sum256(received.Text()), received.Flow, received.Rerouted}
	earliest, known := b.Get(key)
	if !known || !earliest.At.Before(received.At) {
		earliest = *received
		earliest.Message, earliest.Data = nil, nil // Any copy has them.
		b.Put(key, earliest)
		return message, false
	}
	earliest.Message, earliest.Data, message.SIP = received.Message, received.Data, &earliest
	return message, true
}
