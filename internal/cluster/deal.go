package cluster

import (
	"hash/fnv"

	"stayline/internal/base/ident"
)

// Deal shares calls evenly among servers, by rendezvous hashing. So taking a server out changes only its own calls, and
// survivors that disagree about one server agree about nearly all. The ledger and the servers must compute the same.
type Deal []ident.Incarnation

// To returns the server that gets a call, or 0 if there is none.
func (d Deal) To(call ident.CallID) (to ident.Incarnation) {
	sum := fnv.New64a()
	sum.Write([]byte(call))
	var highest uint64
	for _, server := range d {
		if weight := scramble(sum.Sum64() ^ scramble(uint64(server))); weight >= highest {
			highest, to = weight, server
		}
	}
	return to
}

// scramble is the last step of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
