package auth

import (
	"cmp"
	"crypto/sha512"
	"fmt"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// exchange names the status and headers of one of the two kinds of challenge (RFC 3261 §22.2, §22.3).
type exchange struct {
	code                int
	reason              string
	challenge, response string
}

var (
	asRegistrar = exchange{sipgo.StatusUnauthorized, "Unauthorized", "WWW-Authenticate", "Authorization"}
	asProxy     = exchange{sipgo.StatusProxyAuthRequired, "Proxy Authentication Required", "Proxy-Authenticate", "Proxy-Authorization"}
)

// maxChallenges allows for a proxy and the server behind it, and for a stale nonce at each.
const maxChallenges = 4

// Challenges are those that one request of ours has drawn from a carrier: the last for each realm (RFC 3261 §22.3).
// They are plain data, so that another server can go on with the request.
type Challenges struct {
	Open  []challenge `cbor:"1,keyasint,omitempty"`
	Taken int         `cbor:"2,keyasint,omitempty"`
}

// challenge is a digest challenge (RFC 7616 §3.3), with the quality of protection that we chose from it.
type challenge struct {
	Proxy     bool   `cbor:"1,keyasint,omitempty"`
	Realm     string `cbor:"2,keyasint,omitempty"`
	Nonce     string `cbor:"3,keyasint,omitempty"`
	Opaque    string `cbor:"4,keyasint,omitempty"`
	Algorithm string `cbor:"5,keyasint,omitempty"`
	QOP       string `cbor:"6,keyasint,omitempty"`
	UserHash  bool   `cbor:"7,keyasint,omitempty"`
	Cnonce    string `cbor:"8,keyasint,omitempty"`
	Count     int    `cbor:"9,keyasint,omitempty"`

	stale bool
}

// Take reports whether a response is a challenge worth answering. A realm that challenges again without calling its
// nonce stale has refused the password, which is then sent once more only if insist is set.
func (c *Challenges) Take(response *sipgo.Response, insist bool) bool {
	if response.StatusCode != asRegistrar.code && response.StatusCode != asProxy.code || c.Taken >= maxChallenges {
		return false
	}
	offers := offersIn(response)
	for _, offer := range offers {
		i := slices.IndexFunc(c.Open, offer.sameRealm)
		if i >= 0 && !offer.stale && (!insist || c.Taken > len(c.Open)) {
			return false
		}
	}
	for _, offer := range offers {
		if i := slices.IndexFunc(c.Open, offer.sameRealm); i >= 0 {
			if c.Open[i].Nonce == offer.Nonce {
				offer.Count, offer.Cnonce = c.Open[i].Count, c.Open[i].Cnonce
			}
			c.Open = slices.Delete(c.Open, i, i+1)
		}
		// A call's steps must be repeatable, so the client nonce is not drawn. Our branch makes it unpredictable.
		offer.Cnonce = cmp.Or(offer.Cnonce, sha256Hex(response.Via().Value() + offer.Nonce)[:16])
		c.Open = append(c.Open, offer)
	}
	c.Taken++
	return len(offers) > 0
}

// Carried returns a copy for another request, which has drawn none yet.
func (c *Challenges) Carried() Challenges { return Challenges{Open: slices.Clone(c.Open)} }

// Lend is Carried for a request in another dialog, whose use of each nonce it counts.
func (c *Challenges) Lend() Challenges {
	lent := c.Carried()
	for i := range c.Open {
		c.Open[i].Count++
	}
	return lent
}

// Request is what a digest signs.
type Request struct {
	Method sipgo.RequestMethod
	URI    string
	Body   []byte
}

// Answer returns the headers for the repeated request, and counts one use of each nonce.
func (c *Challenges) Answer(r Request, user, password string) (headers []sipgo.Header) {
	for i := range c.Open {
		c.Open[i].Count++
		headers = append(headers, c.Open[i].answer(r, user, password))
	}
	return headers
}

func (c challenge) sameRealm(other challenge) bool {
	return c.Proxy == other.Proxy && c.Realm == other.Realm
}

// hash returns the challenge's hash function, or nil if we lack it, and whether the algorithm is a session one.
func (c challenge) hash() (hash func(string) string, session bool) {
	name, session := strings.CutSuffix(strings.ToUpper(cmp.Or(c.Algorithm, algorithmMD5)), "-SESS")
	switch name {
	case algorithmMD5:
		hash = md5Hex
	case algorithmSHA256:
		hash = sha256Hex
	case "SHA-512-256":
		hash = func(text string) string { return fmt.Sprintf("%x", sha512.Sum512_256([]byte(text))) }
	case "SHA-512": // No RFC has it, but some servers do.
		hash = func(text string) string { return fmt.Sprintf("%x", sha512.Sum512([]byte(text))) }
	}
	return hash, session
}

var quoteEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func quoted(text string) string { return `"` + quoteEscapes.Replace(text) + `"` }

// answer follows RFC 7616 §3.4, and RFC 2069 for a challenge without qop.
func (c challenge) answer(r Request, user, password string) sipgo.Header {
	hash, session := c.hash()
	secret, request, middle := hash(user+":"+c.Realm+":"+password), string(r.Method)+":"+r.URI, c.Nonce
	if session {
		secret = hash(secret + ":" + c.Nonce + ":" + c.Cnonce)
	}
	if c.QOP == "auth-int" {
		request += ":" + hash(string(r.Body))
	}
	if c.UserHash {
		user = hash(user + ":" + c.Realm)
	}
	value := "Digest username=" + quoted(user) + ", realm=" + quoted(c.Realm) + ", nonce=" + quoted(c.Nonce) + ", uri=" + quoted(r.URI)
	if c.Algorithm != "" {
		value += ", algorithm=" + c.Algorithm
	}
	if c.QOP != "" || session {
		value += ", cnonce=" + quoted(c.Cnonce)
	}
	if c.QOP != "" {
		value += fmt.Sprintf(", qop=%s, nc=%08x", c.QOP, c.Count)
		middle = fmt.Sprintf("%s:%08x:%s:%s", c.Nonce, c.Count, c.Cnonce, c.QOP)
	}
	if c.Opaque != "" {
		value += ", opaque=" + quoted(c.Opaque)
	}
	if c.UserHash {
		value += ", userhash=true"
	}
	names := asRegistrar
	if c.Proxy {
		names = asProxy
	}
	return sipgo.NewHeader(names.response, value+", response="+quoted(hash(secret+":"+middle+":"+hash(request))))
}

// offersIn returns the topmost challenge of each realm that we can answer (RFC 8760 §2.4). A proxy that forks
// gathers both kinds in one response (RFC 3261 §16.7).
func offersIn(response *sipgo.Response) (offers []challenge) {
	for _, names := range []exchange{asProxy, asRegistrar} {
		for _, value := range sip.Values(response, names.challenge) {
			offer, usable := parseChallenge(value)
			if offer.Proxy = names == asProxy; usable && len(offers) < maxChallenges && !slices.ContainsFunc(offers, offer.sameRealm) {
				offers = append(offers, offer)
			}
		}
	}
	return offers
}

// parseChallenge takes names in any case, and space around each separator (RFC 3261 §25.1).
func parseChallenge(value string) (c challenge, usable bool) {
	scheme, rest, _ := strings.Cut(strings.Replace(value, "\t", " ", 1), " ")
	var qops []string
	for _, item := range sip.Items(rest) {
		name, text, _ := strings.Cut(item, "=")
		switch text = unquoted(strings.TrimSpace(text)); strings.ToLower(strings.TrimSpace(name)) {
		case "realm":
			c.Realm = text
		case "nonce":
			c.Nonce = text
		case "opaque":
			c.Opaque = text
		case "algorithm":
			c.Algorithm = text
		case "qop":
			qops = append(qops, sip.Items(strings.ToLower(text))...)
		case "stale":
			c.stale = strings.EqualFold(text, "true")
		case "userhash":
			c.UserHash = strings.EqualFold(text, "true")
		}
	}
	// "auth" is preferred, since a box on the way may rewrite the body.
	for _, qop := range []string{"auth-int", "auth"} {
		if slices.Contains(qops, qop) {
			c.QOP = qop
		}
	}
	hash, _ := c.hash()
	return c, strings.EqualFold(scheme, "Digest") && hash != nil && (c.QOP != "" || strings.Join(qops, "") == "")
}

func unquoted(text string) string {
	inner, isQuoted := strings.CutPrefix(text, `"`)
	if !isQuoted {
		return text
	}
	var plain []byte
	for i := 0; i < len(inner) && inner[i] != '"'; i++ {
		if inner[i] == '\\' && i+1 < len(inner) {
			i++
		}
		plain = append(plain, inner[i])
	}
	return string(plain)
}
