package media

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

// Mix gives an end a seat at a mixer. The anchor sends it with each packet, so a mixer is told nothing else and stores nothing:
// whoever relays its address mixes. The zero Mix is no seat.
type Mix struct {
	ID MixID `cbor:"1,keyasint,omitzero"`
	// At is the service address of the mixer, while that is reachable.
	At netip.Addr `cbor:"2,keyasint,omitzero"`
	// The end is heard on the channel Speaks, and not while it holds or is played a prompt. It hears the channels Hears,
	// without its own voice, in place of its peer's speech.
	Speaks MixChannels `cbor:"3,keyasint,omitempty"`
	Hears  MixChannels `cbor:"4,keyasint,omitempty"`
	// Peer has the codecs of a peer that shares none with the end. Only its keys then pass beside the mixer.
	Peer Codecs `cbor:"5,keyasint,omitzero"`
	// Since is when the newest of the addresses that were there at the mix's start had become reachable.
	Since store.Revision `cbor:"6,keyasint,omitzero"`
}

// MixID names the ends that are mixed together. It is too long for two to meet by chance.
type MixID [16]byte

// NewMixID returns the same id for the same names.
func NewMixID(names ...string) MixID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", names))
	return MixID(sum[:len(MixID{})])
}

// MixChannels is a set of a mixer's channels.
type MixChannels uint8

// The channels. The values are stored.
const (
	Floor MixChannels = 1 << iota
	Whisper
	// Unrecorded is heard by nobody. It is added to Speaks, and keeps that speech out of recordings.
	Unrecorded
)

// Seated reports whether there is a seat.
func (m *Mix) Seated() bool { return m.At.IsValid() }

// Converts reports whether the end can hear its peer only through the mixer.
func (m *Mix) Converts() bool { return m.Peer.Play != NoCodec }

// Address returns where the mixer is. One whose own address is gone, as a lost server's fixed one is, has another that
// follows from the view alone, so that no call has to be saved before it is heard again.
// An address that comes or returns ranks behind all that were there, so no view takes a mix from a mixer that still works.
func (m *Mix) Address(view *cluster.View) netip.Addr {
	oldest := m.Since
	suits := func(ip netip.Addr) bool { return view.Reachable(ip) && view.Addresses[ip].ReachableSince() <= oldest }
	switch {
	case suits(m.At):
		return m.At
	case view.Rev < m.Since: // The address may have come since.
		return netip.Addr{}
	}
	if all := arrivals(view); len(all) > 0 {
		oldest = max(oldest, slices.Min(all))
	}
	return m.ID.draw(view, suits)
}

// arrivals has, for each reachable address, the revision since which it is.
func arrivals(view *cluster.View) (all []store.Revision) {
	for ip, address := range view.Addresses {
		if view.Reachable(ip) {
			all = append(all, address.ReachableSince())
		}
	}
	return all
}

// Start returns a new mix at an address.
func (id MixID) Start(view *cluster.View, at netip.Addr) Mix {
	return Mix{ID: id, At: at, Since: slices.Max(append(arrivals(view), 0))}
}

// Server returns the one that mixes.
func (m *Mix) Server(view *cluster.View) cluster.Server { return holderOf(view, m.Address(view)) }

func holderOf(view *cluster.View, ip netip.Addr) cluster.Server {
	return view.Servers[view.Addresses[ip].Holder]
}

func takesMix(view *cluster.View, ip netip.Addr) bool {
	return view.Reachable(ip) && !holderOf(view, ip).MixersFull
}

// RoomForMix reports whether Place would find an address.
func RoomForMix(view *cluster.View) bool {
	for ip := range view.Addresses {
		if takesMix(view, ip) {
			return true
		}
	}
	return false
}

// Place chooses the address of a new mix: the given one, else one in its site, else any. It returns none if every server's mixers are full.
func (id MixID) Place(view *cluster.View, near netip.Addr) netip.Addr {
	suits := func(ip netip.Addr) bool { return takesMix(view, ip) }
	if suits(near) {
		return near
	}
	site := holderOf(view, near).Place.Site
	if ip := id.draw(view, func(ip netip.Addr) bool { return suits(ip) && holderOf(view, ip).Place.Site == site }); ip.IsValid() {
		return ip
	}
	return id.draw(view, suits)
}

// draw picks one of the addresses that suit, by rendezvous hashing. It returns none if none does.
func (id MixID) draw(view *cluster.View, suits func(netip.Addr) bool) (best netip.Addr) {
	var highest uint64
	for ip := range view.Addresses {
		sum := sha256.Sum256(append(ip.AsSlice(), id[:]...))
		if weight := binary.BigEndian.Uint64(sum[:]); weight >= highest && suits(ip) {
			best, highest = ip, weight
		}
	}
	return best
}
