package routing

import (
	"strings"
	"time"

	"stayline/internal/provision/directory"
)

const intercomRing = 15 * time.Second

// CodeKind is what a feature code asks for.
type CodeKind uint8

// The kinds. The values are stored.
const (
	NoCode CodeKind = iota
	ForwardOn
	ForwardOff
	DoNotDisturbOn
	DoNotDisturbOff
	NightSwitch
	Intercom
	AgentIn
	AgentOut
	AgentPause
	Supervise
)

var codes = map[string]CodeKind{
	"*72": ForwardOn, "*73": ForwardOff, "*78": DoNotDisturbOn, "*79": DoNotDisturbOff, "*28": NightSwitch, "*80": Intercom,
	"*22": AgentIn, "*23": AgentOut, "*24": AgentPause,
	"*33": Supervise,
}

// Code is a feature code, with the number that follows it. It counts only in a phone's own INVITE, so that nobody can
// transfer or forward a colleague to one.
type Code struct {
	Kind   CodeKind `cbor:"1,keyasint"`
	Number string   `cbor:"2,keyasint,omitempty"`
}

// codeIn is for digits that lead nowhere, or to an emergency number behind what might be a caller-ID code. The code is
// then meant only if an extension follows it.
func (r router) codeIn(tenant, dialled string, emergency bool) Code {
	split := min(len(dialled), len("*72"))
	code := Code{codes[dialled[:split]], strings.TrimSuffix(dialled[split:], "#")}
	if code.Kind == NoCode {
		return Code{}
	}
	_, exists := r.extension(tenant, code.Number)
	_, picksUp := r.extension(tenant, strings.TrimPrefix(dialled, PickupCode))
	switch {
	case code.Kind == Supervise:
		if exists {
			return code
		}
	case code.Kind == Intercom && exists && !picksUp, code.Kind == ForwardOn && (exists || !emergency), code.Kind != Intercom && code.Number == "":
		return code
	}
	return Code{}
}

// Target returns where a phone's code leads.
func (c Code) Target(dir directory.Directory, tenant string) Target {
	if c.Kind == Supervise {
		return Target{Kind: Supervised, Tenant: tenant, Name: c.Number, Ring: scriptRing}
	}
	if c.Kind != Intercom {
		return Target{Kind: Setting, Tenant: tenant}
	}
	switch phone, _ := dir.Phone(tenant, c.Number); {
	case !phone.Intercom:
		return Refuse(Barred)
	case phone.DoNotDisturb:
		return Refuse(Busy)
	}
	return Target{Kind: Phone, Tenant: tenant, Name: c.Number, Ring: intercomRing, Intercom: true}
}
