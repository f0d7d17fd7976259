package shaken

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/uuid"
	"github.com/nyaruka/phonenumbers"

	"stayline/internal/sip"
)

const (
	extension = "shaken"
	// freshness is how far a token's time may be from the call's (RFC 8224 §6.2).
	freshness = time.Minute
)

// Sign returns the value of an Identity header.
func (s *Service) Sign(c Claims) (string, error) {
	token, err := s.token(c)
	if err != nil {
		signings.WithLabelValues("failed").Inc()
		return "", err
	}
	signings.WithLabelValues("signed").Inc()
	return token + ";info=<" + s.url + ">;alg=ES256;ppt=" + extension, nil
}

// token uses maps, whose keys are written in order, as RFC 8225 §9 asks.
func (s *Service) token(c Claims) (string, error) {
	if s.key == nil {
		return "", errors.New("this server has no shaken.key_file")
	}
	secret, err := s.key.Bytes()
	if err != nil {
		return "", err
	}
	const nameBased = 5
	token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
		"attest": c.Attestation, "iat": c.At.Unix(),
		"orig": map[string]string{"tn": canonical(c.From)}, "dest": map[string][]string{"tn": {canonical(c.To)}},
		"origid": uuid.NewHash(hmac.New(sha256.New, secret), uuid.Nil, []byte(c.Customer), nameBased),
	})
	token.Header["typ"], token.Header["ppt"], token.Header["x5u"] = "passport", extension, s.url
	return token.SignedString(s.key)
}

// passport is a token's claims.
type passport struct {
	jwt.RegisteredClaims
	Attest Attestation `json:"attest"`
	Orig   struct {
		TN string `json:"tn"`
	} `json:"orig"`
	Dest struct {
		TN jwt.ClaimStrings `json:"tn"`
	} `json:"dest"`
}

func (p *passport) from(number string) bool { return names(p.Orig.TN, number) }

func (p *passport) to(number string) bool {
	return slices.ContainsFunc(p.Dest.TN, func(tn string) bool { return names(tn, number) })
}

// names reports whether a token's number is a call's. Either may lack the 1 of North America, and the token's may have a
// carrier's routing prefix. One that is somebody's number as it stands means only that.
func names(claimed, number string) bool {
	const americanDigits = 10
	claimed = canonical(claimed)
	if claimed == canonical(number) || len(number) == americanDigits && claimed == "1"+number {
		return true
	}
	short := len(claimed) == americanDigits && "+1"+claimed == number
	prefixed := isPublic(number) && len(canonical(number)) > americanDigits && strings.HasSuffix(claimed, canonical(number))
	if !short && !prefixed {
		return false
	}
	own, err := phonenumbers.Parse("+"+claimed, "")
	return err != nil || !phonenumbers.IsValidNumber(own)
}

// fit returns the outcome for the call if the signature is good.
func (p *passport) fit(call Invite) Outcome {
	switch {
	case p.IssuedAt == nil || p.Orig.TN == "" || !slices.Contains([]Attestation{Full, Partial, Gateway}, p.Attest):
		return Malformed
	case call.At.Sub(p.IssuedAt.Time).Abs() > freshness:
		return Stale
	case p.from(call.From) && p.to(call.Called):
		return Passed
	case (p.from(call.From) || p.from(call.Asserted)) && (p.to(call.Called) || p.to(call.To)):
		return Forwarded // Or somebody who got this token in one call has put it on another.
	}
	return WrongNumber
}

// tokensIn returns the SHAKEN tokens of Identity headers, each of which may be a list.
func tokensIn(headers []string) (tokens []string) {
	for _, header := range headers {
		for _, identity := range sip.Items(header) {
			if token, shaken := tokenOf(identity); shaken {
				tokens = append(tokens, token)
			}
		}
	}
	return tokens
}

// tokenOf returns the token of one identity, unless that is of another kind than SHAKEN (RFC 8224 §4), which has no compact form.
func tokenOf(identity string) (token string, shaken bool) {
	token, params, _ := strings.Cut(identity, ";")
	for param := range strings.SplitSeq(params, ";") {
		if name, value, _ := strings.Cut(param, "="); strings.EqualFold(strings.TrimSpace(name), "ppt") && !strings.EqualFold(strings.Trim(value, `" `), extension) {
			return "", false
		}
	}
	token = strings.TrimSpace(token)
	return token, !strings.HasPrefix(token, "..")
}

// Origin returns the caller's number in the first SHAKEN token that has one, without checking that.
func Origin(identities []string) string {
	for _, token := range tokensIn(identities) {
		var claims passport
		if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err == nil && isPublic("+"+canonical(claims.Orig.TN)) {
			return "+" + canonical(claims.Orig.TN)
		}
	}
	return ""
}

// Verify checks a call's SHAKEN tokens until one passes. Otherwise the first that can be read decides.
// It may wait for a certificate, for up to fetchTime.
func (s *Service) Verify(ctx context.Context, call Invite) Verdict {
	verdict := Verdict{Outcome: Unsigned}
	for _, token := range tokensIn(call.Identities) {
		if verdict.Outcome == Passed {
			break
		}
		next := s.verify(ctx, token, call)
		if next.Outcome == Passed || next.Outcome != Unsigned && (verdict.Outcome == Unsigned || verdict.Outcome == Malformed) {
			verdict = next
		}
	}
	verifications.WithLabelValues(string(verdict.Outcome)).Inc()
	return verdict
}

// verify fetches nothing for a token that does not fit its call.
func (s *Service) verify(ctx context.Context, text string, call Invite) Verdict {
	var claims passport
	token, _, err := jwt.NewParser().ParseUnverified(text, &claims)
	switch {
	case err != nil || token.Method != jwt.SigningMethodES256 || token.Header["typ"] != "passport":
		return Verdict{Outcome: Malformed}
	case token.Header["ppt"] != extension:
		return Verdict{Outcome: Unsigned}
	case claims.fit(call) != Passed:
		return Verdict{Outcome: claims.fit(call)}
	case s.certificates == nil:
		return Verdict{Outcome: Unchecked}
	}
	url, _ := token.Header["x5u"].(string)
	signer := s.certificates.get(ctx, url, call.At)
	if signer.key == nil {
		return Verdict{Outcome: signer.lack}
	}
	if _, err := jwt.Parse(text, func(*jwt.Token) (any, error) { return signer.key, nil }, jwt.WithoutClaimsValidation()); err != nil {
		return Verdict{Outcome: BadSignature}
	}
	return Verdict{Passed, claims.Attest}
}
