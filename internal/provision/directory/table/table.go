// Package table is an immutable sorted map, kept in flat chunks. A change rewrites only the chunks that it
// touches, and a chunk is the same bytes in memory and in the store, with no pointers for the collector to scan.
package table

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"sort"
	"strings"
)

// A chunk is split once it passes maxChunk, into pieces of about half that, which leaves room to grow.
const maxChunk = 96 << 10

// Chunk is a run of entries in key order, each a key and a value behind their lengths (uvarints).
type Chunk struct {
	data   []byte
	starts []uint32
	keys   filter
}

// ParseChunk takes ownership of what Bytes returned.
func ParseChunk(data []byte) (*Chunk, error) {
	chunk := &Chunk{data: data}
	for rest := data; len(rest) > 0; {
		chunk.starts = append(chunk.starts, uint32(len(data)-len(rest)))
		for range 2 {
			length, size := binary.Uvarint(rest)
			if size <= 0 || length > uint64(len(rest)-size) {
				return nil, errors.New("the chunk is cut short")
			}
			_, rest = field(rest)
		}
	}
	if len(chunk.starts) == 0 {
		return nil, errors.New("the chunk is empty")
	}
	return newChunk(data, slices.Clone(chunk.starts)), nil
}

func newChunk(data []byte, starts []uint32) *Chunk {
	chunk := &Chunk{data, starts, newFilter(len(starts))}
	for i := range starts {
		chunk.keys.add(chunk.key(i))
	}
	return chunk
}

// Bytes returns the chunk's stored form, which the caller must not change.
func (c *Chunk) Bytes() []byte { return c.data }

func field(data []byte) (value, rest []byte) {
	length, size := binary.Uvarint(data)
	return data[size:][:length], data[size:][length:]
}

func (c *Chunk) key(i int) []byte {
	key, _ := field(c.data[c.starts[i]:])
	return key
}

func (c *Chunk) entry(i int) (key, value []byte) {
	key, rest := field(c.data[c.starts[i]:])
	value, _ = field(rest)
	return key, value
}

func (c *Chunk) add(key, value []byte) {
	c.starts = append(c.starts, uint32(len(c.data)))
	c.data = append(binary.AppendUvarint(c.data, uint64(len(key))), key...)
	c.data = append(binary.AppendUvarint(c.data, uint64(len(value))), value...)
}

// Table is chunks in key order. The zero Table is empty.
type Table []*Chunk

// seek returns the place of the first entry at or above key, which may be the end of a chunk.
func (t Table) seek(key string) (chunk, entry int) {
	if chunk = t.chunkOf(key); len(t) > 0 {
		entry = t[chunk].seek(key)
	}
	return chunk, entry
}

func (t Table) chunkOf(key string) int {
	return max(0, sort.Search(len(t), func(i int) bool { return string(t[i].key(0)) > key })-1)
}

func (c *Chunk) seek(key string) int {
	return sort.Search(len(c.starts), func(i int) bool { return string(c.key(i)) >= key })
}

// Get returns a key's value, or nil.
func (t Table) Get(key string) []byte {
	if len(t) == 0 {
		return nil
	}
	chunk := t[t.chunkOf(key)]
	if !chunk.keys.mayHave(key) {
		return nil
	}
	if entry := chunk.seek(key); entry < len(chunk.starts) {
		if found, value := chunk.entry(entry); string(found) == key {
			return value
		}
	}
	return nil
}

// Scan yields, in order, the entries whose keys start with prefix and are above after.
func (t Table) Scan(prefix, after string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for chunk, entry := t.seek(max(prefix, after+"\x00")); chunk < len(t); chunk, entry = chunk+1, 0 {
			for ; entry < len(t[chunk].starts); entry++ {
				raw, value := t[chunk].entry(entry)
				if key := string(raw); !strings.HasPrefix(key, prefix) || !yield(key, value) {
					return
				}
			}
		}
	}
}

type change struct {
	key   string
	value []byte
}

// With returns the table after the changes, in which a nil value deletes. Untouched chunks are shared.
func (t Table) With(changes map[string][]byte) Table {
	sorted := make([]change, 0, len(changes))
	for key, value := range changes {
		sorted = append(sorted, change{key, value})
	}
	slices.SortFunc(sorted, func(a, b change) int { return strings.Compare(a.key, b.key) })
	if len(t) == 0 {
		return merge(&Chunk{}, sorted).split()
	}
	var next Table
	for i, chunk := range t {
		count := len(sorted)
		if i+1 < len(t) {
			count, _ = slices.BinarySearchFunc(sorted, string(t[i+1].key(0)), func(c change, key string) int { return strings.Compare(c.key, key) })
		}
		if count == 0 {
			next = append(next, chunk)
			continue
		}
		next = append(next, merge(chunk, sorted[:count]).split()...)
		sorted = sorted[count:]
	}
	return next
}

func merge(old *Chunk, changes []change) *Chunk {
	// The runtime cannot interrupt the copy of a buffer that grows, so this has its room from the start.
	room := len(old.data)
	for _, c := range changes {
		room += len(c.key) + len(c.value) + 2*binary.MaxVarintLen16
	}
	merged, i := &Chunk{data: make([]byte, 0, room), starts: make([]uint32, 0, len(old.starts)+len(changes))}, 0
	for _, c := range changes {
		for ; i < len(old.starts) && string(old.key(i)) <= c.key; i++ {
			if string(old.key(i)) != c.key {
				merged.add(old.entry(i))
			}
		}
		if c.value != nil {
			merged.add([]byte(c.key), c.value)
		}
	}
	for ; i < len(old.starts); i++ {
		merged.add(old.entry(i))
	}
	return merged
}

func (c *Chunk) split() Table {
	target := len(c.data)
	if target > maxChunk {
		target /= len(c.data) / (maxChunk / 2)
	}
	var pieces Table
	var piece Chunk
	for i := range c.starts {
		piece.add(c.entry(i))
		if len(piece.data) >= target || i == len(c.starts)-1 {
			pieces = append(pieces, newChunk(slices.Clone(piece.data), slices.Clone(piece.starts)))
			piece.data, piece.starts = piece.data[:0], piece.starts[:0]
		}
	}
	return pieces
}

// Size returns the bytes that the table takes in memory.
func (t Table) Size() (bytes int) {
	for _, chunk := range t {
		bytes += len(chunk.data) + 4*len(chunk.starts) + 8*len(chunk.keys)
	}
	return bytes
}
