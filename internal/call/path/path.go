// Package path keeps the way to one end of a call: the flow in use, those to try when it fails, and the search for
// new ones. It chooses flows and says when to look again; its user sends the messages and reads the registrations.
package path

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

const (
	// ReconnectTime is how long a phone that has lost its connection is waited for.
	ReconnectTime = 2 * time.Minute
	// LongestCut is how long calls wait for a server that reaches no end. Its few ends may instead all have gone.
	LongestCut = 10 * time.Minute
	// The waits between looks for such a phone. Most are back within eagerSearch.
	firstSearch, quickSearch, lastSearch = 100 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second
	eagerSearch                          = 15 * time.Second
	// silentAfter is a little less than the time from the first copy of a message to the third.
	silentAfter = 5 * txn.T1
)

// Path is the way to one end. Its exported fields are stored.
type Path struct {
	Flow sip.Flow `cbor:"1,keyasint"`
	// Spare flows are tried when Flow fails. Device finds new ones, once the phone has reconnected.
	Spare  []sip.Flow `cbor:"2,keyasint,omitempty"`
	Device string     `cbor:"3,keyasint,omitempty"`
	// Dial is the host to which we may open a connection; empty if only the end can.
	Dial string `cbor:"4,keyasint,omitempty"`
	// Guessed says that the phone never used Flow, and has answered nothing on it. A NAT would not admit it.
	Guessed bool `cbor:"5,keyasint,omitempty"`
	// StaleContact says that the end still sends its requests to an address of ours that is gone.
	StaleContact bool `cbor:"6,keyasint,omitempty"`
	// LastContact is where its last 200 to an INVITE came, which that INVITE's Contact named too.
	LastContact netip.AddrPort `cbor:"-"`
	// Left is the address that the end has been moved off in a drain, until it has accepted our new Contact.
	Left  netip.Addr `cbor:"-"`
	Proxy Proxy      `cbor:"7,keyasint,omitzero"`
	// Retries counts the BYEs or CANCELs that have timed out for want of a connection.
	Retries int `cbor:"8,keyasint,omitempty"`
	// OffPin says that a carrier is sent to from this server only because its trunk had no address.
	OffPin bool   `cbor:"20,keyasint,omitempty"`
	Lookup Lookup `cbor:"21,keyasint,omitzero"`
	// Hop is where a carrier on TCP or TLS takes the dialog's requests, unless that is the trunk's host. Entry is the
	// way that the leg has left for it.
	Hop   netip.AddrPort `cbor:"22,keyasint,omitzero"`
	Entry Way            `cbor:"23,keyasint,omitzero"`
	// Host is the one of the trunk's hosts with which such a carrier began the dialog, if any. It may since have left DNS.
	Host netip.AddrPort `cbor:"24,keyasint,omitzero"`
	// Naming is for a trunk with a name for our Contact.
	Naming Naming `cbor:"25,keyasint,omitempty" level:"5"`

	search search
}

// Naming says what our Contact has for a carrier. A name leads to the fixed address on which the dialog began, even once that is gone.
type Naming uint8

// A dialog that leaves a fixed address goes from Named to Unnamed, and to NameRequired if the carrier refuses that.
const (
	Named Naming = iota
	Unnamed
	NameRequired
)

// search looks for a new flow to an end, while there is something to send it.
type search struct {
	lost        bool
	unmapped    bool // Its NAT may have forgotten the flow in an outage, until it next registers.
	looking     bool // The phone's registrations are being read.
	checking    bool // They are being read only to see whether a NAT has moved it.
	at          time.Time
	wait, spent time.Duration
	// The first and the last of the copies that the flow in use has left unanswered.
	firstCopy, lastCopy time.Time
}

// Reachable returns those of the flows whose service address works.
func Reachable(view *cluster.View, flows []sip.Flow) []sip.Flow {
	return slices.DeleteFunc(slices.Clone(flows), func(f sip.Flow) bool { return !view.Reachable(f.Local.Addr()) })
}

// AllUnknown reports whether a phone is registered, but only on addresses that the view lacks.
func AllUnknown(view *cluster.View, contacts []registrar.Contact) bool {
	for _, contact := range contacts {
		for _, flow := range contact.Flows {
			if _, known := view.Addresses[flow.Local.Addr()]; known {
				return false
			}
		}
	}
	return len(contacts) > 0
}

// ToPhone returns the way to a registered device: its flows that still work or, failing that, UDP from home, which
// reaches a phone that is behind no filter.
func ToPhone(view *cluster.View, home Home, contact registrar.Contact) (Path, bool) {
	if flows := Reachable(view, contact.Flows); len(flows) > 0 {
		return Path{Flow: flows[0], Spare: flows[1:], Device: contact.Device}, true
	}
	i := slices.IndexFunc(contact.Flows, func(f sip.Flow) bool { return f.Transport == sip.UDP })
	if i < 0 {
		return Path{}, false
	}
	p := Path{Flow: sip.Flow{Local: home.For(contact.Flows[i].Remote.Addr()), Remote: contact.Flows[i].Remote}, Device: contact.Device}
	if p.Guessed = !slices.Contains(contact.Flows, p.Flow); p.Guessed {
		p.Proxy.IP = contact.Flows[0].Local.Addr()
	}
	return p, true
}

// Use makes a flow the one in use.
func (p *Path) Use(flow sip.Flow) {
	p.Flow, p.Guessed = flow, false
	p.search.at, p.search.firstCopy, p.search.lastCopy = time.Time{}, time.Time{}, time.Time{}
}

// TakeSpare removes and returns the first spare flow that works.
func (p *Path) TakeSpare(view *cluster.View) (flow sip.Flow, found bool) {
	if p.Spare = Reachable(view, p.Spare); len(p.Spare) == 0 {
		return flow, false
	}
	flow, p.Spare = p.Spare[0], p.Spare[1:]
	return flow, true
}

// Among chooses from a trunk's flows, and keeps to the carrier's host that has the dialog where it can.
func (p *Path) Among(flows []sip.Flow) (flow sip.Flow, found bool) {
	if len(flows) == 0 {
		return flow, false
	}
	flow = flows[max(0, slices.IndexFunc(flows, func(f sip.Flow) bool { return f.Remote.Addr() == p.Flow.Remote.Addr() }))]
	if flow.Transport == sip.UDP && p.Flow.Transport == sip.UDP {
		flow.Remote = p.Flow.Remote
	}
	return flow, true
}

// Lost reports whether the end has answered nothing since its flow failed.
func (p *Path) Lost() bool { return p.search.lost }

// Searching reports whether a lost end has no flow that is worth trying.
func (p *Path) Searching() bool { return !p.search.at.IsZero() }

// Lose notes that the flow has failed, and sets the time of the next look.
func (p *Path) Lose(now time.Time) {
	s := &p.search
	if s.lost = true; s.at.IsZero() {
		longest := quickSearch
		if s.spent > eagerSearch {
			longest = lastSearch
		}
		s.wait = min(max(2*s.wait, firstSearch), longest)
		s.at, s.spent = now.Add(s.wait), s.spent+s.wait
	}
}

// MappingSlack is how late a keep-alive may be, for a NAT that keeps a mapping for 30 s.
const MappingSlack = 10 * time.Second

// DoubtMapping notes that keep-alives have been missed for longer than MappingSlack.
func (p *Path) DoubtMapping() { p.search.unmapped = true }

// Found ends the search.
func (p *Path) Found() { p.search = search{} }

// LookDue reports, once, that it is time to look for the end again.
func (p *Path) LookDue(now time.Time) bool { return txn.Expired(&p.search.at, now) }

// Look notes that a lost phone's registrations are being read.
func (p *Path) Look() { p.search.looking = true }

// Check reports whether to read the registrations of a phone on UDP that has left a message unanswered. Its NAT may
// have given it another port or address, which only its next REGISTER shows, or it may have a second flow.
func (p *Path) Check(now time.Time) bool {
	s := &p.search
	if p.Flow.Transport.Reliable() || s.lost || p.Guessed {
		return false
	}
	if now.Sub(s.lastCopy) > txn.T2 {
		s.firstCopy = now
	}
	s.checking, s.lastCopy = true, now
	return true
}

// Suspect has the next Update give up a flow that is no longer registered, even if that is a connection.
func (p *Path) Suspect() { p.search.checking = !p.Guessed }

// Finding says what to do after a phone's registrations have been read.
type Finding uint8

// The findings.
const (
	Nothing Finding = iota
	// Rebound says that the flow in use is no longer registered, or stays silent (RFC 5626 §7), so a spare should replace it.
	Rebound
	// Returned says that a lost phone is registered, so a spare should be tried, or else the same flow again.
	Returned
)

// Update takes a phone's present registrations; target is its Contact in the dialog.
func (p *Path) Update(view *cluster.View, contacts []registrar.Contact, target string) Finding {
	i := p.findDevice(contacts, target)
	if i < 0 {
		return Nothing
	}
	p.Device = contacts[i].Device
	flows := contacts[i].Flows
	next := slices.Index(flows, p.Flow) + 1 // So each has its turn.
	p.Spare = slices.DeleteFunc(Reachable(view, slices.Concat(flows[next:], flows[:next])), func(f sip.Flow) bool { return f == p.Flow })
	switch {
	case p.search.looking:
		p.search.looking = false
		return Returned
	case p.search.checking:
		silent := p.search.lastCopy.Sub(p.search.firstCopy) >= silentAfter
		if p.search.checking = false; silent || !slices.ContainsFunc(flows, func(f sip.Flow) bool { return f.Remote == p.Flow.Remote }) {
			return Rebound
		}
	}
	return Nothing
}

// Retry reports whether a BYE or CANCEL that has timed out is worth another transaction, and counts that. Without it
// a phone that has no connection, or no mapping at its NAT, would stay in the call, or ring on, once it is back.
func (p *Path) Retry() bool {
	worth := (p.search.lost || p.search.unmapped) && p.Retries < int(ReconnectTime/txn.Timeout)
	if worth {
		p.Retries++
	}
	return worth
}

// RetryInCut is Retry for a carrier that our own server may be cut off from.
func (p *Path) RetryInCut() bool {
	p.Retries++
	return p.Retries < int(LongestCut/txn.Timeout)
}

// Deadline is when LookDue or Proxy.CheckDue should next be called; zero for never.
func (p *Path) Deadline() time.Time { return txn.Earliest(p.search.at, p.Proxy.Due) }
