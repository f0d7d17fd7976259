package call

import (
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

const maxChallenges = 2 // The second allows for a stale nonce.

// credentials answer a carrier's challenge to one request.
type credentials struct {
	Fields     txn.Fields `cbor:"1,keyasint,omitempty"`
	Challenges int        `cbor:"2,keyasint,omitempty"`
}

// authorize reports whether the response is a challenge that it could answer.
func (s *step) authorize(l *leg, c *credentials, res *sipgo.Response, uri string) bool {
	trunk, _ := s.Directory.Trunk(l.Trunk)
	challenged := res.StatusCode == sipgo.StatusUnauthorized || res.StatusCode == sipgo.StatusProxyAuthRequired
	if !challenged || trunk.Username == "" || c.Challenges >= maxChallenges {
		return false
	}
	answer, err := auth.Answer(res, res.CSeq().MethodName, uri, trunk.Username, trunk.Password)
	if err != nil {
		return false
	}
	// A proxy and the server behind it may each challenge.
	if strings.HasPrefix(string(c.Fields), answer.Name()) {
		c.Fields = ""
	}
	c.Fields, c.Challenges = c.Fields.With(answer.Name(), answer.Value()), c.Challenges+1
	return true
}
