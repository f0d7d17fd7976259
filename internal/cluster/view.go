// Package cluster holds the small part of the store that every node mirrors: the servers, the service
// addresses and the members. A View may be stale; only conditional writes and leases decide.
package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// The keys of a View.
const (
	Prefix        = "cluster/"
	MembersKey    = Prefix + "members"
	lastKey       = Prefix + "last"
	serverPrefix  = Prefix + "server/"
	addressPrefix = Prefix + "address/"
)

// Server is one incarnation. Its entry is removed once it is fenced, quiet and owns nothing.
type Server struct {
	Incarnation ident.Incarnation `cbor:"1,keyasint"`
	Name        ident.NodeName    `cbor:"2,keyasint"`
	Endpoint    ident.Endpoint    `cbor:"3,keyasint"`
	Fenced      bool              `cbor:"4,keyasint,omitempty"`
	Draining    bool              `cbor:"5,keyasint,omitempty"`
	KernelGate  bool              `cbor:"7,keyasint,omitempty"`
	// Standing and Ends are stored as storedServer says, which has the numbers that are missing here.
	Standing Standing `cbor:"-"`
	Ends     Ends     `cbor:"-"`
	// Lease is the configured one. It bounds what grantors give, and so what a restarted one must assume.
	Lease time.Duration `cbor:"9,keyasint,omitempty"`
	// Number 10 is in values of format 1, and must not be used again.

	Health LinkHealth `cbor:"31,keyasint,omitzero"`
	// Heirs, if the fence names any, hold the server's addresses as soon as it is quiet.
	Heirs []Heir `cbor:"42,keyasint,omitempty"`
	// HeardAt, in a fence, is when it last renewed its lease, for a survivor that sees the fence before any report.
	HeardAt time.Time `cbor:"50,keyasint,omitzero"`
	// Asked, in a fence, says that it had asked for that, and still had its lease.
	Asked bool `cbor:"51,keyasint,omitempty"`
	// Mode is how it draws addresses. Without one it is taken to draw any.
	Mode config.AddressMode `cbor:"61,keyasint,omitempty"`
	// ProbesWork says that an end has answered a probe, of this server or of one that it has seen in the view.
	ProbesWork bool  `cbor:"62,keyasint,omitempty"`
	Place      Place `cbor:"180,keyasint,omitzero" level:"1"`
	// Segments are the subnets from which ARP or its hook can bring it an address. Without any it is taken to draw from anywhere.
	Segments []netip.Prefix `cbor:"181,keyasint,omitempty" level:"1"`
	// MixersFull says that its rooms take no more parties.
	MixersFull bool `cbor:"150,keyasint,omitzero" level:"2"`
	// Unrouted names a family of service addresses, "IPv4" or "IPv6", for which it has no BGP session.
	Unrouted string `cbor:"160,keyasint,omitzero" level:"2"`
	// NoStandby says that it cannot relay for an address which it does not hold.
	NoStandby bool `cbor:"184,keyasint,omitzero" level:"3"`
	// Reaches names the trunks that are down or that another doubts, but whose carriers answer this server.
	Reaches []string `cbor:"185,keyasint,omitempty" level:"3"`
	// Misses names the trunks that must keep off its addresses, since their carriers answer only others.
	Misses []string `cbor:"195,keyasint,omitempty" level:"3"`
	// Doubts names the trunks whose audio it anchors, and whose carriers have stopped answering it.
	Doubts []string `cbor:"230,keyasint,omitempty" level:"4"`
	Load   Load     `cbor:"52,keyasint,omitzero" level:"5"`
	// Tries, while its ends are silent, counts the holders in a row that have found them so.
	Tries uint8          `cbor:"183,keyasint,omitzero" level:"2"`
	Rev   store.Revision `cbor:"-"`
}

// Key returns the server's key.
func (s Server) Key() string { return fmt.Sprintf("%s%016x", serverPrefix, uint64(s.Incarnation)) }

// Affinity is the server's weight for an address in rendezvous hashing. It outlasts the incarnation.
func (s Server) Affinity(ip netip.Addr) uint64 {
	sum := sha256.Sum256(append(ip.AsSlice(), s.Name...))
	return binary.BigEndian.Uint64(sum[:])
}

// Address is a service address and its holder.
type Address struct {
	IP     netip.Addr        `cbor:"1,keyasint"`
	Home   ident.NodeName    `cbor:"2,keyasint"` // The node that brought it, and to which it returns.
	Holder ident.Incarnation `cbor:"3,keyasint"`
	Epoch  ident.Epoch       `cbor:"4,keyasint"`
	// A Fixed address is owned like any other, but its IP works only while Home holds it.
	Fixed bool `cbor:"5,keyasint,omitempty"`
	// Public is the address that phones see through a 1:1 NAT, if there is one.
	Public netip.Addr `cbor:"6,keyasint"`
	// Planned says that the last holder gave the address up while alive.
	Planned bool `cbor:"7,keyasint,omitempty"`
	// SettledRev, with Planned, is the revision of its last move that was not planned; zero if that is not known.
	SettledRev store.Revision `cbor:"8,keyasint,omitempty"`
	// Refusals counts the holders in a row that have given the address up because they did not serve it.
	Refusals int `cbor:"9,keyasint,omitempty"`
	// Giver has handed the address over by way of a hook, and passes its audio on. The holder unsets it once it has drawn the address.
	Giver ident.Incarnation `cbor:"10,keyasint,omitempty"`
	// Handover says which of the ends' messages the last holder may have missed.
	Handover Handover `cbor:"11,keyasint,omitzero"`
	// ReachedRev is the revision since which it has been Reachable, if that is not the last write's.
	ReachedRev store.Revision `cbor:"150,keyasint,omitzero" level:"2"`
	// From, in a view from Succession, is the quiet server that the store still shows as the holder; else zero.
	From ident.Incarnation `cbor:"-"`
	// FenceRev, with From, is the revision of that server's fence.
	FenceRev store.Revision `cbor:"-"`
	Rev      store.Revision `cbor:"-"`
}

// Handover is what is known of the end of an address's last tenure.
type Handover struct {
	// At is when its holder stopped taking the ends' messages; zero if nothing is known.
	At time.Time `cbor:"1,keyasint,omitzero"`
	// MissedUntil, in a planned move, is the end of the last time before that in which some may have been lost.
	MissedUntil time.Time `cbor:"2,keyasint,omitzero"`
	// Answering, in a planned move, is how many of its phones were known to answer that holder's probes.
	Answering int `cbor:"3,keyasint,omitzero" level:"3"`
}

// Since returns the revision that made the holder one. It is higher for each later holder.
func (a Address) Since() store.Revision { return max(a.Rev, a.FenceRev) }

// ReachableSince returns the revision at which a Reachable address was added or last returned.
func (a Address) ReachableSince() store.Revision {
	if a.Fixed {
		return a.Since()
	}
	return cmp.Or(a.ReachedRev, a.Rev)
}

// Key returns the address's key.
func (a Address) Key() string { return addressPrefix + a.IP.String() }

// Member votes in the store and grants leases.
type Member struct {
	Name     ident.NodeName `cbor:"1,keyasint"`
	Endpoint ident.Endpoint `cbor:"2,keyasint"`
}

// Members is the list of grantors. Each version adds or removes one.
type Members struct {
	Version uint64   `cbor:"1,keyasint"`
	List    []Member `cbor:"2,keyasint"`
}

// Renamed returns the name under which a member's endpoint is listed, if that is another and its own is not listed.
// Two names at one endpoint would count as two grantors, of which one never answers.
func (m Members) Renamed(member Member) (listed ident.NodeName, renamed bool) {
	for _, other := range m.List {
		if other.Name == member.Name {
			return "", false
		}
		if other.Endpoint == member.Endpoint {
			listed = other.Name
		}
	}
	return listed, listed != ""
}

// InstalledKey holds the newest Members.Version (a codec uint64) that a grantor has installed.
func InstalledKey(name ident.NodeName) string { return "installed/" + string(name) }

// View is the cluster at one revision. It is never changed once made; the zero View is empty.
type View struct {
	Rev       store.Revision
	Servers   map[ident.Incarnation]Server
	Addresses map[netip.Addr]Address
	Trunks    map[string]Trunk
	Standbys  map[ident.Incarnation]Standbys
	Members   Members
	Followed  map[string]Followed // By tenant.
	Last      ident.Incarnation   // The newest incarnation ever made.
	// Level says what may be stored and sent. Every node knows the Floor, which is higher only while the level is raised.
	Level, Floor level.Level

	lastRev, membersRev, floorRev store.Revision
	gone                          []ident.NodeName
	callBacks                     map[string]CallBack // By key.
}

// Fenced reports whether the incarnation is known to be fenced. One that is newer than the view is not.
func (v *View) Fenced(inc ident.Incarnation) bool { return inc <= v.Last && !v.Live(inc) }

// Live reports whether the incarnation is known and not fenced.
func (v *View) Live(inc ident.Incarnation) bool {
	server, known := v.Servers[inc]
	return known && !server.Fenced
}

// Reachable reports whether packets can use the service address, or will once its heir has it.
func (v *View) Reachable(ip netip.Addr) bool {
	address, known := v.Addresses[ip]
	if !known || !v.Live(address.Holder) {
		return known && !address.Fixed
	}
	return v.Servers[address.Holder].Draws(address)
}

// Returned reports whether an address that a server has just been given was out of reach before. No claim has waited for it then.
func (v *View) Returned(a Address) bool {
	if a.From != 0 {
		return !v.Servers[a.From].Draws(a)
	}
	return a.Epoch > 1 && a.ReachedRev == 0
}

// Leaving reports whether the address's server is draining and no heir can draw it: it still works, but its ends must move.
func (v *View) Leaving(ip netip.Addr) bool {
	address := v.Addresses[ip]
	return v.Servers[address.Holder].Draining && v.Reachable(ip) && (address.Fixed || v.strands(address))
}

// strands reports whether there are servers to take a draining one's work, and none of them draws the address.
func (v *View) strands(address Address) (stranded bool) {
	for _, server := range v.Servers {
		if !server.Sound() {
			continue
		}
		if stranded = !server.Draws(address); !stranded {
			break
		}
	}
	return stranded
}

// Advertised returns the address to write in SIP and SDP for a service address.
func (v *View) Advertised(ip netip.Addr) netip.Addr { return cmp.Or(v.Addresses[ip].Public, ip) }

// SortedServers lists the servers, oldest first.
func (v *View) SortedServers() []Server {
	return byKey(v.Servers, cmp.Compare)
}

// SortedAddresses lists the service addresses in order of IP.
func (v *View) SortedAddresses() []Address {
	return byKey(v.Addresses, netip.Addr.Compare)
}

// byKey sorts the keys, since the values are dear to move.
func byKey[K comparable, V any](entries map[K]V, compare func(a, b K) int) []V {
	keys := slices.AppendSeq(make([]K, 0, len(entries)), maps.Keys(entries))
	slices.SortFunc(keys, compare)
	values := slices.Grow([]V(nil), len(keys))
	for _, key := range keys {
		values = append(values, entries[key])
	}
	return values
}

// With returns the view after the changes that a Mirror of Prefix reported.
func (v *View) With(rev store.Revision, changes []store.Entry) (*View, error) {
	next := *v
	next.Rev = rev
	next.Servers, next.Addresses = toChange(v.Servers, serverPrefix, changes), toChange(v.Addresses, addressPrefix, changes)
	next.Trunks, next.Standbys = toChange(v.Trunks, trunkPrefix, changes), toChange(v.Standbys, standbysPrefix, changes)
	next.callBacks = toChange(v.callBacks, callBackPrefix, changes)
	for _, entry := range changes {
		if err := next.apply(entry); err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Key, err)
		}
	}
	return &next, nil
}

// toChange returns a copy of the entries under a prefix, or the entries themselves if no change is there. It is never nil.
func toChange[K comparable, V any](entries map[K]V, prefix string, changes []store.Entry) map[K]V {
	switch {
	case entries == nil:
		return map[K]V{}
	case slices.ContainsFunc(changes, func(e store.Entry) bool { return strings.HasPrefix(e.Key, prefix) }):
		return maps.Clone(entries)
	}
	return entries
}

func (v *View) apply(entry store.Entry) (err error) {
	switch name, marksGone := strings.CutPrefix(entry.Key, gonePrefix); {
	case marksGone:
		v.gone = slices.DeleteFunc(slices.Clone(v.gone), func(other ident.NodeName) bool { return string(other) == name })
		if !entry.Deleted {
			v.gone = append(v.gone, ident.NodeName(name))
		}
	case strings.HasPrefix(entry.Key, followedPrefix):
		err = v.applyFollowed(entry)
	case strings.HasPrefix(entry.Key, callBackPrefix):
		err = v.applyCallBack(entry)
	case entry.Deleted:
		maps.DeleteFunc(v.Servers, func(_ ident.Incarnation, s Server) bool { return s.Key() == entry.Key })
		maps.DeleteFunc(v.Addresses, func(_ netip.Addr, a Address) bool { return a.Key() == entry.Key })
		maps.DeleteFunc(v.Trunks, func(_ string, t Trunk) bool { return t.Key() == entry.Key })
		maps.DeleteFunc(v.Standbys, func(of ident.Incarnation, _ Standbys) bool { return StandbysKey(of) == entry.Key })
	case entry.Key == MembersKey:
		v.Members, err = codec.Decode[Members](entry.Value)
		v.membersRev = entry.Rev
	case entry.Key == levelKey:
		v.Level, err = codec.Decode[level.Level](entry.Value)
	case entry.Key == floorKey:
		err = v.applyFloor(entry)
	case entry.Key == lastKey:
		v.Last, err = codec.Decode[ident.Incarnation](entry.Value)
		v.lastRev = entry.Rev
	case strings.HasPrefix(entry.Key, serverPrefix):
		var server Server
		server, err = codec.Decode[Server](entry.Value)
		server.Rev = entry.Rev
		v.Servers[server.Incarnation] = server
	case strings.HasPrefix(entry.Key, addressPrefix):
		var address Address
		address, err = codec.Decode[Address](entry.Value)
		address.Rev = entry.Rev
		v.Addresses[address.IP] = address
	case strings.HasPrefix(entry.Key, standbysPrefix):
		var standbys Standbys
		standbys, err = codec.Decode[Standbys](entry.Value)
		standbys.Rev = entry.Rev
		v.Standbys[standbys.Of] = standbys
	case strings.HasPrefix(entry.Key, trunkPrefix):
		var trunk Trunk
		trunk, err = codec.Decode[Trunk](entry.Value)
		trunk.Rev = entry.Rev
		v.Trunks[trunk.Name] = trunk
	}
	return err
}
