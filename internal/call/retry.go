package call

import (
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
)

// retryTime covers the first four copies of a carrier's second try.
const retryTime = 4 * time.Second

// retry keeps a call that gave its carrier 503 because a server was lost. The carrier then tries another address with the
// same Call-ID and CSeq (RFC 3263 §4.3), and only this call can tell that from a copy of its own INVITE.
type retry struct {
	Trunk  string     `cbor:"1,keyasint"`
	From   netip.Addr `cbor:"2,keyasint"`
	Branch string     `cbor:"3,keyasint"`
	Until  time.Time  `cbor:"4,keyasint"`
}

func (r *retry) deadline() time.Time {
	if r == nil {
		return time.Time{}
	}
	return r.Until
}

// expectRetry is for a caller that is being refused.
func (s *step) expectRetry(l *leg.Leg, why routing.Failure) {
	_, branch, has := strings.Cut(l.In.Echo, ";branch=")
	if has && why == routing.ServerLost && l.Trunk != "" {
		s.Retry = &retry{l.Trunk, l.In.Flow.Remote.Addr(), branch[:strings.IndexAny(branch, ";\r")], s.Now.Add(retryTime)}
	}
}

func (c *call) TriedAgain(m sipgo.Message, flow sip.Flow) (trunk string) {
	if r := c.Retry; r != nil && flow.Remote.Addr() == r.From && RetryID(c.Record.ID, m) != c.Record.ID && !strings.EqualFold(branchOf(m), r.Branch) {
		return r.Trunk
	}
	return ""
}

// RetryID returns the id that a first INVITE or its CANCEL has as a second try of a call. For any other message, and for the
// id of that try, it returns the same id.
func RetryID(id ident.CallID, m sipgo.Message) ident.CallID {
	const half = leg.CallIDLength / 2
	req, is := m.(*sipgo.Request)
	if !is || len(id) != leg.CallIDLength || !req.IsInvite() && !req.IsCancel() || req.To().Params.Has("tag") || leg.CallbackIn(req) != "" {
		return id
	}
	sum := sha256.Sum256([]byte(branchOf(req)))
	return id[:half] + ident.CallID(hex.EncodeToString(sum[:half/2]))
}

func branchOf(m sipgo.Message) string { return m.Via().Params.GetOr("branch", "") }
