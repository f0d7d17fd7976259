package call

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
)

const idLength = 24

// Identify names the call of a message without any state: from our tag or a callback's URI, or for a first INVITE and its
// CANCEL from a keyed hash, so that every server gives a retransmission the same id.
func Identify(key []byte, m sipgo.Message) (ident.CallID, bool) {
	ours, theirs := tags(m)
	req, isRequest := m.(*sipgo.Request)
	if !isRequest || ours != "" {
		return callOfTag(ours)
	}
	if !req.IsInvite() && !req.IsCancel() {
		return "", false
	}
	if user := callbackIn(req); user != "" {
		return callOfTag(user)
	}
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s\n%s\n%d", req.CallID().Value(), theirs, req.CSeq().SeqNo)
	return ident.CallID(hex.EncodeToString(mac.Sum(nil)[:idLength/2])), true
}

// tags returns our tag and the end's, of a message that we received.
func tags(m sipgo.Message) (ours, theirs string) {
	from, to := m.From().Params.GetOr("tag", ""), m.To().Params.GetOr("tag", "")
	if _, isRequest := m.(*sipgo.Request); isRequest {
		return to, from
	}
	return from, to
}

func legTag(id ident.CallID, leg LegID) string { return string(id) + "-" + strconv.Itoa(int(leg)) }

func callOfTag(tag string) (ident.CallID, bool) {
	id, _, found := strings.Cut(tag, "-")
	if !found || len(id) != idLength || strings.Trim(id, "0123456789abcdef") != "" {
		return "", false
	}
	return ident.CallID(id), true
}
