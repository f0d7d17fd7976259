package records

import (
	"time"

	"stayline/internal/base/ident"
)

// RefusedPrefix holds the records that the webhook's receiver would not take, so that later ones need not wait.
const RefusedPrefix = "archive/refused/"

// RefusedKey is where one of them is.
func RefusedKey(id ident.CallID) string { return RefusedPrefix + string(id) }

// Refused is a record that is set aside.
type Refused struct {
	Record    Record    `json:"record" cbor:"1,keyasint"`
	Reason    string    `json:"reason" cbor:"2,keyasint"`
	At        time.Time `json:"refused_at" cbor:"3,keyasint"`
	Resending bool      `json:"resending,omitempty" cbor:"4,keyasint,omitempty"`
	Claimed   bool      `json:"-" cbor:"5,keyasint,omitempty"` // A member has begun to resend it.
}
