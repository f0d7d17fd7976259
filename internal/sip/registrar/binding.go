// Package registrar keeps the phones' registrations. Each belongs to the service address that it arrived on,
// so the one write that moves an address moves them all. A binding has no stored deadline: only its address's
// holder expires it, which is why a refresh needs no write.
package registrar

import (
	"net/netip"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

// Contact is one registered device, as a call needs it.
type Contact struct {
	URI string `cbor:"1,keyasint"`
	// Device is the same for all flows of one device, and when it reconnects. A call rings a device once.
	Device string `cbor:"2,keyasint"`
	// Flows lead to the device, best first. There are several under RFC 5626.
	Flows []sip.Flow `cbor:"3,keyasint"`
	// LastAwake is set for a mobile that must be woken. It changes with each REGISTER.
	LastAwake time.Time `cbor:"160,keyasint,omitzero" level:"2"`
}

// Binding is one flow of one device.
type Binding struct {
	Tenant    string `cbor:"1,keyasint"`
	Extension string `cbor:"2,keyasint"`
	// ID is derived from the instance and reg-id (RFC 5626 §6) or, without an instance, from the URI.
	ID     string   `cbor:"3,keyasint"`
	URI    string   `cbor:"4,keyasint"`
	Device string   `cbor:"5,keyasint"`
	RegID  string   `cbor:"6,keyasint,omitempty"`
	Flow   sip.Flow `cbor:"7,keyasint"`
	// Interval is the longest that any 200 OK for this binding has granted or will.
	Interval time.Duration `cbor:"8,keyasint"`
	// CallID, CSeq, UserAgent and StoredAt are those of the last REGISTER that needed a write.
	CallID    string       `cbor:"9,keyasint"`
	CSeq      uint32       `cbor:"10,keyasint"`
	UserAgent string       `cbor:"11,keyasint,omitempty"`
	StoredAt  time.Time    `cbor:"12,keyasint"`
	NAT       bool         `cbor:"13,keyasint,omitempty"`
	Sequence  sip.Sequence `cbor:"14,keyasint,omitzero"`
	// Credential is the password under which it was made. The binding ends when that changes.
	Credential auth.Credential `cbor:"15,keyasint,omitempty"`
	// SentBy and Both are its Sign's.
	SentBy string `cbor:"16,keyasint,omitempty"`
	Both   bool   `cbor:"17,keyasint,omitempty"`
	// Sleeps says that its device was promised a push before each call (RFC 8599).
	Sleeps bool `cbor:"160,keyasint,omitempty" level:"2"`
}

// Stored returns the bindings of one extension, newest first, as the ledger keeps them.
func Stored(bindings ...Binding) (phone ledger.Phone) {
	for i := range bindings {
		b := &bindings[i]
		phone.Path, phone.Bindings = b.path(), append(phone.Bindings, ledger.Binding{Address: b.address(), ID: b.ID, Value: codec.Encode(b)})
	}
	return phone
}

// decode returns a phone's bindings at an address or, if that is not set, all of them.
func decode(phone ledger.Phone, at netip.Addr) (bindings []Binding, _ error) {
	for _, stored := range phone.Bindings {
		if at.IsValid() && stored.Address != at {
			continue
		}
		binding, err := codec.Decode[Binding](stored.Value)
		if err != nil {
			return nil, err
		}
		bindings = append(bindings, binding)
	}
	return bindings, nil
}

// pathOf names an extension in the ledger.
func pathOf(tenant, extension string) string {
	return ledger.PhonePath(tenant, extension)
}

func (b *Binding) address() netip.Addr { return b.Flow.Local.Addr() }

func (b *Binding) path() string { return pathOf(b.Tenant, b.Extension) }

// samePlace reports whether both are one binding at one address.
func (b *Binding) samePlace(other *Binding) bool {
	return b.ID == other.ID && b.address() == other.address()
}

// provisioned reports whether the binding's extension exists, with the password under which the binding was made,
// and may use its transport.
func (b *Binding) provisioned(dir directory.Directory) bool {
	phone, exists := dir.Phone(b.Tenant, b.Extension)
	if tenant, _ := dir.Tenant(b.Tenant); !b.Flow.Transport.Secure() && directory.RequiresEncryption(tenant, phone) {
		return false
	}
	return exists && (b.Credential == 0 || b.Credential == auth.CredentialOf(phone))
}

// covers reports whether the stored binding already says all that a REGISTER asks for.
func (b *Binding) covers(asked *Binding) bool {
	return b.ID == asked.ID && b.URI == asked.URI && b.Flow == asked.Flow && b.Interval == asked.Interval &&
		b.Credential == asked.Credential && b.SentBy == asked.SentBy && b.Both == asked.Both && !drifted(b.Sequence, asked.Sequence) && !b.showsWaking(asked)
}

// drifted reports whether a NAT might no longer pass a segment with the stored numbers. Linux takes a
// sequence number up to the phone's window old, and an acknowledgement up to 66,000 bytes old.
func drifted(stored, now sip.Sequence) bool {
	const sent, received = 12 << 10, 48 << 10
	return now != sip.Sequence{} && (now.Send-stored.Send > sent || now.Receive-stored.Receive > received)
}
