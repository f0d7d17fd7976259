package ledger

import (
	"crypto/sha256"
	"encoding/hex"

	"stayline/internal/base/ident"
)

const (
	// EndedSeconds is the least time for which an ended call's id is refused: twice as long as an INVITE is repeated.
	EndedSeconds      = 64
	generationSeconds = 16
)

// packedID is a call's id without a pointer, so that a million of them cost the collector nothing.
type packedID [12]byte

func pack(id ident.CallID) (packed packedID) {
	if len(id) == hex.EncodedLen(len(packed)) {
		if _, err := hex.Decode(packed[:], []byte(id)); err == nil {
			return packed
		}
	}
	sum := sha256.Sum256([]byte(id))
	return packedID(sum[:len(packed)])
}

// ended has the ids of the calls that ended lately, oldest generation first. A whole generation expires at once.
type ended []generation

type generation struct {
	until uint64 // It takes ids until this second.
	ids   []byte // Only appended to, so a snapshot can share it.
	index set[packedID]
}

func (g *generation) code(c *coder) {
	number(c, &g.until)
	if blob(c, &g.ids); c.reading {
		g.index = make(set[packedID], len(g.ids)/len(packedID{}))
		for rest := g.ids; len(rest) >= len(packedID{}); rest = rest[len(packedID{}):] {
			g.index[packedID(rest)] = struct{}{}
		}
	}
}

func (e *ended) add(id ident.CallID, now uint64) {
	if len(*e) == 0 || now >= (*e)[len(*e)-1].until {
		*e = append(*e, generation{until: now + generationSeconds, index: set[packedID]{}})
	}
	g, packed := &(*e)[len(*e)-1], pack(id)
	g.ids, g.index[packed] = append(g.ids, packed[:]...), struct{}{}
}

func (e ended) has(id ident.CallID) bool {
	packed := pack(id)
	for _, g := range e {
		if _, found := g.index[packed]; found {
			return true
		}
	}
	return false
}

func (e *ended) expire(now uint64) {
	for len(*e) > 0 && now > (*e)[0].until+EndedSeconds {
		(*e)[0] = generation{}
		*e = (*e)[1:]
	}
}
