package carrier

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// registrar holds at most one contact, by Kamailio's rules: CSeq is compared only for the same Call-ID and contact.
type registrar struct {
	trunk      scenario.Trunk
	second     scenario.SecondRegister
	interval   int
	challenger *ua.Challenger
	contact    contact
}

type contact struct {
	uri            string
	source, target netip.AddrPort
	callID         string
	sequence       uint32
	until          time.Time
}

func newRegistrar(trunk scenario.Trunk, s *scenario.Scenario) *registrar {
	return &registrar{
		trunk: trunk, second: s.TrunkSecondRegister, interval: int(s.TrunkRegisterInterval),
		challenger: newChallenger(trunk),
	}
}

func newChallenger(trunk scenario.Trunk) *ua.Challenger {
	return ua.NewChallenger(trunk.Name, rand.Text(), trunk.Username, trunk.Password)
}

func (r *registrar) held(now time.Time) (contact, bool) {
	if now.Before(r.contact.until) {
		return r.contact, true
	}
	return contact{}, false
}

// register answers a REGISTER. The event is nil for one that is not authenticated.
func (r *registrar) register(m *ua.Message, now time.Time) (status int, headers []string, event *trace.TrunkBinding) {
	if !r.trunk.Registers {
		return sip.StatusForbidden, nil, nil
	}
	if !r.challenger.Authentic(m, "Authorization") {
		return sip.StatusUnauthorized, []string{"WWW-Authenticate: " + r.challenger.Challenge.String()}, nil
	}
	event = &trace.TrunkBinding{Trunk: r.trunk.Index, From: m.Peer, SIPCallID: m.SIPCallID, CSeq: m.Sequence}
	event.Status, event.Displaced = r.update(m, now)
	if held, ok := r.held(now); ok {
		event.Held = []string{held.uri}
		if event.Status == sip.StatusOK {
			headers = []string{fmt.Sprintf("Contact: <%s>;expires=%.0f", held.uri, held.until.Sub(now).Seconds())}
		}
	}
	return event.Status, headers, event
}

// update applies all of a request's contacts, or none.
func (r *registrar) update(m *ua.Message, now time.Time) (status int, displaced string) {
	held, _ := r.held(now)
	for _, header := range m.Contacts() {
		uri, seconds := header.Address.String(), min(m.Expiry(header, r.interval), r.interval)
		same := held.uri == uri || header.Address.Wildcard
		target, addressed := ua.Address(header.Address)
		switch {
		case same && held.callID == m.SIPCallID && m.Sequence <= held.sequence:
			return sip.StatusBadRequest, ""
		case seconds <= 0:
			if same {
				held = contact{}
			}
			continue
		case !addressed:
			return sip.StatusBadRequest, ""
		case !same && held.uri != "" && r.second == scenario.Refuse:
			return sip.StatusForbidden, ""
		case !same:
			displaced = held.uri
		}
		held = contact{
			uri: uri, source: m.Peer, target: target, callID: m.SIPCallID, sequence: m.Sequence,
			until: now.Add(time.Duration(seconds) * time.Second),
		}
	}
	r.contact = held
	return sip.StatusOK, displaced
}
