package path

import (
	"net/netip"
	"time"

	"stayline/internal/sip"
)

const (
	// lookupAgain is when a lookup that has brought no address is made again. The resolver gives up before that.
	lookupAgain = 6 * time.Second
	// maxLookups covers the 32 s for which an end waits for its ACK.
	maxLookups = 5
)

// Way is a flow, and the host to which we may open its connection.
type Way struct {
	Flow sip.Flow `cbor:"1,keyasint"`
	Dial string   `cbor:"2,keyasint,omitempty"`
}

// Lookup is that of the name which a dialog gives for its next hop. It is stored, so that a takeover needs no DNS.
type Lookup struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Pending says that the resolver has not answered yet, and that requests wait for it.
	Pending bool `cbor:"2,keyasint,omitempty"`
	// Remote is unset if the name has no address that may be used.
	Remote    netip.AddrPort `cbor:"3,keyasint,omitzero"`
	Transport sip.Transport  `cbor:"4,keyasint,omitempty"`

	askedAt time.Time
	asked   int
}

// Host returns what is looked up.
func (l *Lookup) Host() sip.Host { return sip.Host{Name: l.Name, Transport: l.Transport} }

// Due reports, once, that the resolver should be asked.
func (l *Lookup) Due(now time.Time) bool {
	failed := l.Name != "" && !l.Remote.IsValid() && l.asked < maxLookups
	due := (l.Pending || failed) && now.Sub(l.askedAt) >= lookupAgain
	if due {
		l.askedAt, l.asked = now, l.asked+1
	}
	return due
}
