package api

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Token grants access to the API. It also names the cluster's authority, so a client needs no certificate file
// and never shows the token to an impostor.
type Token string

const (
	tokenPrefix = "stayline_"
	pinSize     = 16
	// KeySize is the length of a token's secret part, in bytes.
	KeySize = 20
)

// NewToken joins an authority's fingerprint and a secret.
func NewToken(authority *x509.Certificate, key []byte) Token {
	return Token(tokenPrefix + hex.EncodeToString(slices.Concat(pin(authority), key[:KeySize])))
}

func pin(authority *x509.Certificate) []byte {
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return sum[:pinSize]
}

// ServerName is what a client asks for in TLS to get a certificate of this authority. While the secret changes, a node has two.
func ServerName(authority *x509.Certificate) string { return serverName(pin(authority)) }

func serverName(pin []byte) string { return hex.EncodeToString(pin) + ".stayline.invalid" }

// LogValue keeps the token out of logs.
func (Token) LogValue() slog.Value { return slog.StringValue("(token)") }

// ErrOtherCluster says that a node's certificate is not from the authority that the token names.
var ErrOtherCluster = errors.New("the token is for another cluster")

// WellFormed reports whether the text could be a token of some cluster.
func (t Token) WellFormed() bool { return t.decoded() != nil }

func (t Token) decoded() []byte {
	digits, prefixed := strings.CutPrefix(string(t), tokenPrefix)
	if raw, err := hex.DecodeString(digits); prefixed && err == nil && len(raw) == pinSize+KeySize {
		return raw
	}
	return nil
}

func (t Token) tls() (*tls.Config, error) {
	raw := t.decoded()
	if raw == nil {
		return nil, errors.New("the token is cut short or mistyped; it is stayline_ and 72 hexadecimal digits")
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: serverName(raw[:pinSize]),
		// Any node of the cluster will do, under any name: VerifyConnection checks the chain against the pin.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || !bytes.Equal(pin(chain[1]), raw[:pinSize]) || chain[0].CheckSignatureFrom(chain[1]) != nil {
				return ErrOtherCluster
			}
			return nil
		},
	}, nil
}

// Grant says what a token may do.
type Grant struct {
	Name      string    `json:"name" cbor:"1,keyasint"`
	ReadOnly  bool      `json:"read_only,omitempty" cbor:"2,keyasint,omitempty"`
	Tenant    string    `json:"tenant,omitempty" cbor:"3,keyasint,omitempty" doc:"The only tenant that it can see."`
	CreatedAt time.Time `json:"created_at,omitzero" cbor:"4,keyasint" readOnly:"true"`
	Scopes    []Scope   `json:"scopes,omitempty" cbor:"5,keyasint,omitempty" level:"4" enum:"metrics,wallboard,listen,read,write" doc:"The only parts of the API that it reaches. Without write it is read-only."`
}

// Issued is a new token, which is shown only once.
type Issued struct {
	Grant
	Token Token `json:"token"`
}

// NoSuchToken is the refusal of a name that no issued token has.
func NoSuchToken(name string) *Error {
	return &Error{Status: http.StatusNotFound, Title: http.StatusText(http.StatusNotFound), Detail: fmt.Sprintf("no issued token is called %q", name)}
}
