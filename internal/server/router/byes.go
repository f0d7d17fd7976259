package router

import (
	"crypto/sha256"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

// keptByes is more than a server's ends send while one of them repeats its own.
const keptByes = 1 << 14

// arrivals knows when each BYE and each 200 to an INVITE that was lately passed on first came, which dates a hang-up or an answer.
// They are kept apart, so that the 200s of a takeover push no BYE out.
type arrivals struct {
	byes, answers *recent.Map[copyKey, peer.SIP]
}

type copyKey struct {
	digest   [sha256.Size]byte
	flow     sip.Flow
	rerouted bool
}

func newArrivals() arrivals {
	return arrivals{recent.New[copyKey, peer.SIP](keptByes), recent.New[copyKey, peer.SIP](keptByes)}
}

func isAnswer(received *peer.SIP) bool {
	response, _ := received.Message.(*sipgo.Response)
	return response != nil && response.IsSuccess() && response.CSeq() != nil && response.CSeq().MethodName == sipgo.INVITE
}

func isBye(received *peer.SIP) bool {
	request, _ := received.Message.(*sipgo.Request)
	return request != nil && request.Method == sipgo.BYE
}

// first returns a message as it first came, and reports whether it is a later copy of a BYE or an answer.
func (a arrivals) first(message peer.ToOwner) (first peer.ToOwner, later bool) {
	received := message.SIP
	if received == nil || !isBye(received) && !isAnswer(received) {
		return message, false
	}
	seen := a.byes
	if isAnswer(received) {
		seen = a.answers
	}
	key := copyKey{sha256.Sum256(received.Text()), received.Flow, received.Rerouted}
	earliest, known := seen.Get(key)
	if !known || !earliest.At.Before(received.At) {
		earliest = *received
		earliest.Message, earliest.Data = nil, nil // Any copy has them.
		seen.Put(key, earliest)
		return message, false
	}
	earliest.Message, earliest.Data, message.SIP = received.Message, received.Data, &earliest
	return message, true
}

// byeDates knows the date that this server gave each arrival of a BYE which another passed on. A server whose clock is
// behind dates by age, which differs with each trip. An arrival that is sent again would then pass for a later copy.
type byeDates struct {
	*recent.Map[byeArrival, time.Time]
}

type byeArrival struct {
	digest [sha256.Size]byte
	at     int64 // By the sender's clock.
}

func newByeDates() byeDates { return byeDates{recent.New[byeArrival, time.Time](keptByes)} }

// settle returns date, unless the message is an arrival of a BYE that has one already.
func (d byeDates) settle(received *peer.SIP, date time.Time) time.Time {
	if !isBye(received) {
		return date
	}
	key := byeArrival{sha256.Sum256(received.Text()), received.At.UnixNano()}
	if earlier, known := d.Get(key); known {
		return earlier
	}
	d.Put(key, date)
	return date
}
