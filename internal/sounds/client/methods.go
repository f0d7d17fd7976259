package client

import (
	"hash/crc32"
	"time"

	"stayline/internal/media"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/store/probe"
)

// What a member serves on its probe port.
const (
	AskAppend   probe.Method[Appending, Done]     = "/sounds/append"
	AskChunks   probe.Method[sounds.ID, Recorded] = "/sounds/chunks"
	AskOthers   probe.Method[Having, Recorded]    = "/sounds/other-chunks" // A build of level 2 does not serve it.
	AskPut      probe.Method[Putting, Done]       = "/sounds/put"
	AskMake     probe.Method[Making, Made]        = "/sounds/make" // It needs level 4.
	AskGet      probe.Method[Getting, Got]        = "/sounds/get"
	AskStanding probe.Method[Inquiry, Standing]   = "/sounds/standing"
)

// Done is an answer with nothing to tell.
type Done struct{}

// Appending is a chunk to keep.
type Appending struct {
	ID    sounds.ID    `cbor:"1,keyasint" level:"2"`
	Chunk sounds.Chunk `cbor:"2,keyasint" level:"2"`
}

// Recorded has one member's chunks of a recording.
type Recorded struct {
	Chunks []sounds.Chunk `cbor:"1,keyasint,omitempty" level:"2"`
	// Partial says that the member has still to copy what was stored without it.
	Partial bool `cbor:"2,keyasint,omitempty" level:"3"`
	// Omitted counts the bytes of sound that are left out, because the asker has them.
	Omitted int `cbor:"3,keyasint,omitempty" level:"4"`
}

// Size counts the bytes of sound that the member has.
func (r Recorded) Size() int {
	bytes := r.Omitted
	for _, chunk := range r.Chunks {
		bytes += len(chunk.Audio)
	}
	return bytes
}

// Having asks for the chunks of a recording that the asker does not have.
type Having struct {
	ID sounds.ID `cbor:"1,keyasint" level:"3"`
	// Sums has the offset and the checksum of each that it has.
	Sums []uint64 `cbor:"2,keyasint,omitempty" level:"3"`
}

// Add notes chunks as had, and returns those that are new.
func (h *Having) Add(chunks []sounds.Chunk) (added []sounds.Chunk) {
	had := map[uint64]bool{}
	for _, sum := range h.Sums {
		had[sum] = true
	}
	for _, chunk := range chunks {
		if sum := uint64(chunk.Offset)<<32 | uint64(crc32.ChecksumIEEE(chunk.Audio)); !had[sum] {
			had[sum], h.Sums, added = true, append(h.Sums, sum), append(added, chunk)
		}
	}
	return added
}

// Putting is a file to keep.
type Putting struct {
	File  sounds.File `cbor:"1,keyasint" level:"2"`
	Audio []byte      `cbor:"2,keyasint" level:"2"`
}

// Making asks a member to make a part of a call's recording from its own chunks.
type Making struct {
	File  sounds.File     `cbor:"1,keyasint" level:"4"`
	Draft recording.Draft `cbor:"2,keyasint" level:"4"`
	// At is the time of the draft's assembly.
	At media.Instant `cbor:"3,keyasint" level:"4"`
}

// Assembly returns the one that gives the file.
func (m *Making) Assembly() *recording.Assembly { return m.Draft.Assemble(time.UnixMilli(int64(m.At))) }

// Made answers a Making.
type Made struct {
	// Stored is false if the member's chunks give another file.
	Stored bool `cbor:"1,keyasint,omitempty" level:"4"`
}

// Getting asks for a file. A member fetches one that has been moved to S3.
type Getting struct {
	File sounds.File `cbor:"1,keyasint" level:"2"`
	// Near asks it not to wait for S3.
	Near bool `cbor:"2,keyasint,omitempty" level:"3"`
}

// Got has no audio if the member has no sound copy.
type Got struct {
	Audio []byte `cbor:"1,keyasint,omitempty" level:"2"`
	// Moved says that the ledger has the file in S3.
	Moved bool `cbor:"2,keyasint,omitempty" level:"3"`
}

// Inquiry asks how a member stands.
type Inquiry struct {
	// Removal, if set, names a removal that relies on the answer. The member then reads all of its files first.
	Removal string `cbor:"1,keyasint,omitempty" level:"2"`
}

// Standing answers an Inquiry.
type Standing struct {
	// Takes says that its disk works, and has room for new recordings.
	Takes bool `cbor:"1,keyasint,omitempty" level:"2"`
	// Whole says that it has checked its files for the removal, and holds each that any live member does.
	Whole bool `cbor:"2,keyasint,omitempty" level:"2"`
	// Unfit says that its disk is full or fails, and is not only slow.
	Unfit bool `cbor:"3,keyasint,omitempty" level:"3"`
}
