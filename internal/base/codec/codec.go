// Package codec encodes stored values and messages between nodes: one byte of format version, then CBOR.
// Fields are tagged `cbor:"N,keyasint"`; a reader skips numbers that it does not know, so adding a field
// needs no new version.
//
// The CBOR library defines the format. Calls are saved and passed on too often for its reflection, so the types that they are
// made of are written and read here, by offset. test/fields checks that the two agree in every byte.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// Version is the format that this build writes. It reads format 1 too, whose values are the same. A build of format 1
// keeps calls in another place, and the number is what makes it refuse this one's cluster.
const Version = 2

var (
	encoder = must(cbor.EncOptions{Time: cbor.TimeUnixMicro, Sort: cbor.SortBytewiseLexical}.EncMode())
	buffers = sync.Pool{New: func() any { return new([]byte) }}
	// SIP headers are bytes from the network, and need not be valid UTF-8.
	decoder = must(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxNestedLevels: maxDepth, MaxArrayElements: maxItems, MaxMapPairs: maxItems}.DecMode())
)

// Encode panics on a type that CBOR cannot hold, which is a programming error.
func Encode(value any) []byte {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = Append((*buffer)[:0], value)
	return bytes.Clone(*buffer)
}

// Append is Encode into the caller's buffer.
func Append(out []byte, value any) []byte { return appendValue(append(out, Version), value) }

// Decode reads what Encode wrote.
func Decode[T any](data []byte) (T, error) {
	var value T
	if len(data) == 0 {
		return value, errors.New("empty value")
	}
	if data[0] == 0 || data[0] > Version {
		return value, fmt.Errorf("format version %d, but this build reads up to %d", data[0], Version)
	}
	return DecodePart[T](data[1:])
}

// Part is a type that is stored inside another, in a form of its own. It writes that without a buffer in between.
type Part interface {
	cbor.Marshaler
	AppendCBOR(out []byte) []byte
}

// AppendPart is for its AppendCBOR.
func AppendPart(out []byte, form any) []byte { return appendValue(out, form) }

// DecodePart is for its UnmarshalCBOR.
func DecodePart[T any](data []byte) (value T, err error) {
	if r := (reader{data: data}); r.value(layoutOf(reflect.TypeFor[T]()), unsafe.Pointer(&value)) && r.left() == 0 {
		return value, nil
	}
	// The library reads any other spelling, and names what is wrong.
	value = *new(T)
	err = decoder.Unmarshal(data, &value)
	return value, err
}

// Same reports whether two values that Encode wrote are equal, in whichever formats.
func Same(a, b []byte) bool { return len(a) > 0 && len(b) > 0 && bytes.Equal(a[1:], b[1:]) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
