package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

var withoutTLS = routing.Failure{Status: sipgo.StatusForbidden, Cause: routing.Incompatible.Cause}

// Encryption is what provisioning says of an end.
type Encryption struct{ offered, required bool }

// EncryptionOf returns what holds for a leg.
func (t *Turn) EncryptionOf(l *Leg) Encryption {
	if !l.IsPhone() {
		trunk := t.TrunkOf(l)
		return Encryption{trunk.SRTP || trunk.RequireEncryption, trunk.RequireEncryption}
	}
	tenant, _ := t.Directory.Tenant(l.Party.Tenant)
	phone, _ := t.Directory.Phone(l.Party.Tenant, l.Party.Extension)
	required := directory.RequiresEncryption(tenant, phone)
	return Encryption{phone.SRTP || required, required}
}

// keepsToTLS reports whether the leg's descriptions have keys, or may come to, that have travelled only over TLS.
func (s Side) keepsToTLS() bool {
	session := &s.Session
	return s.Path.Flow.Transport.Secure() && (session.Key != "" || session.Remote.Crypto.Suite != "" || s.EncryptionOf(s.Leg).offered)
}

// refuseExposing refuses a request whose response could have our key and would not go over TLS, and reports whether it
// has. Nothing is noted of it, so the end may send the same request again over TLS.
func (s Side) refuseExposing(req *sipgo.Request, flow sip.Flow) bool {
	described := req.IsInvite() || req.Method == sipgo.UPDATE || req.Method == sipgo.PRACK
	if !described || flow.Transport.Secure() || !s.keepsToTLS() {
		return false
	}
	if s.Call.Status().Admitted {
		Reply{Status: withoutTLS.Status}.send(s, s.wire().accept(req, flow))
	}
	return true
}

// Refusal returns why a first INVITE falls short, if it does. One without an offer is offered only SRTP.
func (e Encryption) Refusal(transport sip.Transport, offer sdp.Description) routing.Failure {
	switch {
	case e.required && !transport.Secure():
		return withoutTLS
	case e.required && offer.Known() && offer.Crypto.Suite == "":
		return routing.Incompatible
	}
	return routing.Failure{}
}
