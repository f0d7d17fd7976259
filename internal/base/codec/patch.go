package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"
)

// A patch makes one value from another, its base. It is a series of varints and bytes:
//
//	length of the base, or 0 if it uses none | length of the value | new, bytes, copied, shift | new, bytes, copied, shift | ...
//
// Each step adds some new bytes, and then copies from the base followed by the value so far. The copy begins where the last one
// would have gone on, moved by the shift. The patch ends as soon as the value is complete.
//
// The compressors that take a dictionary build 32 KB of tables for each, which is twenty times a call (journal/patched-saves.md).

const (
	// leastCopy is more than a step costs. After goodCopy no longer one is looked for.
	leastCopy, goodCopy = 5, 64
	hashBits            = 11
	// mostPatched bounds what a damaged patch can ask for.
	mostPatched = 64 << 20
)

var errPatch = errors.New("a patch does not fit its base")

// differ finds the runs of a value's items that have come before.
type differ struct {
	window []byte                // The base, the value, and padding for reads of 8 bytes.
	starts [1 << hashBits]uint32 // The last item that began with bytes of each hash.
}

var differs = sync.Pool{New: func() any { return new(differ) }}

// Diff appends the patch that makes value from base, which may be nil. Both are from Encode, or else the patch is merely longer.
//
// It copies only whole items. So the length of a patch that is then encrypted tells nobody that a guess, which they
// have had stored beside a key, was right in part.
func Diff(out, base, value []byte) []byte {
	d := differs.Get().(*differ)
	defer differs.Put(d)
	d.window = append(append(append(d.window[:0], base...), value...), make([]byte, 8)...)
	clear(d.starts[:])
	for at := 0; at < len(base); at += itemLength(base[at:]) {
		*d.slot(at) = uint32(at)
	}
	out = appendLengths(out, len(base), len(value))
	end := len(base) + len(value)
	done, next := len(base), 0             // The patch has the window up to done, and its last copy ended at next.
	for at, beside := done, 0; at < end; { // Most changes replace one item by another, so beside follows at, item by item.
		slot := d.slot(at)
		from, n := beside, d.match(beside, at, end)
		if other := int(*slot); other != from && n < goodCopy {
			if more := d.match(other, at, end); more > n {
				from, n = other, more
			}
		}
		if *slot = uint32(at); n < leastCopy {
			at, beside = at+itemLength(d.window[at:end]), min(beside+itemLength(d.window[beside:end]), at)
			continue
		}
		out = appendCopy(appendNew(out, d.window[done:at]), n, from-(next+at-done))
		at, done, next, beside = at+n, at+n, from+n, from+n
	}
	return appendRest(out, d.window[done:end])
}

func (d *differ) slot(at int) *uint32 {
	const prime = 0x9e3779b97f4a7c15
	return &d.starts[binary.LittleEndian.Uint64(d.window[at:])<<16*prime>>(64-hashBits)]
}

// match returns the length of the whole items at a place that an earlier place has too.
func (d *differ) match(from, at, end int) (n int) {
	same, most := 0, min(at-from, end-at)
	for same < most {
		unlike := binary.LittleEndian.Uint64(d.window[from+same:]) ^ binary.LittleEndian.Uint64(d.window[at+same:])
		if same += bits.TrailingZeros64(unlike) / 8; unlike != 0 {
			break
		}
	}
	for same = min(same, most); n < same; {
		item := itemLength(d.window[at+n : end])
		if n+item > same {
			break
		}
		n += item
	}
	return n
}

// itemLength counts a string's head with its bytes, and that of a list or a map by itself (RFC 8949 §3).
func itemLength(data []byte) int {
	major, argument, n := data[0]>>5, int(data[0]&31), 1
	if argument >= 24 {
		n += 1 << (argument & 3)
	}
	switch {
	case major != 2 && major != 3 || n > min(len(data), 3):
	case n == 1:
		n += argument
	case n == 2:
		n += int(data[1])
	default:
		n += int(binary.BigEndian.Uint16(data[1:]))
	}
	return min(n, len(data))
}

// Extend appends the patch that keeps a base of the given length, or with 0 drops it, and adds more.
func Extend(out []byte, base int, more []byte) []byte {
	if out = appendLengths(out, base, base+len(more)); base > 0 {
		out = appendCopy(appendNew(out, nil), base, 0)
	}
	return appendRest(out, more)
}

func appendLengths(out []byte, base, value int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(out, uint64(base)), uint64(value))
}

func appendNew(out, data []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(data))), data...)
}

func appendCopy(out []byte, n, shift int) []byte {
	return binary.AppendVarint(binary.AppendUvarint(out, uint64(n)), int64(shift))
}

func appendRest(out, data []byte) []byte {
	if len(data) == 0 {
		return out
	}
	return appendNew(out, data)
}

// Patch returns the value that a patch makes of its base, in memory of its own. An empty one is nil.
func Patch(base, patch []byte) ([]byte, error) {
	in := patchReader{data: patch}
	if used := in.number(len(base)); used == 0 {
		base = nil
	} else if used != len(base) {
		return nil, errPatch
	}
	var value []byte
	if size := in.number(mostPatched); size > 0 {
		value = make([]byte, 0, size)
	}
	for next := 0; len(value) < cap(value) && !in.failed; {
		fresh := in.bytes(cap(value) - len(value))
		if value = append(value, fresh...); len(value) == cap(value) {
			break
		}
		n := in.number(cap(value) - len(value))
		from := next + len(fresh) + in.shift()
		if next = from + n; from < 0 || next > len(base)+len(value) {
			return nil, errPatch
		}
		value = append(value, base[min(from, len(base)):min(next, len(base))]...)
		value = append(value, value[max(from-len(base), 0):max(next-len(base), 0)]...)
	}
	if in.failed || len(in.data) > 0 {
		return nil, errPatch
	}
	return value, nil
}

// patchReader gives zeros after it has failed.
type patchReader struct {
	data   []byte
	failed bool
}

func (r *patchReader) number(most int) int {
	n, size := binary.Uvarint(r.data)
	if size <= 0 || n > uint64(most) {
		r.data, r.failed = nil, true
		return 0
	}
	r.data = r.data[size:]
	return int(n)
}

func (r *patchReader) shift() int {
	zigzag := r.number(4 * mostPatched)
	return zigzag>>1 ^ -(zigzag & 1)
}

func (r *patchReader) bytes(most int) (data []byte) {
	if n := r.number(most); n > len(r.data) {
		r.failed = true
	} else {
		data, r.data = r.data[:n], r.data[n:]
	}
	return data
}
