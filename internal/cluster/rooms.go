package cluster

import "time"

// InRoom is what listing a conference room needs to know of a party's call.
type InRoom struct {
	Muted     bool `cbor:"1,keyasint,omitempty"`
	Moderator bool `cbor:"2,keyasint,omitempty"`
	// From is the party as the room's tenant may see it.
	From  string    `cbor:"3,keyasint,omitempty"`
	Since time.Time `cbor:"4,keyasint,omitzero"`
}
