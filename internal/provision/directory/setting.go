package directory

import (
	"cmp"

	"stayline/internal/base/codec"
)

// Setting is what a phone changes by a code: those of the fields that are set, and nothing else.
type Setting struct {
	Tenant    string `cbor:"1,keyasint" level:"2"`
	Extension string `cbor:"2,keyasint" level:"2"`
	// Forward is the phone's forward.always.
	Forward      *Destination `cbor:"3,keyasint,omitempty" level:"2"`
	DoNotDisturb *bool        `cbor:"4,keyasint,omitempty" level:"2"`
	Night        *bool        `cbor:"5,keyasint,omitempty" level:"2"` // The tenant's.
}

func (e *edit) setting(at place, s Setting) {
	tenant, _ := e.base.Tenant(s.Tenant)
	phone, exists := e.base.Phone(s.Tenant, s.Extension)
	if !exists {
		e.fail(at, "extension", "tenant %s has no phone %s", s.Tenant, s.Extension)
		return
	}
	forward := *cmp.Or(phone.Forward, &Forward{})
	if forward.Always, phone.Forward = *cmp.Or(s.Forward, &forward.Always), nil; forward != (Forward{}) {
		phone.Forward = &forward
	}
	phone.DoNotDisturb, tenant.Night = *cmp.Or(s.DoNotDisturb, &phone.DoNotDisturb), *cmp.Or(s.Night, &tenant.Night)
	if s.Forward != nil && *s.Forward != "" {
		e.needsDestination(at, "forward", s.Tenant, *s.Forward)
	}
	e.tenants[s.Tenant] = tenant
	e.put(at, Ref{Kind: KindTenant, Name: s.Tenant}, codec.Encode(tenant))
	e.put(at, Ref{KindPhone, s.Tenant, s.Extension}, encodePhone(phone))
}
