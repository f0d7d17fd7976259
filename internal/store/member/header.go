package member

import (
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"

	"stayline/internal/base/codec"
)

// A log's history begins at its founding, and another at each force. A member is forced alone, and all others then join
// with new disks. So a disk's history changes only when that disk is forced, and a header beside the log can name it.
// Releases without headers ignore the file, and their disks get a name from their terms.

const (
	headerFile = "history"
	// forceLeap puts a forced history's terms above all that the members left behind can have reached.
	forceLeap = 1 << 20
)

// era names a history among those of one founding, which has 0. It is also the history's terms divided by forceLeap.
type era uint64

func eraOf(term uint64) era { return era(term / forceLeap) }

func (e era) firstTerm() uint64 { return uint64(e) * forceLeap }

// history is what a header says.
type history struct {
	// Founding is the cluster ID in the root's own log. It ties a ledger that a force began to the one that was lost.
	Founding uint64 `cbor:"210,keyasint,omitempty" level:"1"`
	// Cluster is SeatBook's, if the disk was made with a header. It outlasts foundings, as call records do.
	Cluster string `cbor:"211,keyasint,omitempty" level:"1"`
	Name    era    `cbor:"212,keyasint,omitempty" level:"1"`
	// Known has the histories that its forces knew of, and began.
	Known []era `cbor:"213,keyasint,omitempty" level:"1"`
	// Blind is the last that was begun with no way to say what it knew. It counts as having known every lower one.
	Blind era `cbor:"214,keyasint,omitempty" level:"1"`
}

// leftBehind reports whether the history was forced away from another. Since it must have known that one, no clock decides.
func (h history) leftBehind(other history) bool {
	return h.Name > other.Name && (other.Name == 0 || other.Name <= h.Blind || slices.Contains(h.Known, other.Name))
}

// at returns the history of a log that has this header and ends in a term. A force counts once the log has an entry of it.
func (h history) at(term uint64) history {
	if reached := eraOf(term); reached > h.Name {
		if h.Name = reached; !slices.Contains(h.Known, reached) {
			h.Blind = reached
		}
	}
	return h
}

// fork begins a history that leaves this one and others behind. The time only keeps two forces of one image apart.
func (h history) fork(others []history, now time.Time) history {
	known := append(slices.Clone(h.Known), h.Name)
	for _, other := range others {
		known, h.Blind = append(append(known, other.Known...), other.Name), max(h.Blind, other.Blind)
	}
	if h.Name = era(max(now.Unix(), 0)); h.Name <= slices.Max(known) {
		h.Name = slices.Max(known) + 1 + era(now.Nanosecond()/int(time.Microsecond))
	}
	h.Known = slices.Compact(slices.Sorted(slices.Values(append(known, h.Name))))
	return h
}

type header struct {
	History []byte `cbor:"210,keyasint,omitempty" level:"1"`
	Sum     uint32 `cbor:"211,keyasint,omitempty" level:"1"` // A flipped bit must not pass for a force.
}

func writeHeader(dir string, h history) error {
	encoded := codec.Encode(h)
	return writeNote(filepath.Join(dir, headerFile), header{encoded, crc32.ChecksumIEEE(encoded)})
}

// readHeader takes a damaged header for a missing one.
func readHeader(dir string) (h history) {
	var found header
	if readNote(filepath.Join(dir, headerFile), &found) == nil && found.Sum == crc32.ChecksumIEEE(found.History) {
		h, _ = codec.Decode[history](found.History) // It fails if there is none.
	}
	return h
}
