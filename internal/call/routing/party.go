package routing

import (
	"cmp"

	"stayline/internal/provision/directory"
)

// Party is the person at one end: an extension of Tenant, or an outside number that talks to Tenant.
type Party struct {
	Tenant    string `cbor:"1,keyasint,omitempty"`
	Extension string `cbor:"2,keyasint,omitempty"`
	Number    string `cbor:"3,keyasint,omitempty"`
	Name      string `cbor:"4,keyasint,omitempty"`
	Withheld  bool   `cbor:"5,keyasint,omitempty"`
}

// String names the party in a record.
func (p Party) String() string { return cmp.Or(p.Extension, p.Number) }

// Identity is how a caller appears to a target.
type Identity struct {
	Number, Name string
	// Withheld hides Number and Name from the person called.
	Withheld bool
	// Asserted is the number that a carrier is asked to trust and bill (RFC 3325).
	Asserted string
}

// Present returns how a party appears to a target. A phone's identity comes from the directory, never from
// what the phone wrote.
func Present(dir directory.Directory, party Party, target Target) Identity {
	payer, _ := dir.Tenant(target.Tenant)
	if party.Extension == "" {
		return Identity{party.Number, party.Name, party.Withheld, cmp.Or(target.Number, payer.CallerID, party.Number)}
	}
	phone, _ := dir.Phone(party.Tenant, party.Extension)
	public := PublicNumber(dir, party.Tenant, party.Extension)
	switch {
	case target.Emergency:
		number := cmp.Or(phone.EmergencyCallerID, public)
		return Identity{Number: number, Name: phone.Name, Asserted: number}
	case target.Tenant == party.Tenant && target.Kind != Trunks:
		return Identity{Number: party.Extension, Name: phone.Name}
	case target.Tenant == party.Tenant:
		return Identity{public, phone.Name, party.Withheld || phone.Withhold, public}
	}
	return Identity{public, phone.Name, party.Withheld || phone.Withhold, cmp.Or(target.Number, payer.CallerID)}
}

// PublicNumber returns the caller ID of an extension: its own, else its tenant's, else the extension.
func PublicNumber(dir directory.Directory, tenant, extension string) string {
	phone, _ := dir.Phone(tenant, extension)
	t, _ := dir.Tenant(tenant)
	return cmp.Or(phone.CallerID, t.CallerID, extension)
}
