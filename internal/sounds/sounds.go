// Package sounds says how recorded sound is stored. The sound itself never passes through a log: it goes to a majority
// of members, and from there to S3 if there is one. The ledger's notes say only which of it is wanted.
//
//	a call commits a draft ─► a recorder appends chunks ─► Seal makes a file ─► a note names the file, in place of the draft
//
// A draft is committed before its first chunk, and a file is named only while its draft exists. So whatever is found in
// the store, and after that has neither a draft nor a name, will never be wanted, however slow its call is.
//
// All sound is µ-law at media.SampleRate. A recorded call has two channels, and its lengths here count the samples of both.
package sounds

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
)

const (
	// MaxLength bounds one recording. Chunks past it are refused.
	MaxLength = time.Hour
	// Takes is more than any ID's Take.
	Takes = 1_000_000_000
)

var (
	// ErrEmpty says that no sound was recorded.
	ErrEmpty = errors.New("nothing was recorded")
	// ErrLacking says that a message's file would lack sound which may wait on a server.
	ErrLacking = errors.New("some of the sound has not reached the members")
	// ErrMissing says that those who were asked have answered, and have no sound copy of a file.
	ErrMissing = errors.New("the sound file is missing or damaged")
)

// ID names one recording.
type ID struct {
	Call ident.CallID `cbor:"1,keyasint" level:"2"`
	// Take tells the call's recordings apart. A call never uses one twice.
	Take uint32 `cbor:"2,keyasint,omitempty" level:"2"`
	// Part numbers the files of a media.Track from 0. The first one's draft stands for the others too.
	Part uint32 `cbor:"3,keyasint,omitempty" level:"2"`
}

// String is the File of the recording's tap.
func (id ID) String() string {
	return media.PartName(fmt.Sprintf("%s-%d", id.Call, id.Take), int64(id.Part))
}

// File is a finished recording, which never changes.
type File struct {
	ID      ID     `cbor:"1,keyasint" level:"2"`
	Samples int    `cbor:"2,keyasint" level:"2"` // Each is a byte.
	Sum     string `cbor:"3,keyasint" level:"2"` // The first half of their SHA-256, in hexadecimal.
	// End is the offset of its chunks at which a message ends, by which late ones find their place. It is 0 if that is not known.
	End int64 `cbor:"4,keyasint,omitempty" level:"5"`
}

// Length is how long the file plays.
func (f File) Length() time.Duration {
	return time.Duration(f.Samples) * time.Second / media.SampleRate
}

// Store keeps recordings. Its methods block, and are safe for concurrent use.
type Store interface {
	// Read takes a File's name, or the ID of a recording that still has its draft.
	media.Files
	// Seal joins the chunks that are stored into a file, and returns once that is durable. Any server may repeat it.
	Seal(ctx context.Context, id ID) (File, error)
}

// Sealer is Store.Seal for a loop. It never blocks, and calls done once, within 10 s and from any goroutine.
type Sealer func(id ID, done func(File, error))
