package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"stayline/internal/base/codec"
)

// SQLite does not notice a changed bit in a row, so each stored record ends with a checksum of the bytes before it.
// That is one more field of its CBOR map, which a reader of records skips. Rows from before the checksums have none.
type seal struct {
	Sum *uint32 `cbor:"99,keyasint"`
}

// The first bytes of a CBOR map (RFC 8949 §3): the number of fields is in the first up to 23, and then in the next.
const (
	emptyMap = 0xa0
	longMap  = emptyMap + 24
)

var (
	sealKey    = []byte{0x18, 99, 0x1a} // The field's number, and the start of a 32-bit value.
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errBadSum  = errors.New("its checksum is wrong")
)

// checkSeal reports whether a record has a checksum, and fails if that is wrong.
func checkSeal(body []byte) (bool, error) {
	end := len(body) - crc32.Size
	if end < 0 || !bytes.HasSuffix(body[:end], sealKey) {
		return false, nil
	}
	if crc32.Checksum(body[:end], castagnoli) == binary.BigEndian.Uint32(body[end:]) {
		return true, nil
	}
	// The bytes may be the end of another field's value.
	if found, err := codec.Decode[seal](body); err != nil || found.Sum != nil {
		return true, errBadSum
	}
	return false, nil
}

// sealed returns a record, which must be one that decodes, with its checksum. It keeps fields that this build does not know.
func sealed(body []byte) ([]byte, error) {
	if has, err := checkSeal(body); has {
		return body, err
	}
	version, head, fields := body[0], body[1], body[2:]
	out := append(make([]byte, 0, len(body)+len(sealKey)+crc32.Size+1), version)
	switch {
	case head >= emptyMap && head < longMap-1:
		out = append(out, head+1)
	case head == longMap-1:
		out = append(out, longMap, 24)
	case head == longMap:
		out, fields = append(out, longMap, fields[0]+1), fields[1:]
	default:
		return nil, errors.New("it is not a map of fields")
	}
	out = append(append(out, fields...), sealKey...)
	return binary.BigEndian.AppendUint32(out, crc32.Checksum(out, castagnoli)), nil
}
