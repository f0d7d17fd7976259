package music

import "math/bits"

// Both laws of G.711 code a sample as a sign, a 3-bit segment and a 4-bit step within the segment.

func muLaw(sample int16) byte {
	const bias, clip = 0x84, 0x7fff
	magnitude, sign := int(sample), 0
	if sample < 0 {
		magnitude, sign = int(^sample), 0x80
	}
	magnitude = min(magnitude+bias, clip)
	segment := bits.Len(uint(magnitude)) - 8
	return ^byte(sign | segment<<4 | magnitude>>(segment+3)&0xf)
}

func aLaw(sample int16) byte {
	const evenBits = 0x55
	magnitude, sign := int(sample), 0x80
	if sample < 0 {
		magnitude, sign = int(^sample), 0
	}
	segment := max(bits.Len(uint(magnitude))-8, 0)
	return byte(sign|segment<<4|magnitude>>max(segment+3, 4)&0xf) ^ evenBits
}
