package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

// credentials answer a carrier's challenges to one request.
type credentials struct {
	Fields     txn.Fields      `cbor:"1,keyasint,omitempty"`
	Challenges auth.Challenges `cbor:"3,keyasint,omitzero"`
}

// answer reports whether the response is a challenge that it could answer.
func (c *credentials) answer(res *sipgo.Response, trunk directory.Trunk, uri string, body []byte) bool {
	if trunk.Username == "" || !c.Challenges.Take(res, true) {
		return false
	}
	c.Fields = ""
	for _, h := range c.Challenges.Answer(auth.Request{Method: res.CSeq().MethodName, URI: uri, Body: body}, trunk.Username, trunk.Password) {
		c.Fields = c.Fields.With(h.Name(), h.Value())
	}
	return true
}
