package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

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

// Answer returns the header that answers a carrier's 401 or 407, for the repeated request.
func Answer(challenge *sipgo.Response, method sipgo.RequestMethod, uri, user, password string) (sipgo.Header, error) {
	names, offer := offerIn(challenge)
	if offer == nil {
		return nil, errors.New("the challenge offers no digest that we support")
	}
	// A call's steps must be repeatable, so the client nonce is not drawn. Our branch makes it unpredictable.
	seed := sha256.Sum256([]byte(challenge.Via().Value() + offer.Nonce))
	credentials, err := digest.Digest(offer, digest.Options{
		Method: string(method), URI: uri, Username: user, Password: password, Count: 1, Cnonce: hex.EncodeToString(seed[:8]),
	})
	if err != nil {
		return nil, err
	}
	return sipgo.NewHeader(names.response, credentials.String()), nil
}

// Stale reports whether a challenge says that only the nonce was wrong, not the password.
func Stale(challenge *sipgo.Response) bool {
	_, offer := offerIn(challenge)
	return offer != nil && offer.Stale
}

// offerIn returns the first digest challenge that we can answer, or nil.
func offerIn(challenge *sipgo.Response) (exchange, *digest.Challenge) {
	names := asRegistrar
	if challenge.StatusCode == asProxy.code {
		names = asProxy
	}
	for _, value := range sip.Values(challenge, names.challenge) {
		if offer, err := digest.ParseChallenge(value); err == nil && digest.CanDigest(offer) {
			return names, offer
		}
	}
	return names, nil
}
