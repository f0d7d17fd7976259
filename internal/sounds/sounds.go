// Package sounds says how recorded sound is stored. The sound itself never passes through a log: it goes to a majority
// of members, or to S3. The ledger's notes say only which of it is wanted.
//
//	a call commits a draft ─► a recorder appends chunks ─► Seal makes a file ─► a note names the file, in place of the draft
//
// A draft is committed before its first chunk, and a file is named only while its draft exists. So whatever is found in
// the store, and after that has neither a draft nor a name, will never be wanted, however slow its call is.
//
// All sound is 16-bit samples of one channel.
package sounds

import (
	"errors"
	"fmt"
	"time"

	"stayline/internal/base/ident"
)

const (
	// Rate is in samples a second.
	Rate = 8000
	// MaxLength bounds one recording. Chunks past it are dropped.
	MaxLength = time.Hour
)

// ErrEmpty says that no sound was recorded.
var ErrEmpty = errors.New("nothing was recorded")

// ID names one recording.
type ID struct {
	Call ident.CallID `cbor:"1,keyasint" level:"2"`
	// Take tells the call's recordings apart. A call never uses one twice.
	Take uint32 `cbor:"2,keyasint,omitempty" level:"2"`
}

func (id ID) String() string { return fmt.Sprintf("%s-%d", id.Call, id.Take) }

// Chunk is about a second of a recording.
type Chunk struct {
	ID ID
	// Epoch is the call's. Where chunks overlap, the one of the later epoch counts.
	Epoch ident.Epoch
	// Offset is in samples from the recording's start. What no chunk covers is silence.
	Offset  int
	Samples []int16
	// Last says that the recording was stopped here. Such a chunk may have no samples.
	Last bool
}

// File is a finished recording, which never changes.
type File struct {
	ID      ID     `cbor:"1,keyasint" level:"2"`
	Samples int    `cbor:"2,keyasint" level:"2"`
	Sum     string `cbor:"3,keyasint" level:"2"` // The first half of the SHA-256 of its WAV, in hexadecimal.
}

// Length is how long the file plays.
func (f File) Length() time.Duration { return time.Duration(f.Samples) * time.Second / Rate }

// Store keeps recordings. Its methods are safe for concurrent use and never block, so a store that is full or hung
// delays no call. Each done is called once, within 10 s, from any goroutine, and must not block.
type Store interface {
	// Append keeps the samples, and stores a recording's chunks in order, trying until it can. Past a bound it drops them.
	Append(Chunk)
	// Seal joins the chunks into a file, and returns once that is durable. It waits about 2 s for a Last chunk, so it may
	// be called as soon as the recorder has been told to stop. It may be called again, by any server.
	Seal(id ID, done func(File, error))
	// Load returns a file's samples, which must not be changed.
	Load(file File, done func([]int16, error))
}
