package directory

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"stayline/internal/base/codec"
)

// Kind is a kind of provisioned thing. Its value is the first byte of the thing's key.
type Kind byte

// The kinds that an operator sees.
const (
	KindTenant    Kind = 't'
	KindPhone     Kind = 'p'
	KindGroup     Kind = 'g'
	KindNumber    Kind = 'n'
	KindTrunk     Kind = 'k'
	KindRoute     Kind = 'r'
	KindEmergency Kind = 'e'
	KindMenu      Kind = 'm'
	KindQueue     Kind = 'q'
	KindRoom      Kind = 'c'
	KindParking   Kind = 'l'
)

const (
	kindDomain       Kind = 'd' // Domain to tenant.
	kindTenantNumber Kind = 'o' // A tenant's numbers.
	kindDeleted      Kind = 'x' // When a tenant of that name was last deleted.
	kindMailbox      Kind = 'v' // Only in references. It is stored in its phone or group.
	kindAudio        Kind = 'a' // Its "tenant" is the music's name, and its name the number of a part.

	kindFormerMailbox Kind = 'y' // A FormerMailbox.
	kindDeletions     Kind = 'z' // How often a thing of a kind and name was deleted. It needs level 3.
)

var kindNames = map[Kind]string{
	KindTenant: "tenant", KindPhone: "phone", KindGroup: "group", KindNumber: "number",
	KindTrunk: "trunk", KindRoute: "route", KindEmergency: "emergency", KindMenu: "menu", KindQueue: "queue", KindRoom: "room", KindParking: "parking",
}

func (k Kind) String() string { return kindNames[k] }

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Kind) UnmarshalText(text []byte) error {
	for kind, name := range kindNames {
		if name == string(text) {
			*k = kind
			return nil
		}
	}
	return fmt.Errorf("%q is not a kind of provisioned thing", text)
}

// Ref names one provisioned thing. Tenant is set for what has an extension, and a tenant's own routes and emergency numbers.
type Ref struct {
	Kind   Kind   `json:"kind"`
	Tenant string `json:"tenant,omitempty"`
	Name   string `json:"name"`
}

func (r Ref) String() string {
	if r.Kind == kindMailbox {
		return fmt.Sprintf("mailbox %s of %s", r.Name, r.Tenant)
	}
	if r.Tenant == "" {
		return fmt.Sprintf("%s %s", r.Kind, r.Name)
	}
	return fmt.Sprintf("%s %s of %s", r.Kind, r.Name, r.Tenant)
}

func (r Ref) key() string { return string(rune(r.Kind)) + r.Tenant + "\x00" + r.Name }

func refOf(key string) Ref {
	tenant, name, _ := strings.Cut(key[1:], "\x00")
	return Ref{Kind(key[0]), tenant, name}
}

// prefix selects the keys of one kind: one tenant's, or all.
func prefix(kind Kind, tenant string) string {
	if tenant == "" {
		return string(rune(kind))
	}
	return Ref{kind, tenant, ""}.key()
}

// storedPhone keeps the usual phone, which has nothing but its hashes, in 55 bytes.
type storedPhone struct {
	MD5      []byte `cbor:"1,keyasint,omitempty"`
	SHA256   []byte `cbor:"2,keyasint,omitempty"`
	Settings *Phone `cbor:"3,keyasint,omitempty"`
}

var barePhone = codec.Encode(storedPhone{MD5: make([]byte, md5.Size), SHA256: make([]byte, sha256.Size)})

// isBarePhone reports whether a stored phone is its two hashes and nothing else. The second hash is last in
// barePhone, and a phone that had settings in its place would differ in the three bytes before it.
func isBarePhone(value []byte) bool {
	end := len(barePhone) - sha256.Size
	return len(value) == len(barePhone) && bytes.Equal(value[:3], barePhone[:3]) && bytes.Equal(value[end-3:end], barePhone[end-3:end])
}

func encodePhone(phone Phone) []byte {
	var stored storedPhone
	stored.MD5, _ = hex.DecodeString(phone.HA1) // Both have been checked.
	stored.SHA256, _ = hex.DecodeString(phone.HA1SHA256)
	phone.Extension, phone.Password, phone.HA1, phone.HA1SHA256 = "", "", "", ""
	if phone != (Phone{}) {
		stored.Settings = new(phone)
	}
	return codec.Encode(stored)
}

func decodePhone(extension string, value []byte) (Phone, bool) {
	var phone Phone
	stored, ok := decode[storedPhone](value)
	if !ok {
		return phone, false
	}
	if stored.Settings != nil {
		phone = *stored.Settings
	}
	phone.Extension, phone.HA1, phone.HA1SHA256 = extension, hex.EncodeToString(stored.MD5), hex.EncodeToString(stored.SHA256)
	return phone, true
}

// decode treats a value that this build cannot read as missing.
func decode[T any](value []byte) (result T, ok bool) {
	if value == nil {
		return result, false
	}
	result, err := codec.Decode[T](value)
	return result, err == nil
}
