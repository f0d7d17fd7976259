package cluster

import (
	"hash/fnv"
	"slices"

	"stayline/internal/base/ident"
)

// Deal shares calls evenly among servers, by rendezvous hashing. So taking a server out changes only its own calls, and
// survivors that disagree about one server agree about nearly all. The ledger and the servers must compute the same.
type Deal []ident.Incarnation

// DealAmong leaves out the servers that have over one and a half times the usual load, as a busy trunk's holder has. Those
// get many of a lost site's calls anyway, by the ends that they hold.
func DealAmong(servers []Server) (deal Deal) {
	loads := make([]Load, len(servers))
	for i := range servers {
		loads[i] = max(servers[i].Load, lightLoad)
	}
	slices.Sort(loads)
	for i := range servers {
		if servers[i].Load <= loads[len(loads)/2]*3/2 {
			deal = append(deal, servers[i].Incarnation)
		}
	}
	return deal
}

// To returns the server that gets a call, or 0 if there is none.
func (d Deal) To(call ident.CallID) (to ident.Incarnation) {
	var highest uint64
	weigh := weigher(call)
	for _, server := range d {
		if weight := weigh.of(server); weight >= highest {
			highest, to = weight, server
		}
	}
	return to
}

// Gives reports whether To would return a server of the deal. It seldom has to weigh more than a few.
func (d Deal) Gives(call ident.CallID, to ident.Incarnation) bool {
	weigh := weigher(call)
	own := weigh.of(to)
	return !slices.ContainsFunc(d, func(other ident.Incarnation) bool { return weigh.of(other) > own })
}

// weights are those of the servers for one call. No two are equal.
type weights uint64

func weigher(call ident.CallID) weights {
	sum := fnv.New64a()
	sum.Write([]byte(call))
	return weights(sum.Sum64())
}

func (w weights) of(server ident.Incarnation) uint64 {
	return scramble(uint64(w) ^ scramble(uint64(server)))
}

// scramble is the last step of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Load is roughly how many anchors a server has, or 0 if they are few.
type Load uint32

// lightLoad is too little to matter in a takeover.
const lightLoad Load = 400

// Follow returns the load that is to be published. It stays until the count has changed by a quarter.
func (l Load) Follow(anchors int) Load {
	switch now := Load(anchors); {
	case now > max(l, lightLoad)*5/4, now >= lightLoad && now < l*4/5:
		return now
	case now < lightLoad*4/5:
		return 0
	}
	return l
}
