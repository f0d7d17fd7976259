package registrar

import (
	"cmp"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// Sign is what one line's request shows of the device that sent it over UDP.
type Sign struct {
	Tenant, Extension, Agent string
	// SentBy is a hash of the device's private address, or "" if its Via names the request's source.
	SentBy string
	// Both says that the device has put that address in some Vias, and the source in others.
	Both bool
}

// SignOf reads the sign of a line's request.
func SignOf(request *sipgo.Request, flow sip.Flow, tenant, extension string) Sign {
	sign := Sign{Tenant: tenant, Extension: extension, Agent: agentIn(request, "User-Agent")}
	if via := request.Via(); flow.Transport == sip.UDP && !isSource(via.Host, via.Port, flow) {
		sign.SentBy = shortHash(via.SentBy())
	}
	return sign
}

func agentIn(message sipgo.Message, header string) string {
	agent := strings.Join(sip.Values(message, header), " ")
	return strings.ToValidUTF8(agent[:min(len(agent), maxAgent)], "")
}

// Sign returns the sign of the REGISTER that stored the binding.
func (b *Binding) Sign() Sign { return Sign{b.Tenant, b.Extension, b.UserAgent, b.SentBy, b.Both} }

func (s Sign) public() bool { return s.SentBy == "" || s.Both }

// Occupant is the device behind one UDP flow. When a phone is switched off, its NAT may give the port to another.
// The lines of one phone, and the phones behind one proxy, share the address in their Via.
// The zero value knows no device yet.
type Occupant struct {
	sentBy string
	public bool
	// kin has its lines, and the User-Agent that it has used for each tenant.
	kin map[trait]bool
}

type trait struct{ tenant, extension, agent string }

func (s Sign) line() trait  { return trait{tenant: s.Tenant, extension: s.Extension} }
func (s Sign) model() trait { return trait{tenant: s.Tenant, agent: s.Agent} }

// Made reports whether a sign may be this device's. A phone can change from its private address to the public one, a
// line at a time. So those two are one device if they share a line, or a tenant and a User-Agent.
func (o *Occupant) Made(s Sign) bool {
	if o.sentBy != "" && s.SentBy != "" {
		return o.sentBy == s.SentBy
	}
	return o.public && s.public() || o.Has(s) || o.kin[s.model()]
}

// Has reports whether the device has shown the sign's line.
func (o *Occupant) Has(s Sign) bool { return o.kin[s.line()] }

// Learn adds a sign of this device.
func (o *Occupant) Learn(s Sign) {
	if o.kin == nil {
		o.kin = map[trait]bool{}
	}
	o.sentBy, o.public = cmp.Or(o.sentBy, s.SentBy), o.public || s.public()
	o.kin[s.line()], o.kin[s.model()] = true, true
}

// Complete adds to a sign of this device the addresses that its other requests have shown.
func (o *Occupant) Complete(s Sign) Sign {
	sentBy := cmp.Or(s.SentBy, o.sentBy)
	s.SentBy, s.Both = sentBy, sentBy != "" && (s.public() || o.public)
	return s
}
