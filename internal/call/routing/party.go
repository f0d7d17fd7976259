package routing

import (
	"cmp"
	"strings"
	"unicode"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/shaken"
)

// Party is the person at one end: an extension of Tenant, or an outside number that talks to Tenant.
type Party struct {
	Tenant    string `cbor:"1,keyasint,omitempty"`
	Extension string `cbor:"2,keyasint,omitempty"`
	Number    string `cbor:"3,keyasint,omitempty"`
	Name      string `cbor:"4,keyasint,omitempty"`
	// Withheld hides its number, and its name too unless it KeepsName. Nameless hides only the name.
	Withheld  bool `cbor:"5,keyasint,omitempty"`
	KeepsName bool `cbor:"6,keyasint,omitempty"`
	Nameless  bool `cbor:"7,keyasint,omitempty"`
	// Feature says that it is a feature server, which acts for Tenant. Number is then whom it says it calls for.
	Feature bool `cbor:"8,keyasint,omitempty"`
	// Knows is the number that its tenant has dialled or been shown for the far end, if that is another tenant's. It may be Anonymous.
	Knows string `cbor:"121,keyasint,omitempty" level:"1"`
	// Verdict is set if its trunk verifies signatures.
	Verdict *shaken.Verdict `cbor:"160,keyasint,omitempty" level:"2"`
	// Alias is shown in place of its own number while another tenant transfers it. It may be Anonymous.
	Alias string `cbor:"-"`
	// Transferor is the extension that is transferring it, if any is.
	Transferor string `cbor:"-"`
}

// Anonymous stands in a record for a number that its tenant must not learn.
const Anonymous = "anonymous"

// String names the party in its tenant's record.
func (p Party) String() string {
	if p.Extension == "" && p.Withheld {
		return Anonymous
	}
	return cmp.Or(p.Extension, p.Number)
}

// ShownName returns its name, unless that is to be hidden. Carriers that know no name give the number in its place.
func (p Party) ShownName() string {
	if p.Nameless || p.Withheld && (!p.KeepsName || digitsIn(p.Name) >= minDigits || p.Number != "" && strings.Contains(p.Name, p.Number)) {
		return ""
	}
	return p.Name
}

// Identity is how a caller appears to a target.
type Identity struct {
	Number, Name string
	// Withheld hides Number from the person called.
	Withheld bool
	// Asserted is the number that a carrier is asked to trust and bill (RFC 3325).
	Asserted string
}

// Visible returns the number that the person called sees, or Anonymous.
func (id Identity) Visible() string {
	if id.Withheld || id.Number == "" {
		return Anonymous
	}
	return id.Number
}

// Present returns how a party appears to a target. A phone's identity comes from the directory, never from
// what the phone wrote.
func Present(dir directory.Directory, party Party, target Target) Identity {
	phone, _ := dir.Phone(party.Tenant, party.Extension)
	inside := target.Tenant == party.Tenant && (target.Kind != Trunks || target.Feature)
	switch {
	case target.Emergency:
		return emergencyIdentity(dir, party, phone, target.Tenant)
	case party.Feature && !inside && !strings.HasPrefix(party.Number, "+"): // It calls for an extension, or for nobody.
		if named, _ := dir.Phone(party.Tenant, party.Number); named.Withhold {
			party.Withheld, party.KeepsName = true, false
		}
		public := PublicNumber(dir, party.Tenant, party.Number, target)
		return Identity{public, party.ShownName(), party.Withheld || public == "", cmp.Or(target.Number, public)}
	case party.Alias == Anonymous:
		return Identity{Withheld: true, Asserted: billable(dir, party, target)}
	case party.Alias != "":
		return Identity{Number: party.Alias, Withheld: party.Withheld, Asserted: cmp.Or(billable(dir, party, target), party.Alias)}
	case party.Feature && !inside && target.Tenant == party.Tenant && owns(dir, party.Tenant, party.Number):
		return Identity{party.Number, party.ShownName(), party.Withheld, party.Number}
	case party.Extension == "":
		return Identity{party.Number, party.ShownName(), party.Withheld, cmp.Or(billable(dir, party, target), party.Number)}
	case inside:
		return Identity{Number: party.Extension, Name: phone.Name}
	}
	if party.Name = phone.Name; phone.Withhold {
		party.Withheld, party.KeepsName = true, false
	}
	public := PublicNumber(dir, party.Tenant, party.Extension, target)
	id := Identity{public, party.ShownName(), party.Withheld || public == "", public}
	if target.Tenant != party.Tenant {
		id.Asserted = billable(dir, party, target)
	}
	return id
}

// billable returns a number of the tenant that sends somebody else's call to a target, or "" if it has none.
func billable(dir directory.Directory, party Party, target Target) string {
	payer, _ := dir.Tenant(target.Tenant)
	transferor, _ := dir.Phone(target.Tenant, party.Transferor)
	if number := cmp.Or(target.Number, payer.CallerID, transferor.CallerID); number != "" || target.Kind != Trunks {
		return number
	}
	if owns(dir, target.Tenant, party.Number) {
		return party.Number
	}
	return dir.Callback(target.Tenant, "")
}

func owns(dir directory.Directory, tenant, number string) bool {
	owner, _, ours := dir.Number(number)
	return ours && owner == tenant
}

// PublicNumber returns the caller ID that an extension shows a target: its own, else its tenant's, else the extension if that is
// one of the tenant's numbers. Failing that, only the tenant's own carrier may see the extension, and others get "".
func PublicNumber(dir directory.Directory, tenant, extension string, to Target) string {
	phone, _ := dir.Phone(tenant, extension)
	t, _ := dir.Tenant(tenant)
	if id := cmp.Or(phone.CallerID, t.CallerID); id != "" {
		return id
	}
	number, _ := tenantPlan(t).e164(extension)
	if owner, _, _ := dir.Number(number); owner == tenant {
		return number
	}
	if to.Tenant != tenant {
		return ""
	}
	return unmistakable(extension)
}

// unmistakable returns an extension that no carrier could take for a public number, and otherwise "". A tenant chooses its extensions.
func unmistakable(extension string) string {
	if digitsIn(extension) >= minDigits || strings.Contains(extension, "+") {
		return ""
	}
	return extension
}

func digitsIn(text string) (digits int) {
	for _, r := range text {
		if unicode.IsDigit(r) {
			digits++
		}
	}
	return digits
}
