package media

import (
	"context"
	"time"

	"stayline/internal/base/ident"
)

// Tap records what the end sends while no Prompt plays. To finish, the call sets Until and keeps the anchor, even after a
// hang-up, until a report is Done. An anchor that is closed or loses its Tap before that still stores what it has,
// and tells nobody.
type Tap struct {
	// File names the recording, and is the same at every holder. The call makes it from its id. Empty records nothing.
	File   string `cbor:"1,keyasint,omitempty"`
	Tenant string `cbor:"2,keyasint,omitempty"`
	// From is the time of offset 0.
	From  Instant `cbor:"3,keyasint,omitempty"`
	Until Instant `cbor:"4,keyasint,omitempty"`
}

// Taped is what one holder has recorded.
type Taped struct {
	File string `cbor:"1,keyasint,omitempty"`
	// Done says that the Tap has its Until, and that each of this holder's chunks is stored or counted in Lost.
	Done bool `cbor:"2,keyasint,omitempty"`
	// Stored is the length of the chunks that are stored. Lost is that of those which it could not keep until a full or hung store took them.
	Stored time.Duration `cbor:"3,keyasint,omitempty"`
	Lost   time.Duration `cbor:"4,keyasint,omitempty"`
	// Spoke is the offset at which the end was last louder than a quiet line; 0 if this holder has not heard that.
	Spoke time.Duration `cbor:"5,keyasint,omitempty"`
}

const (
	// SampleRate is that of chunks and files, which have one byte of µ-law for each sample.
	SampleRate = 8000
	// ChunkTime is the most audio in a chunk. It leaves the rest of a second for late packets and the store.
	ChunkTime = 800 * time.Millisecond
	// StoreTime is how long a working store may take over a chunk. It outlasts an election.
	StoreTime = 10 * time.Second
	// SilencesPart of a Tap's File has a chunk without audio for each second in which its holder had nothing left to store.
	// So a caller's silence leaves a trace, and is not taken for sound that waits on a lost server.
	SilencesPart = 1
)

// Chunk is a stretch of a recording. File, Epoch, Holder and Offset name it, and the same name always has the same audio.
// A recording is its chunks, each at its offset. They may overlap, and between them is silence.
// One without audio is an end mark: its holder stopped recording at its offset, and has nothing left to offer.
type Chunk struct {
	Tenant, File string
	Call         ident.CallID
	Epoch        ident.Epoch
	Holder       ident.Incarnation // An address may move while the call's epoch stays.
	Offset       int64             // In samples.
	Audio        []byte
}

// Files is the store of recordings. Its methods may block, and are called from many goroutines.
type Files interface {
	// Put returns nil once the chunk would outlive the loss of any disk. It may be repeated. In a drain a recording's last
	// holder may report Done a moment before the one before it has stored its last chunk.
	Put(ctx context.Context, chunk Chunk) error
	// Read returns a whole recording.
	Read(ctx context.Context, tenant, file string) ([]byte, error)
}

// Spool is a server's own disk, for the chunks that Files is slow to take.
type Spool interface {
	// Keep does not block, and returns nil if it has no room. The chunk is kept until it is part of a stored file.
	// release ends the caller's own offers, and left says that Files has not taken it.
	Keep(chunk Chunk) (release func(left bool))
}
