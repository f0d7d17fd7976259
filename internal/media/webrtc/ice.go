package webrtc

import (
	"bytes"
	"net/netip"

	"github.com/pion/stun/v4"
)

// IsSTUN and IsDTLS tell what shares a port with RTP by its first byte (RFC 7983 §7).
func IsSTUN(data []byte) bool { return len(data) > 0 && data[0] < 4 }

// IsDTLS is described with IsSTUN.
func IsDTLS(data []byte) bool { return len(data) > 0 && data[0] >= 20 && data[0] < 64 }

// Responder answers one end's ICE checks, under the credentials of any generation: those from before a restart carry the
// audio until it is complete. It remembers nothing of them, so another holder's does as well.
type Responder struct {
	secret Secret
	stem   []byte
}

// NewResponder returns the Responder for a Secret's credentials.
func NewResponder(secret Secret) Responder { return Responder{secret, []byte(secret.stem())} }

// Answer writes the response to a check into buffer, and reports whether the check nominates its path. It returns nil
// for anything but a check with our password, since an error would go wherever a forger chose.
func (r *Responder) Answer(buffer, check []byte, from netip.AddrPort) (response []byte, nominates bool) {
	if !bytes.Contains(check, r.stem) { // So a stranger's costs no parsing and no digest.
		return nil, false
	}
	request := stun.Message{Raw: check}
	if request.Decode() != nil || request.Type != stun.BindingRequest {
		return nil, false
	}
	username, _ := request.Get(stun.AttrUsername) // Without one, the password is one that nobody was given.
	ours, _, _ := bytes.Cut(username, []byte(":"))
	integrity := stun.NewShortTermIntegrity(r.secret.password(string(ours)))
	if integrity.Check(&request) != nil {
		return nil, false
	}
	answer, mapped := stun.Message{Raw: buffer[:0]}, stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}
	if answer.Build(&request, stun.BindingSuccess, &mapped, integrity, stun.Fingerprint) != nil {
		return nil, false
	}
	return answer.Raw, request.Contains(stun.AttrUseCandidate)
}
