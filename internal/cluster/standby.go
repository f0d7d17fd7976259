package cluster

import (
	"fmt"
	"net/netip"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/store"
)

const standbysPrefix = Prefix + "standbys/"

// Standby is a server that keeps a copy of the anchors on another's address. When the holder's lease has run out, the
// grantors lend it the address, and it carries the audio until the store has the fence.
type Standby struct {
	IP     netip.Addr        `cbor:"180,keyasint,omitzero" level:"2"`
	Epoch  ident.Epoch       `cbor:"181,keyasint,omitzero" level:"2"` // The holder's.
	Server ident.Incarnation `cbor:"182,keyasint,omitzero" level:"2"`
	Copy   CopyID            `cbor:"183,keyasint,omitzero" level:"2"`
}

// CopyID numbers the copies that one holder has begun.
type CopyID uint64

// Standbys is what a holder has recorded. Those of one address are in order of preference.
type Standbys struct {
	Of   ident.Incarnation `cbor:"180,keyasint,omitzero" level:"2"`
	List []Standby         `cbor:"181,keyasint,omitzero" level:"2"`
	Rev  store.Revision    `cbor:"-"`
}

// StandbysKey returns the key of a server's Standbys. It is apart from the server's, so that a change spoils no fence.
func StandbysKey(of ident.Incarnation) string {
	return fmt.Sprintf("%s%016x", standbysPrefix, uint64(of))
}

// RecordStandbys returns the write that replaces a server's Standbys, if they are still as the view has them.
func (v *View) RecordStandbys(of ident.Incarnation, list []Standby) store.Txn {
	return store.Txn{
		If:     []store.Cond{{Key: StandbysKey(of), Rev: v.Standbys[of].Rev}},
		Then:   []store.Op{{Key: StandbysKey(of), Value: codec.Encode(Standbys{Of: of, List: list})}},
		Urgent: true,
	}
}

// StandbysFor lists the recorded standbys of an address's present holder.
func (v *View) StandbysFor(address Address) (servers []ident.Incarnation) {
	for _, standby := range v.Standbys[address.Holder].List {
		if standby.IP == address.IP && standby.Epoch == address.Epoch {
			servers = append(servers, standby.Server)
		}
	}
	return servers
}

// firstStandbys returns, as its heirs, the standbys that are likeliest to have a lost server's audio.
func (v *View) firstStandbys(of ident.Incarnation) (heirs []Heir) {
	for _, standby := range v.Standbys[of].List {
		if v.Live(standby.Server) && !slices.ContainsFunc(heirs, func(heir Heir) bool { return heir.IP == standby.IP }) {
			heirs = append(heirs, standby.Heir())
		}
	}
	return heirs
}

// Heir returns what a fence says to give the standby its address.
func (s Standby) Heir() Heir { return Heir{IP: s.IP, Epoch: s.Epoch, To: s.Server} }

// Find returns the standby that keeps a copy.
func (s Standbys) Find(id CopyID) (Standby, bool) {
	if at := slices.IndexFunc(s.List, func(standby Standby) bool { return standby.Copy == id }); at >= 0 {
		return s.List[at], true
	}
	return Standby{}, false
}
