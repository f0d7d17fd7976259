package holder

import (
	"bytes"
	"crypto/sha256"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/txn"
)

// keptResponses is more than a server's ends draw while one of them repeats its request. Older ones are forgotten.
const keptResponses = 1 << 13

// Responses has the final responses that calls have lately sent from this server over UDP. A copy of a request must get the same
// one (RFC 3261 §17.2.2), also once its leg or its call is gone and with it all that the owner knew.
type Responses struct {
	sent *recent.Map[transaction, response]
}

// transaction has a digest of the Via, From, Call-ID and CSeq lines, with which every response begins.
type transaction struct {
	flow sip.Flow
	echo [sha256.Size]byte
}

type response struct {
	data []byte
	at   time.Time
}

// NewResponses returns Responses that know of none.
func NewResponses() Responses { return Responses{recent.New[transaction, response](keptResponses)} }

// Settle returns what to send for a packet: itself, unless it is a 481 for a request that has had another response.
func (r Responses) Settle(packet sip.Packet, now time.Time) sip.Packet {
	status, isResponse := bytes.CutPrefix(packet.Data, []byte("SIP/2.0 "))
	if !isResponse || packet.Flow.Transport.Reliable() || bytes.HasPrefix(status, []byte("1")) {
		return packet
	}
	_, headers, _ := bytes.Cut(status, []byte("\r\n"))
	echo, _, _ := bytes.Cut(headers, []byte("\r\nTo: "))
	// An INVITE's response is repeated until it has arrived, and a BYE gets 200 in any case.
	if bytes.HasSuffix(echo, []byte(" INVITE")) || bytes.HasSuffix(echo, []byte(" BYE")) {
		return packet
	}
	if bytes.HasPrefix(status, []byte("481 ")) {
		if first, known := r.sent.Get(transaction{packet.Flow, sha256.Sum256(echo)}); known && now.Sub(first.at) < txn.Timeout {
			packet.Data = first.data
		}
	} else if packet.Call != "" {
		r.sent.Put(transaction{packet.Flow, sha256.Sum256(echo)}, response{packet.Data, now})
	}
	return packet
}
