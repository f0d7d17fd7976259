package packet

import (
	"encoding/binary"
	"iter"
	"time"
)

const (
	senderReport, receiverReport = 200, 201
	// A report's blocks follow its sender's SSRC, and in a sender report that sender's times and counts (RFC 3550 §6.4.1).
	receiverHeaderSize, senderHeaderSize, blockSize = 8, 28, 24
)

// Block is what a receiver reports of one stream:
//
//	byte 0      4          5      8                  12       16            20
//	     SSRC | fraction | lost | highest sequence | jitter | last report | delay since that
type Block []byte

// SSRC returns the stream's.
func (b Block) SSRC() uint32 { return binary.BigEndian.Uint32(b) }

// Lost returns the packets missed since the stream began. Duplicates can make the field negative, which counts as none.
func (b Block) Lost() uint32 { return uint32(max(0, int32(binary.BigEndian.Uint32(b[4:])<<8)>>8)) }

// Highest returns the highest sequence number received, with its count of cycles.
func (b Block) Highest() uint32 { return binary.BigEndian.Uint32(b[8:]) }

// parts yields each part that has a sender. The last may be cut short.
func (p RTCP) parts() iter.Seq[RTCP] {
	return func(yield func(RTCP) bool) {
		for rest := p; len(rest) >= 4; {
			part := rest[:min(len(rest), 4+4*int(binary.BigEndian.Uint16(rest[2:])))]
			if rest = rest[len(part):]; len(part) >= receiverHeaderSize && !yield(part) {
				return
			}
		}
	}
}

// Blocks yields those of all its sender and receiver reports.
func (p RTCP) Blocks() iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for part := range p.parts() {
			at := receiverHeaderSize
			if part[1] == senderReport {
				at = senderHeaderSize
			} else if part[1] != receiverReport {
				continue
			}
			for end := min(len(part), at+int(part[0]&0x1f)*blockSize); at+blockSize <= end; at += blockSize {
				if !yield(Block(part[at : at+blockSize])) {
					return
				}
			}
		}
	}
}

// IsReport reports whether its first part is a sender or receiver report, and so has a block for each stream that has come.
func (p RTCP) IsReport() bool {
	return p.IsSenderReport() || len(p) >= receiverHeaderSize && p[1] == receiverReport
}

// IsSenderReport reports whether its first part is one.
func (p RTCP) IsSenderReport() bool { return len(p) >= senderHeaderSize && p[1] == senderReport }

// SetTimestamp sets a sender report's RTP timestamp.
func (p RTCP) SetTimestamp(n uint32) { binary.BigEndian.PutUint32(p[16:], n) }

// Rename replaces one SSRC by another wherever a part names it as its sender or in a report block.
func (p RTCP) Rename(old, next uint32) {
	for part := range p.parts() {
		if part.SSRC() == old {
			binary.BigEndian.PutUint32(part[4:], next)
		}
	}
	for block := range p.Blocks() {
		if block.SSRC() == old {
			binary.BigEndian.PutUint32(block, next)
		}
	}
}

// RoundTrips times the way to an end and back, by its echo of the sender reports that it was sent (RFC 3550 §6.4.1).
// It keeps two, since a report may cross the echo of the one before.
type RoundTrips [2]struct {
	stamp uint32 // The middle of its NTP time.
	at    time.Duration
}

// Sent notes a packet that goes to the end at a monotonic time.
func (r *RoundTrips) Sent(p RTCP, now time.Duration) {
	if p.IsSenderReport() {
		r[1] = r[0]
		r[0].stamp, r[0].at = binary.BigEndian.Uint32(p[10:]), now
	}
}

// Measure returns the round trip that a block of the end's shows, if it shows one. An end that rounds its delay up can
// make a short one negative.
func (r *RoundTrips) Measure(b Block, now time.Duration) (_ time.Duration, shown bool) {
	const rounding = 10 * time.Millisecond
	for _, sent := range r {
		if sent.stamp != 0 && sent.stamp == binary.BigEndian.Uint32(b[16:]) {
			trip := now - sent.at - time.Duration(binary.BigEndian.Uint32(b[20:]))*time.Second>>16
			return max(trip, time.Microsecond), trip > -rounding
		}
	}
	return 0, false
}
