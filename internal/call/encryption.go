package call

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

var withoutTLS = routing.Failure{Status: sipgo.StatusForbidden, Cause: routing.Incompatible.Cause}

// encryption is what provisioning says of an end.
type encryption struct{ offered, required bool }

func (e *Env) encryptionOf(l *leg) encryption {
	if !l.isPhone() {
		trunk := e.trunkOf(l)
		return encryption{trunk.SRTP || trunk.RequireEncryption, trunk.RequireEncryption}
	}
	tenant, _ := e.Directory.Tenant(l.Party.Tenant)
	phone, _ := e.Directory.Phone(l.Party.Tenant, l.Party.Extension)
	required := directory.RequiresEncryption(tenant, phone)
	return encryption{phone.SRTP || required, required}
}

// refusal returns why a first INVITE falls short, if it does. One without an offer is offered only SRTP.
func (e encryption) refusal(transport sip.Transport, offer sdp.Description) routing.Failure {
	switch {
	case e.required && transport != sip.TLS:
		return withoutTLS
	case e.required && offer.Known() && offer.Crypto.Suite == "":
		return routing.Incompatible
	}
	return routing.Failure{}
}
