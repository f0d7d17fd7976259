package media

import (
	"crypto/sha256"
	"encoding/binary"

	"stayline/internal/media/webrtc"
)

// WebRTC has an anchor find its end by ICE, and agree on SRTP keys with it by DTLS. No audio passes until the Spec has
// those keys. The zero WebRTC is that of any other end.
type WebRTC struct {
	Secret webrtc.Secret `cbor:"1,keyasint,omitempty"`
	// Fingerprint is that of the end's certificate. It is empty until the end has answered, which a handshake may precede.
	Fingerprint webrtc.Fingerprint `cbor:"2,keyasint,omitempty"`
	// Client says that the anchor begins the handshake.
	Client bool `cbor:"3,keyasint,omitempty"`
	// Hello, LastFlight and KeyBlock are those of the Handshake that was last saved.
	Hello      string `cbor:"5,keyasint,omitempty"`
	LastFlight string `cbor:"4,keyasint,omitempty"`
	KeyBlock   string `cbor:"6,keyasint,omitempty" level:"3"`
}

// On reports whether the end is one of WebRTC.
func (w *WebRTC) On() bool { return w.Secret != "" }

// Association names the two certificates of a handshake. Keys last for as long as it stays the same (RFC 8842 §3.1).
func (w *WebRTC) Association() uint64 {
	sum := sha256.Sum256([]byte(string(w.Secret) + string(w.Fingerprint)))
	return binary.BigEndian.Uint64(sum[:])
}

// Handshake is how far a DTLS handshake has come. An anchor answers each of the end's flights only once it has been saved
// and is in the Spec, so an heir can go on from any point. One with neither a Hello nor keys has failed.
type Handshake struct {
	Association uint64 `cbor:"1,keyasint"`
	// Hello is the end's ClientHello, in base64, until there are keys.
	Hello string `cbor:"4,keyasint,omitempty"`
	SRTP  SRTP   `cbor:"2,keyasint,omitzero"`
	// LastFlight, in base64, is sent whenever the end repeats its own.
	LastFlight string `cbor:"3,keyasint,omitempty"`
	// KeyBlock is a webrtc.KeyBlock in base64.
	KeyBlock string `cbor:"5,keyasint,omitempty" level:"3"`
	// Closed is only in a report. It says that the end has since given the keys up.
	Closed bool `cbor:"6,keyasint,omitempty" level:"3"`
}
