package call

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

// Identify names the call of a message without any state: from our tag or a callback's URI, or for a first INVITE and its
// CANCEL from a keyed hash, so that every server gives a retransmission the same id. A proxy that tries another number
// keeps the Call-ID, the CSeq and To (RFC 3261 §16.6), so the hash covers a number that is not the one in To.
func Identify(key []byte, m sipgo.Message) (ident.CallID, bool) {
	req, isRequest := m.(*sipgo.Request)
	if ours := ourName(m); !isRequest || ours != "" {
		return leg.CallOfTag(ours)
	}
	if !req.IsInvite() && !req.IsCancel() {
		return "", false
	}
	if Retargeted(req) {
		return hashOf(key, req, "\n"+sip.User(req.Recipient)), true
	}
	return hashOf(key, req, ""), true
}

// ourName returns the tag or the callback's URI by which a message names one of our legs, or "".
func ourName(m sipgo.Message) string {
	ours, _ := leg.Tags(m)
	if req, isRequest := m.(*sipgo.Request); isRequest && ours == "" && (req.IsInvite() || req.IsCancel()) {
		return leg.CallbackIn(req)
	}
	return ours
}

// Proof returns the end of a call's tags, which only a server can write. It earns a message its place in queues and nothing
// else, so 32 bits are enough.
func Proof(key []byte, id ident.CallID) string {
	proof := proofOf(key, id)
	return string(proof[:])
}

func proofOf(key []byte, id ident.CallID) (proof [9]byte) {
	sum := keyedSum(key, "tag\n", string(id))
	proof[0] = '.'
	hex.Encode(proof[1:], sum[:4])
	return proof
}

// Proved reports whether a message has a tag that a server has given out.
func Proved(key []byte, m sipgo.Message) bool {
	ours := ourName(m)
	id, named := leg.CallOfTag(ours)
	dot := strings.IndexByte(ours, '.')
	if !named || dot < 0 {
		return false
	}
	proof := proofOf(key, id)
	return strings.HasPrefix(ours[dot:], string(proof[:]))
}

// Retargeted reports whether a first INVITE or its CANCEL is for another number than the one in To, however each is
// written. One that is addressed to a trunk's registered Contact names its number only in To.
func Retargeted(req *sipgo.Request) bool {
	called, first := strings.TrimLeft(sip.User(req.Recipient), "+0"), strings.TrimLeft(sip.User(req.To().Address), "+0")
	same := called == first || called != "" && first != "" && (strings.HasSuffix(called, first) || strings.HasSuffix(first, called))
	return !same && !req.Recipient.UriParams.Has(auth.TrunkParam)
}

func hashOf(key []byte, req *sipgo.Request, more string) ident.CallID {
	_, theirs := leg.Tags(req)
	seq := sip.AppendNumber(make([]byte, 0, 16), "\n", req.CSeq().SeqNo)
	sum := keyedSum(key, req.CallID().Value(), "\n", theirs, string(seq), more)
	return ident.CallID(hex.EncodeToString(sum[:leg.CallIDLength/2]))
}

// hasher is an HMAC that has taken its key. A node has one key, and hashes with it for nearly every message.
type hasher struct {
	key, text []byte
	mac       hash.Hash
}

var hashers sync.Pool

// keyedSum returns the HMAC-SHA256 of the parts, one after another.
func keyedSum(key []byte, parts ...string) [sha256.Size]byte {
	h, found := hashers.Get().(*hasher)
	if !found || !hmac.Equal(h.key, key) {
		h = &hasher{key: bytes.Clone(key), mac: hmac.New(sha256.New, key)}
	}
	defer hashers.Put(h)
	h.mac.Reset()
	h.text = sip.Append(h.text[:0], parts...)
	h.mac.Write(h.text)
	h.text = h.mac.Sum(h.text[:0])
	return [sha256.Size]byte(h.text)
}

// Opens reports whether a request starts a call.
func Opens(req *sipgo.Request) bool {
	return req.IsInvite() && !req.To().Params.Has("tag") && leg.CallbackIn(req) == ""
}

// Stray returns what to send for a message of a dialog that is over.
func Stray(view *cluster.View, m sipgo.Message, flow sip.Flow) []Message {
	return leg.Stray(view, m, flow)
}
