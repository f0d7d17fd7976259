package peer

import (
	"net/netip"

	"stayline/internal/cluster"
	"stayline/internal/media"
)

// Copy is one part of what a holder tells a standby of the anchors on an address. The first is empty. A standby that has
// missed a part drops the whole copy.
type Copy struct {
	IP   netip.Addr     `cbor:"180,keyasint,omitzero" level:"2"`
	ID   cluster.CopyID `cbor:"181,keyasint,omitzero" level:"2"`
	Part uint64         `cbor:"182,keyasint,omitzero" level:"2"` // From 1.
	// Open are anchors that are new or have changed, and Shut one that the standby must not open.
	Open []media.Spec   `cbor:"183,keyasint,omitzero" level:"2"`
	Shut netip.AddrPort `cbor:"184,keyasint,omitzero" level:"2"`
	// Confirm asks for a Copied. So does End, after which the standby has nothing of the copy.
	Confirm bool `cbor:"185,keyasint,omitzero" level:"2"`
	End     bool `cbor:"186,keyasint,omitzero" level:"2"`
}

// Copied says that a standby has every part of a copy up to one, or has dropped it.
type Copied struct {
	IP    netip.Addr     `cbor:"180,keyasint,omitzero" level:"2"`
	ID    cluster.CopyID `cbor:"181,keyasint,omitzero" level:"2"`
	Part  uint64         `cbor:"182,keyasint,omitzero" level:"2"`
	Ended bool           `cbor:"183,keyasint,omitzero" level:"2"`
}
