package client

import (
	"stayline/internal/sounds"
	"stayline/internal/store/probe"
)

// What a member serves on its probe port.
const (
	AskAppend   probe.Method[Appending, Done]     = "/sounds/append"
	AskChunks   probe.Method[sounds.ID, Recorded] = "/sounds/chunks"
	AskPut      probe.Method[Putting, Done]       = "/sounds/put"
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
}

// Putting is a file to keep.
type Putting struct {
	File  sounds.File `cbor:"1,keyasint" level:"2"`
	Audio []byte      `cbor:"2,keyasint" level:"2"`
}

// Getting asks for a file. A member fetches one that has been moved to S3.
type Getting struct {
	File sounds.File `cbor:"1,keyasint" level:"2"`
}

// Got has no audio if the member has no sound copy.
type Got struct {
	Audio []byte `cbor:"1,keyasint,omitempty" level:"2"`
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
}
