package cluster

import (
	"fmt"
	"time"

	"stayline/internal/base/ident"
)

// TakeoverPrefix holds the survivors' accounts of recent takeovers, for operators. Nothing depends on them.
const TakeoverPrefix = "takeover/"

// Takeover is one survivor's part in replacing one server. The times are on the survivor's clock.
type Takeover struct {
	Lost         ident.Incarnation `json:"lost" cbor:"1,keyasint"`
	LostName     ident.NodeName    `json:"lost_name" cbor:"2,keyasint"`
	Survivor     ident.Incarnation `json:"survivor" cbor:"3,keyasint"`
	SurvivorName ident.NodeName    `json:"survivor_name" cbor:"4,keyasint"`
	ReportedAt   time.Time         `json:"reported_at" cbor:"5,keyasint"` // A majority of grantors reported it.
	FencedAt     time.Time         `json:"fenced_at" cbor:"6,keyasint"`
	QuietAt      time.Time         `json:"quiet_at" cbor:"7,keyasint"`
	AddressesAt  time.Time         `json:"addresses_at" cbor:"8,keyasint"`
	ListedAt     time.Time         `json:"listed_at" cbor:"9,keyasint"`
	ClaimedAt    time.Time         `json:"claimed_at" cbor:"10,keyasint"`
	Addresses    int               `json:"addresses" cbor:"11,keyasint"`
	Calls        int               `json:"calls" cbor:"12,keyasint"`
	Lease        time.Duration     `json:"lease_ns" cbor:"13,keyasint"`
	// Unheard is how long it had given no sign of work when it was reported.
	Unheard time.Duration `json:"unheard_ns" cbor:"14,keyasint"`
	// LentAt is when standbys had all of its addresses, and so its audio; zero if they did not.
	LentAt time.Time `json:"lent_at,omitzero" cbor:"180,keyasint,omitzero" level:"2"`
}

// Key returns the account's key.
func (t Takeover) Key() string {
	return fmt.Sprintf("%s%016x/%016x", TakeoverPrefix, uint64(t.Lost), uint64(t.Survivor))
}
