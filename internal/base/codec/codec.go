// Package codec encodes stored values and messages between nodes: one byte of format version, then CBOR.
// Fields are tagged `cbor:"N,keyasint"`; a reader skips numbers that it does not know, so adding a field
// needs no new version.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Version is the format that this build writes. It reads format 1 too, whose values are the same. A build of format 1
// keeps calls in another place, and the number is what makes it refuse this one's cluster.
const Version = 2

var (
	encoder = must(cbor.EncOptions{Time: cbor.TimeUnixMicro, Sort: cbor.SortBytewiseLexical}.UserBufferEncMode())
	buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	// SIP headers are bytes from the network, and need not be valid UTF-8.
	decoder = must(cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24}.DecMode())
)

// Encode panics on a type that CBOR cannot hold, which is a programming error.
func Encode(value any) []byte {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	buffer.WriteByte(Version)
	must(buffer, encoder.MarshalToBuffer(value, buffer))
	return bytes.Clone(buffer.Bytes())
}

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

// EncodePart is for the MarshalCBOR of a type that is stored inside another, in a form of its own.
func EncodePart(value any) ([]byte, error) { return encoder.Marshal(value) }

// DecodePart is for its UnmarshalCBOR.
func DecodePart[T any](data []byte) (value T, err error) {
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
