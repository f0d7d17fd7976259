package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

const (
	// nonceLife lets a phone refresh several times on one challenge.
	nonceLife = 10 * time.Minute
	// transactionLife is how long a request may be retransmitted (RFC 3261 §17.1.2.2).
	transactionLife = 32 * time.Second
	spentLimit      = 1 << 16
)

// A nonce needs no state until it is used. On the wire, in base64:
//
//	0        8        12       16        24              36
//	| issued | issuer | serial | context | MAC            |
//
// The MAC covers the rest and the source's IP address. Its issuer remembers each use, and so refuses any
// replay. Another server cannot know of those uses, so it takes the nonce only in the context for which it
// was issued (the same source port, Call-ID and, for a call, From tag), where a replay can start nothing new.
const (
	nonceBody = 24
	nonceSize = 36
)

type nonceID struct{ issuer, serial uint32 }

// use is the last request that a nonce authenticated.
type use struct {
	count   uint64
	request uint64
	at      int64 // Unix milliseconds.
}

type nonces struct {
	mac    hash.Hash
	self   uint32
	serial uint32
	spent  *recent.Map[nonceID, use]
	// Uses of a nonce issued up to forgotten may have left spent, so it is stale. The next turn of spent
	// moves that line up to lastTurn.
	forgotten, lastTurn time.Time
}

func newNonces(key []byte, self ident.Incarnation) *nonces {
	return &nonces{mac: hmac.New(sha256.New, key), self: uint32(self), spent: recent.New[nonceID, use](spentLimit)}
}

func (n *nonces) issue(now time.Time, request *sipgo.Request, flow sip.Flow) string {
	n.serial++
	raw := binary.BigEndian.AppendUint64(make([]byte, 0, nonceBody+sha256.Size), uint64(now.UnixMicro()))
	raw = binary.BigEndian.AppendUint32(raw, n.self)
	raw = binary.BigEndian.AppendUint32(raw, n.serial)
	raw = binary.BigEndian.AppendUint64(raw, contextOf(request, flow))
	return base64.RawURLEncoding.EncodeToString(n.sign(raw, flow))
}

// sign appends the MAC to a nonce's body.
func (n *nonces) sign(body []byte, flow sip.Flow) []byte {
	n.mac.Reset()
	n.mac.Write(body)
	n.mac.Write(flow.Remote.Addr().AsSlice())
	return n.mac.Sum(body)[:nonceSize]
}

// open reports whether the nonce is the cluster's, fresh, and meant for this source.
func (n *nonces) open(now time.Time, text string, request *sipgo.Request, flow sip.Flow) (nonceID, bool) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) != nonceSize || !hmac.Equal(raw, n.sign(raw[:nonceBody:nonceBody], flow)) {
		return nonceID{}, false
	}
	id, issued := readNonce(raw)
	life := nonceLife
	if id.issuer != n.self {
		if binary.BigEndian.Uint64(raw[16:]) != contextOf(request, flow) {
			return id, false
		}
		if request.Method != sipgo.REGISTER {
			life = transactionLife // Within this, the store still knows the call that a replay would repeat.
		}
	}
	return id, now.Sub(issued).Abs() < life && issued.After(n.forgotten)
}

func readNonce(raw []byte) (id nonceID, issued time.Time) {
	be := binary.BigEndian
	return nonceID{issuer: be.Uint32(raw[8:]), serial: be.Uint32(raw[12:])}, time.UnixMicro(int64(be.Uint64(raw)))
}

// ChallengedAt returns when the given server made the challenge that an INVITE answers, or zero. It verifies nothing, and
// so is for a request that Check has accepted.
func ChallengedAt(request *sipgo.Request, by ident.Incarnation) (at time.Time) {
	for _, value := range sip.Values(request, asProxy.response) {
		if raw, _ := base64.RawURLEncoding.DecodeString(parseCredentials(value).nonce); len(raw) == nonceSize {
			if id, issued := readNonce(raw); id.issuer == uint32(by) && issued.After(at) {
				at = issued
			}
		}
	}
	return at
}

// spend reports whether the credentials are new, or belong to a retransmission of the request that used them.
func (n *nonces) spend(now time.Time, id nonceID, c *credentials, request *sipgo.Request, flow sip.Flow) bool {
	this := use{request: fingerprint(request, flow), at: now.UnixMilli()}
	if c.qop != "" { // Without qop the count is not signed, and the nonce is good once.
		this.count, _ = strconv.ParseUint(c.count, 16, 32)
	}
	if last, used := n.spent.Get(id); used && this.count <= last.count {
		return this.count == last.count && this.request == last.request && this.at-last.at < transactionLife.Milliseconds()
	}
	if n.spent.Put(id, this) {
		n.forgotten, n.lastTurn = n.lastTurn, now
	}
	return true
}

func contextOf(request *sipgo.Request, flow sip.Flow) uint64 {
	tag := ""
	if request.Method != sipgo.REGISTER { // Phones change it from one refresh to the next.
		tag = request.From().Params.GetOr("tag", "") + " " + request.Recipient.User
	}
	return sum(strconv.Itoa(int(flow.Remote.Port())), request.CallID().Value(), tag)
}

// fingerprint covers what the digest does not sign and an eavesdropper would want to change.
func fingerprint(request *sipgo.Request, flow sip.Flow) uint64 {
	parts := []string{
		strconv.FormatUint(contextOf(request, flow), 16), request.Via().Params.GetOr("branch", ""),
		strconv.Itoa(int(request.CSeq().SeqNo)), string(request.Body()),
	}
	return sum(append(append(parts, sip.Values(request, "Contact")...), sip.Values(request, "Expires")...)...)
}

func sum(parts ...string) uint64 {
	text := make([]byte, 0, 256)
	for _, part := range parts {
		text = append(append(text, part...), '\n')
	}
	hashed := sha256.Sum256(text)
	return binary.BigEndian.Uint64(hashed[:])
}
