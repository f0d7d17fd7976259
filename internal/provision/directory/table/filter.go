package table

import (
	"hash/maphash"
	"math/bits"
)

// filter is a Bloom filter with each key's bits in one word. Most keys that are asked for do not exist, since routing
// tries a dialled number as each kind of extension, and each of its prefixes as a route.
type filter []uint64

// keysPerWord lets through about one absent key in a hundred.
const keysPerWord = 4

var filterSeed = maphash.MakeSeed()

func newFilter(keys int) filter { return make(filter, 1+keys/keysPerWord) }

func (f filter) place(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f filter) add(key []byte) {
	word, mask := f.place(maphash.Bytes(filterSeed, key))
	*word |= mask
}

func (f filter) mayHave(key string) bool {
	word, mask := f.place(maphash.String(filterSeed, key))
	return *word&mask == mask
}
