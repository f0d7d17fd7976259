package setup

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"errors"
	"io"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/keys"
)

// Invitation lets each of some machines become a node. It holds the cluster's secret.
type Invitation struct {
	Secret keys.Secret
	Nodes  []config.Node
}

type sentInvitation struct {
	Secret string        `cbor:"1,keyasint"`
	Nodes  []config.Node `cbor:"2,keyasint"`
}

const (
	invitationPrefix = "stayline-invitation:"
	maxInvitation    = 1 << 20
)

// Text returns the invitation as one line, short enough to paste into a terminal.
func (i Invitation) Text() string {
	var packed bytes.Buffer
	packer := zlib.NewWriter(&packed)
	_, _ = packer.Write(codec.Encode(sentInvitation{i.Secret.Reveal(), i.Nodes})) // A buffer never fails.
	_ = packer.Close()
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(packed.Bytes())
}

// ParseInvitation reads what Text returned.
func ParseInvitation(text string) (Invitation, error) {
	encoded, prefixed := strings.CutPrefix(strings.TrimSpace(text), invitationPrefix)
	if !prefixed {
		return Invitation{}, errors.New("that is not an invitation; `stayline init` and `stayline invite` print one")
	}
	damaged := errors.New("the invitation is cut short or changed; copy the whole line")
	unpacker, err := zlib.NewReader(base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded)))
	if err != nil {
		return Invitation{}, damaged
	}
	raw, err := io.ReadAll(io.LimitReader(unpacker, maxInvitation))
	if err != nil {
		return Invitation{}, damaged
	}
	sent, err := codec.Decode[sentInvitation](raw)
	if err != nil {
		return Invitation{}, err
	}
	secret, err := keys.Parse(sent.Secret)
	return Invitation{secret, sent.Nodes}, err
}
