package media

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/netip"

	"stayline/internal/cluster"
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
	// Unrecorded is heard by nobody. It is added to Speaks, and keeps every frame with that speech out of recordings.
	Unrecorded
)

// Seated reports whether there is a seat.
func (m *Mix) Seated() bool { return m.At.IsValid() }

// Converts reports whether the end can hear its peer only through the mixer.
func (m *Mix) Converts() bool { return m.Peer.Play != NoCodec }

// Address returns where the mixer is. One whose own address is gone, as a lost server's fixed one is, has another that
// follows from the view alone, so that no call has to be saved before it is heard again.
func (m *Mix) Address(view *cluster.View) netip.Addr {
	if view.Reachable(m.At) {
		return m.At
	}
	return m.ID.draw(view, view.Reachable)
}

// Server returns the one that mixes.
func (m *Mix) Server(view *cluster.View) cluster.Server { return holderOf(view, m.Address(view)) }

func holderOf(view *cluster.View, ip netip.Addr) cluster.Server {
	return view.Servers[view.Addresses[ip].Holder]
}

// Place chooses the address of a new mix: the given one, else one in its site, else any. It returns none if every server's mixers are full.
func (id MixID) Place(view *cluster.View, near netip.Addr) netip.Addr {
	suits := func(ip netip.Addr) bool { return view.Reachable(ip) && !holderOf(view, ip).MixersFull }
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
