// Package shaken signs and verifies callers' numbers, as STIR/SHAKEN does (RFC 8224, RFC 8225 and RFC 8588).
package shaken

import (
	"strings"
	"time"
)

// Attestation is what a signer vouches for (RFC 8588 §4).
type Attestation string

// The levels.
const (
	Full    Attestation = "A" // It knows the caller, and that the number is the caller's.
	Partial Attestation = "B" // It knows only the caller.
	Gateway Attestation = "C" // It knows only where it got the call.
)

// Claims are what is signed. The numbers are in E.164.
type Claims struct {
	From, To    string
	Attestation Attestation
	// Customer decides the origination identifier, which does not reveal it.
	Customer string
	At       time.Time
}

// Signable reports whether both numbers are public ones.
func (c Claims) Signable() bool { return isPublic(c.From) && isPublic(c.To) }

func isPublic(number string) bool {
	digits, plus := strings.CutPrefix(number, "+")
	return plus && digits != "" && strings.Trim(digits, "0123456789") == ""
}

// canonical returns a number as a token has it (RFC 8224 §8.3).
func canonical(number string) string { return strings.TrimPrefix(number, "+") }

// Invite is what an incoming call says of itself.
type Invite struct {
	Identities []string `cbor:"1,keyasint"`
	// From is the number that phones are shown, and Called the one that was reached.
	From   string `cbor:"2,keyasint"`
	Called string `cbor:"3,keyasint"`
	// Asserted and To may differ from those in a forwarded call.
	Asserted string    `cbor:"4,keyasint"`
	To       string    `cbor:"5,keyasint"`
	At       time.Time `cbor:"6,keyasint"`
}

// Outcome says how a verification went. The values are in call records.
type Outcome string

// The outcomes.
const (
	Passed Outcome = "passed"

	// These prove nothing either way.
	Unsigned      Outcome = "unsigned"
	Forwarded     Outcome = "forwarded"
	NoCertificate Outcome = "no_certificate"
	Unchecked     Outcome = "unchecked"

	// These are failures.
	Malformed    Outcome = "malformed"
	Stale        Outcome = "stale"
	WrongNumber  Outcome = "wrong_number"
	Untrusted    Outcome = "untrusted"
	BadSignature Outcome = "bad_signature"
)

// Verdict is the result of a verification. Only one that has Passed has an Attestation.
type Verdict struct {
	Outcome     Outcome     `cbor:"1,keyasint"`
	Attestation Attestation `cbor:"2,keyasint,omitempty"`
}

// Verstat returns the verdict as a phone is told it (3GPP TS 24.229 §7.2A.20). Phones show a tick for a number that has
// passed, so that takes a signer who vouches for the number.
func (v Verdict) Verstat() string {
	switch v.Outcome {
	case Malformed, Stale, WrongNumber, Untrusted, BadSignature:
		return "TN-Validation-Failed"
	default:
		if v.Attestation == Full {
			return "TN-Validation-Passed"
		}
		return "No-TN-Validation"
	}
}
