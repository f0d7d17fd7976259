package call

import (
	"cmp"
	"net/http"
	"strings"
	"time"
	"unicode"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/shaken"
	"stayline/internal/sip/txn"
)

const maxSignatures = 4 << 10 // Bytes of headers.

type (
	// Sign asks for the Identity of a leg's INVITE. It needs no network, and is always answered.
	Sign struct {
		Leg LegID
		shaken.Claims
	}
	// Signed answers it. Identity is empty if the server cannot sign.
	Signed struct {
		Leg      LegID
		Identity string
	}
)

func (Sign) isRequest() {}
func (Signed) isEvent() {}

// signed is a carrier's signature (RFC 8224) with the numbers that it covers. A forward must keep those as they were.
type signed struct {
	Fields txn.Fields `cbor:"1,keyasint"`
	From   string     `cbor:"2,keyasint"`
	To     string     `cbor:"3,keyasint"`
}

func identitiesIn(m sipgo.Message) []string {
	return append(sip.Values(m, "Identity"), sip.Values(m, "y")...)
}

// signatureFields returns a message's signatures and the headers that go with them, or nothing if they are too large.
func signatureFields(m sipgo.Message) (fields txn.Fields) {
	identities := identitiesIn(m)
	if len(identities) == 0 {
		return ""
	}
	for _, name := range []string{"Date", "Attestation-Info", "Origination-Id"} {
		fields = fields.With(name, sip.Value(m, name))
	}
	for _, identity := range identities {
		fields = fields.With("Identity", identity)
	}
	if len(fields) > maxSignatures {
		return ""
	}
	return fields
}

// signatureIn returns nil unless a carrier's INVITE has one. A feature server acts for a tenant, which may assert only its own numbers.
func signatureIn(req *sipgo.Request, trunk directory.Trunk) *signed {
	if trunk.Name == "" || trunk.IsFeatureServer() {
		return nil
	}
	fields := signatureFields(req)
	if fields == "" {
		return nil
	}
	number := func(uri sipgo.Uri) string { return plainText(routing.FromTrunk(trunk, sip.User(uri))) }
	from := number(req.From().Address)
	if uri, asserted := sip.Address(req, "P-Asserted-Identity"); asserted {
		from = number(uri)
	}
	if !isNumber(from) { // A hidden caller's number may be in the token alone.
		from = cmp.Or(plainText(shaken.Origin(identitiesIn(req))), from)
	}
	return &signed{Fields: fields, From: from, To: number(req.To().Address)}
}

func isNumber(user string) bool { return strings.ContainsFunc(user, unicode.IsDigit) }

// signature is our own for one leg. It is stored only as part of the INVITE, so an heir asks again.
type signature struct {
	attestation shaken.Attestation
	at          time.Time
	identity    string
	given       bool
}

// askSignatures runs beside the search for the legs' anchors.
func (d *dialler) askSignatures(s *step) {
	for _, l := range s.Legs {
		if l.State != leg.Preparing || l.Trunk == "" || d.Signed != nil || d.signatures[l.ID] != nil {
			continue
		}
		if b := d.branchOf(l); b.Target.Emergency || b.Signature != "" || !s.TrunkOf(l).Sign {
			continue
		}
		p := d.presentation(&s.Turn, l, d.caller(s))
		if claims := p.claims(s.Now); claims.Signable() {
			if d.signatures == nil {
				d.signatures = map[LegID]*signature{}
			}
			d.signatures[l.ID] = &signature{attestation: claims.Attestation, at: claims.At}
			s.out.Requests = append(s.out.Requests, Sign{l.ID, claims})
		}
	}
}

// claims names the asserted number, which is the one that verifiers compare. A phone may show the other, so both must be the
// tenant's own for full attestation.
func (p *presentation) claims(now time.Time) shaken.Claims {
	id := routing.Present(p.dir, p.caller, p.target)
	claims := shaken.Claims{From: id.Asserted, To: p.target.Name, Attestation: shaken.Partial, Customer: p.target.Tenant, At: now}
	switch owner, _, _ := p.dir.Number(id.Asserted); {
	case p.caller.Extension == "" && !p.caller.Feature:
		claims.Attestation = shaken.Gateway
	case owner == p.caller.Tenant && id.Number == id.Asserted:
		claims.Attestation = shaken.Full
	}
	return claims
}

func (d *dialler) signed(e Signed) {
	if d != nil && d.signatures[e.Leg] != nil {
		d.signatures[e.Leg].identity, d.signatures[e.Leg].given = e.Identity, true
	}
}

func (own *signature) awaited() bool { return own != nil && !own.given }

// putOn returns the headers for the leg's INVITE (RFC 8224 §6.1), and notes the attestation for the record.
func (own *signature) putOn(l *leg.Leg) (fields txn.Fields) {
	if own == nil || own.identity == "" {
		return ""
	}
	l.Place.Attestation = string(own.attestation)
	return fields.With("Date", own.at.UTC().Format(http.TimeFormat)).With("Identity", own.identity)
}

// takeSignature reports whether a response is an outside signer's. Its signature then goes to the next trunks.
func (d *dialler) takeSignature(l *leg.Leg, res *sipgo.Response) bool {
	b := d.branchOf(l)
	if !res.IsRedirection() || l.Trunk == "" || l.Party.Feature || signatureFields(res) == "" {
		return false
	}
	b.Signature, b.Flows = signatureFields(res), nil
	return true
}

// dropSignatures is for a hunt that goes on for another caller.
func (d *dialler) dropSignatures() {
	d.Signed, d.signatures = nil, nil
	for _, b := range d.Branches {
		b.Signature = ""
	}
}
