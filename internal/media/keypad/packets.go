package keypad

import (
	"encoding/binary"
	"strings"
)

// Event returns the payload of an event's packet, for ends that tests play. The duration is in timestamps' units.
func Event(key byte, duration uint16, ended bool) []byte {
	flags := byte(10) // The volume, in -dBm0.
	if ended {
		flags |= 0x80
	}
	return binary.BigEndian.AppendUint16([]byte{byte(strings.IndexByte(keys, key)), flags}, duration)
}
