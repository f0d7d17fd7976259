package codec

import (
	"math"
	"net/netip"
	"reflect"
	"time"
	"unsafe"
)

// The limits on what is read.
const (
	maxDepth = 32
	maxItems = 1 << 24
)

// reader takes CBOR as this package writes it: with lengths, without tags, and with keys in order. Each method reports
// false at anything else, whether that is wrong or only unusual.
type reader struct {
	data  []byte
	next  int
	depth int
}

func (r *reader) left() uint64 { return uint64(len(r.data) - r.next) }

func (r *reader) head() (major byte, n uint64, ok bool) {
	if r.next >= len(r.data) {
		return 0, 0, false
	}
	first := r.data[r.next]
	r.next++
	if major, n = first&^31, uint64(first&31); n <= maxInline {
		return major, n, true
	}
	size := uint64(1) << (n - maxInline - 1)
	if size > min(8, r.left()) {
		return 0, 0, false
	}
	n = 0
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return major, n, true
}

func (r *reader) take(n uint64) []byte {
	start := r.next
	r.next += int(n)
	return r.data[start:r.next]
}

// peek reports whether the next item begins with that byte.
func (r *reader) peek(first byte) bool { return r.next < len(r.data) && r.data[r.next] == first }

// accept takes an item of one byte, if that is next.
func (r *reader) accept(item byte) bool {
	found := r.peek(item)
	if found {
		r.next++
	}
	return found
}

// enter begins an array or a map, and returns its length. The caller lowers depth at its end.
func (r *reader) enter(want byte) (int, bool) {
	major, n, ok := r.head()
	r.depth++
	return int(n), ok && major == want && n <= min(r.left(), maxItems) && r.depth <= maxDepth
}

// value reads into the zero value at p.
func (r *reader) value(l *layout, p unsafe.Pointer) bool {
	if start := r.next; l.kind == other || l.kind == marshaler {
		return r.skip() && decoder.Unmarshal(r.data[start:r.next], l.at(p)) == nil
	}
	if r.accept(itemNull) {
		return true
	}
	switch l.kind {
	case boolean:
		*(*bool)(p) = r.accept(itemTrue)
		return *(*bool)(p) || r.accept(itemFalse)
	case unsigned, signed:
		return r.integer(l, p)
	case float:
		return r.float((*float64)(p))
	case array:
		n, ok := r.enter(majorArray)
		return ok && n == l.typ.Len() && r.elements(l.elem, p, n)
	case instant:
		return r.time((*time.Time)(p))
	case pointer:
		target := reflect.New(l.elem.typ).UnsafePointer()
		*(*unsafe.Pointer)(p) = target
		return r.value(l.elem, target)
	case list:
		return r.list(l, p)
	case keyed:
		return r.keyed(l.fields, p)
	case positional:
		return r.positional(l.fields, p)
	default:
		return r.string(l, p)
	}
}

func (r *reader) integer(l *layout, p unsafe.Pointer) bool {
	major, n, ok := r.head()
	bits := 8 * l.size
	if l.kind == signed {
		bits--
	}
	if !ok || n>>bits != 0 || major != majorUnsigned && (major != majorNegative || l.kind != signed) {
		return false
	}
	if major == majorNegative {
		n = ^n
	}
	switch l.size {
	case 1:
		*(*uint8)(p) = uint8(n)
	case 2:
		*(*uint16)(p) = uint16(n)
	case 4:
		*(*uint32)(p) = uint32(n)
	default:
		*(*uint64)(p) = n
	}
	return true
}

func (r *reader) string(l *layout, p unsafe.Pointer) bool {
	want := majorBytes
	if l.kind == text {
		want = majorText
	}
	major, n, ok := r.head()
	if !ok || major != want || n > r.left() {
		return false
	}
	switch content := r.take(n); l.kind {
	case octetArray:
		copy(unsafe.Slice((*byte)(p), l.size), content)
	case text:
		*(*string)(p) = string(content)
	case address:
		return (*netip.Addr)(p).UnmarshalBinary(content) == nil
	case addressPort:
		return (*netip.AddrPort)(p).UnmarshalBinary(content) == nil
	default:
		copied := make([]byte, len(content))
		copy(copied, content)
		*(*[]byte)(p) = copied
	}
	return true
}

func (r *reader) float(f *float64) bool {
	is := r.peek(itemFloat64)
	_, bits, ok := r.head()
	*f = math.Float64frombits(bits)
	return is && ok
}

func (r *reader) time(t *time.Time) bool {
	var f float64
	ok := r.float(&f)
	seconds, fraction := math.Modf(f)
	*t = time.Unix(int64(seconds), int64(fraction*1e9))
	return ok && math.Abs(seconds) < 1<<62
}

func (r *reader) list(l *layout, p unsafe.Pointer) bool {
	n, ok := r.enter(majorArray)
	if !ok {
		return false
	}
	s := (*sliceHeader)(p)
	reflect.NewAt(l.typ, p).Elem().Grow(max(n, 1)) // An empty list is not nil.
	s.len, s.cap = n, n
	return r.elements(l.elem, s.data, n)
}

// elements reads the rest of an array that has been entered.
func (r *reader) elements(elem *layout, first unsafe.Pointer, n int) bool {
	for i := range uintptr(n) {
		if !r.value(elem, unsafe.Add(first, i*elem.size)) {
			return false
		}
	}
	r.depth--
	return true
}

func (r *reader) keyed(fields []field, p unsafe.Pointer) bool {
	n, ok := r.enter(majorMap)
	var last uint64
	for i := 0; ok && i < n; i++ {
		major, key, whole := r.head()
		if !whole || major != majorUnsigned || key > math.MaxInt32 || i > 0 && key <= last {
			return false
		}
		for last = key; len(fields) > 0 && fields[0].key < key; {
			fields = fields[1:]
		}
		if len(fields) > 0 && fields[0].key == key {
			ok = r.value(fields[0].layout, unsafe.Add(p, fields[0].offset))
		} else {
			ok = r.skip()
		}
	}
	r.depth--
	return ok
}

func (r *reader) positional(fields []field, p unsafe.Pointer) bool {
	n, ok := r.enter(majorArray)
	ok = ok && n == len(fields)
	for i := 0; ok && i < n; i++ {
		ok = r.value(fields[i].layout, unsafe.Add(p, fields[i].offset))
	}
	r.depth--
	return ok
}

func (r *reader) skip() bool {
	start := r.next
	major, n, ok := r.head()
	switch {
	case !ok || major == majorTag || r.data[start] == majorSimple|24:
		return false
	case major == majorBytes || major == majorText:
		if ok = n <= r.left(); ok {
			r.take(n)
		}
	case major == majorArray || major == majorMap:
		r.next = start
		return r.skipItems(major)
	}
	return ok
}

func (r *reader) skipItems(major byte) bool {
	n, ok := r.enter(major)
	for ; ok && n > 0; n-- {
		ok = r.skip() && (major == majorArray || r.skip())
	}
	r.depth--
	return ok
}
