package cluster

import (
	"fmt"
	"time"

	"stayline/internal/base/ident"
)

// OutagePrefix holds the accounts of recent outages, from level 1 on, for operators. Nothing depends on them.
const OutagePrefix = "outage/"

// Outage is a time in which a server could not work, and after which it went on: as when the store had no majority.
type Outage struct {
	Server ident.NodeName `json:"server" cbor:"220,keyasint,omitempty" level:"1"`
	From   time.Time      `json:"from" cbor:"221,keyasint,omitzero" level:"1"`
	Until  time.Time      `json:"until" cbor:"222,keyasint,omitzero" level:"1"`
	Calls  int            `json:"calls" cbor:"223,keyasint,omitempty" level:"1"` // The live ones that it owned.
}

// Key returns the account's key.
func (o Outage) Key() string {
	return fmt.Sprintf("%s%016x/%s", OutagePrefix, o.From.UnixMilli(), o.Server)
}
