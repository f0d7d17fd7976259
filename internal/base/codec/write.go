package codec

import (
	"encoding/binary"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"time"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// An item begins with a major type in three bits. The other five are its argument, or say how long that is (RFC 8949 §3).
const (
	majorUnsigned byte = iota << 5
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple

	maxInline = 23

	itemFalse   = majorSimple | 20
	itemTrue    = majorSimple | 21
	itemNull    = majorSimple | 22
	itemFloat64 = majorSimple | 27
)

func appendHead(out []byte, major byte, n uint64) []byte {
	if n <= maxInline {
		return append(out, major|byte(n))
	}
	return appendLongHead(out, major, n)
}

func appendLongHead(out []byte, major byte, n uint64) []byte {
	switch {
	case n <= math.MaxUint8:
		return append(out, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(out, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(out, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(out, major|27), n)
}

func appendValue(out []byte, value any) []byte {
	if value == nil {
		return append(out, itemNull)
	}
	l := layoutOf(reflect.TypeOf(value))
	switch held := (*[2]unsafe.Pointer)(unsafe.Pointer(&value))[1]; {
	case l.kind == pointer:
		return l.elem.appendOrNull(out, held)
	case l.size > wordSize: // An interface holds the address of such a value. A smaller one may be held in its place.
		return l.append(out, held)
	}
	return append(out, must(encoder.Marshal(value))...)
}

// append writes the value at p.
func (l *layout) append(out []byte, p unsafe.Pointer) []byte {
	switch l.kind {
	case boolean:
		return append(out, itemFalse+*(*byte)(p))
	case unsigned:
		return appendHead(out, majorUnsigned, load(p, l.size))
	case signed:
		spare := 64 - 8*l.size
		n := int64(load(p, l.size)) << spare >> spare
		if n < 0 {
			return appendHead(out, majorNegative, uint64(^n))
		}
		return appendHead(out, majorUnsigned, uint64(n))
	case text:
		s := *(*string)(p)
		return append(appendHead(out, majorText, uint64(len(s))), s...)
	case float:
		return appendFloat(out, *(*float64)(p))
	case octets, list:
		return l.appendSlice(out, *(*sliceHeader)(p))
	case octetArray, array:
		return l.appendSlice(out, sliceHeader{data: p, len: l.typ.Len()})
	case instant:
		return appendTime(out, (*time.Time)(p))
	case address:
		return setLength(must((*netip.Addr)(p).AppendBinary(append(out, majorBytes))), len(out))
	case addressPort:
		return setLength(must((*netip.AddrPort)(p).AppendBinary(append(out, majorBytes))), len(out))
	case pointer:
		return l.elem.appendOrNull(out, *(*unsafe.Pointer)(p))
	case keyed:
		return l.appendKeyed(out, p)
	case positional:
		out = appendHead(out, majorArray, uint64(len(l.fields)))
		for i := range l.fields {
			out = l.fields[i].append(out, unsafe.Add(p, l.fields[i].offset))
		}
		return out
	case marshaler:
		value := l.at(p)
		if part, is := value.(Part); is {
			return part.AppendCBOR(out)
		}
		return append(out, must(value.(cbor.Marshaler).MarshalCBOR())...)
	default:
		return append(out, must(encoder.Marshal(l.at(p)))...)
	}
}

// at returns p with its type.
func (l *layout) at(p unsafe.Pointer) any { return reflect.NewAt(l.typ, p).Interface() }

func (l *layout) appendOrNull(out []byte, p unsafe.Pointer) []byte {
	if p == nil {
		return append(out, itemNull)
	}
	return l.append(out, p)
}

func (l *layout) appendSlice(out []byte, s sliceHeader) []byte {
	switch {
	case s.data == nil:
		return append(out, itemNull)
	case l.elem == nil:
		return append(appendHead(out, majorBytes, uint64(s.len)), unsafe.Slice((*byte)(s.data), s.len)...)
	}
	out = appendHead(out, majorArray, uint64(s.len))
	for i := range uintptr(s.len) {
		out = l.elem.append(out, unsafe.Add(s.data, i*l.elem.size))
	}
	return out
}

func (l *layout) appendKeyed(out []byte, p unsafe.Pointer) []byte {
	head, count := len(out), 0
	out = append(out, majorMap)
	for i := range l.fields {
		if f := &l.fields[i]; !f.omitted(p) {
			out = f.append(appendHead(out, majorUnsigned, f.key), unsafe.Add(p, f.offset))
			count++
		}
	}
	return setArgument(out, head, count)
}

// setLength gives the string that begins at head, and runs to the end, its length.
func setLength(out []byte, head int) []byte { return setArgument(out, head, len(out)-head-1) }

// setArgument completes a head that was written as one byte, before its argument was known.
func setArgument(out []byte, head, n int) []byte {
	if n <= maxInline {
		out[head] |= byte(n)
		return out
	}
	var long [9]byte
	return slices.Replace(out, head, head+1, appendLongHead(long[:0], out[head], uint64(n))...)
}

// maxNanoSeconds is how far from 1970 a count of nanoseconds reaches.
const maxNanoSeconds = math.MaxInt64/int64(time.Second) - 2

// appendTime writes seconds since 1970, rounded to the microsecond.
func appendTime(out []byte, t *time.Time) []byte {
	if t.IsZero() {
		return append(out, itemNull)
	}
	seconds := t.Unix()
	if seconds < -maxNanoSeconds || seconds > maxNanoSeconds {
		return append(out, must(encoder.Marshal(t))...)
	}
	nanoseconds := seconds*1e9 + int64(t.Nanosecond()+500)/1000*1000
	return appendFloat(out, float64(nanoseconds)/1e9)
}

func appendFloat(out []byte, f float64) []byte {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return append(out, must(encoder.Marshal(f))...)
	}
	return binary.BigEndian.AppendUint64(append(out, itemFloat64), math.Float64bits(f))
}
