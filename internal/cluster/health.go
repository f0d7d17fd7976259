package cluster

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// LinkFault is what is wrong on the way to another server.
type LinkFault string

// The faults.
const (
	LossyAudio   LinkFault = "lossy audio"
	NoAudio      LinkFault = "no audio"
	NoSignalling LinkFault = "no signalling"
	// PeerStarved says that the other server is kept from a core. It may be too slow to publish that itself.
	PeerStarved LinkFault = "starved"
)

// BadLink is one fault on the way to one server.
type BadLink struct {
	Peer  ident.Incarnation `cbor:"1,keyasint"`
	Fault LinkFault         `cbor:"2,keyasint"`
}

// LinkHealth is what a server has measured of its links to the servers that have work. It is zero while all are good.
type LinkHealth struct {
	Links []BadLink `cbor:"1,keyasint,omitempty"`
	// Both ends see a bad link alike. These tell which is the cause: the number of its links that lose any notable
	// share, and whether the store has lately been slow to take its writes.
	Shaky     int  `cbor:"2,keyasint,omitempty"`
	SlowStore bool `cbor:"3,keyasint,omitempty"`
	// Roomy, beside a starved peer, says that it waits for no core and could carry twice its calls.
	Roomy bool `cbor:"195,keyasint,omitzero" level:"3"`
}

// SetAside returns the write that fences servers for their links to a peer. It fails if the peer has been fenced
// meanwhile, so that one bad link never costs both of its ends.
func (v *View) SetAside(servers []Server, peer Server) store.Txn {
	txn := store.Txn{If: []store.Cond{{Key: peer.Key(), Rev: peer.Rev}}, Urgent: true}
	for _, server := range servers {
		server.Draining = server.Draining && server.Standing != Unanswered
		if server.Standing = Limping; len(servers) > 1 {
			server.Standing = Parted
		}
		fence := Fence(server)
		txn.If, txn.Then = append(txn.If, fence.If...), append(txn.Then, fence.Then...)
	}
	return txn
}

// Latest returns the node's newest incarnation that still has an entry.
func (v *View) Latest(name ident.NodeName) (latest Server, found bool) {
	for _, server := range v.Servers {
		if server.Name == name && server.Incarnation > latest.Incarnation {
			latest, found = server, true
		}
	}
	return latest, found
}

// Blocked reports whether either of two servers has found that no signalling passes between them.
func (v *View) Blocked(a, b ident.Incarnation) bool {
	says := func(server, of ident.Incarnation) bool {
		return slices.Contains(v.Servers[server].Health.Links, BadLink{Peer: of, Fault: NoSignalling})
	}
	return says(a, b) || says(b, a)
}

// BeyondCut reports whether a parted server still lacks its link to one that works. It can be handed nothing, and takes
// over only once those are fenced. A site that drains needs only a connection, since its audio goes the same way round.
func (v *View) BeyondCut(server Server) bool {
	return server.Standing == Parted && slices.ContainsFunc(server.Health.Links, func(l BadLink) bool {
		return v.Live(l.Peer) && (l.Fault == NoSignalling || l.Fault == NoAudio && !v.DrainsRound(l.Peer, server.Incarnation))
	})
}

// DrainsRound reports whether a server's site drains, and has a way round a cut to an heir.
func (v *View) DrainsRound(server, heir ident.Incarnation) bool {
	return v.SiteDrains(v.Servers[server]) && len(v.Transits(server, heir)) > 0
}

// Thirds returns the other servers to which one can give a message for another.
func (v *View) Thirds(from, to ident.Incarnation) []Server {
	return slices.DeleteFunc(v.SortedServers(), func(s Server) bool {
		return s.Fenced || s.Incarnation == from || s.Incarnation == to || v.Blocked(from, s.Incarnation)
	})
}

// NextHop returns a third server that reaches both, if the link between two is blocked. Otherwise it returns to.
func (v *View) NextHop(from, to ident.Incarnation) ident.Incarnation {
	if !v.Blocked(from, to) {
		return to
	}
	for _, third := range v.Thirds(from, to) {
		if !v.Blocked(third.Incarnation, to) {
			return third.Incarnation
		}
	}
	return to
}
