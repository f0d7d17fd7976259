package wire

import (
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

// Kind says what a frame holds.
type Kind byte

// Frames from a client. A member serves one connection's requests in one term only, and then closes it. So the
// batches that reach the log from a connection are always the first of those sent on it.
const (
	Propose Kind = iota + 1 // An entry from Pack.
	ProposeUrgent
	Read  // A query.
	Relay // Asks a follower to pass the rest of the connection on to its leader.
)

// Frames to a client.
const (
	Result Kind = iota + 16
	News        // A Leadership, at first and at each change.
	Beat        // The member still reads or works on a request from this connection.
	Pacing      // A Pace, whenever it has changed much. Only a client whose requests are Paced gets any.
)

// Paced is set in the IDs of a client's ordinary requests, and Hurried in those of its urgent ones, unless it is older than
// Pacing. An older member only sends them back.
const (
	Paced   uint64 = 1 << 63
	Hurried uint64 = 1 << 62
)

// Pace is what a leader asks of one connection, and tells it, until the next.
type Pace struct {
	// Quiet is how much longer than BeatEvery the leader may be silent. A commit between sites would cost several beats.
	Quiet time.Duration `cbor:"1,keyasint,omitempty" level:"5"`
	// Apart is how long the client should leave between its writes, so that requests share packets.
	Apart time.Duration `cbor:"2,keyasint,omitempty" level:"5"`
	// Behind is how long ordinary batches wait for want of room, and have done so. A stall does not count.
	Behind time.Duration `cbor:"3,keyasint,omitempty" level:"5"`
}

// Frames between members.
const (
	Hello Kind = iota + 32 // The sender's quorum.Seat.
	Raft                   // A raftpb.Message. On SnapshotPath the file follows it.
	Chunk                  // Part of a snapshot's file. An empty one is the end.
	Echo                   // To be sent back.
)

// BeatEvery is how often a member shows that it still works on a request.
const BeatEvery = 15 * time.Millisecond

// Leadership is who leads, as far as one member knows.
type Leadership struct {
	Term   uint64         `cbor:"1,keyasint"`
	Leader cluster.Member `cbor:"2,keyasint"` // Zero if it knows of none.
}

// Poll answers a query from a member's own copy. It answers nil after PollFor.
const Poll probe.Method[[]byte, []byte] = "/ledger/poll"

// PollFor is how long a member holds a Poll.
const PollFor = 200 * time.Millisecond

// The first byte of an entry's data says what it holds. An entry without data changes nothing.
const (
	BatchEntry byte = iota + 1 // A batch, compressed.
	ForkEntry                  // A fork's name.
	// LevelEntry is a BatchEntry above the lowest level. Its kind stops fcf2955, which would skip the batch and go on.
	LevelEntry
)

// Pack makes an entry of a batch. The client compresses it, once for the leader's link, every disk and every memory.
func Pack(batch []byte) []byte {
	room := packingRoom.Get().(*[]byte)
	defer packingRoom.Put(room)
	*room = s2.Encode((*room)[:cap(*room)], batch)
	return append([]byte{BatchEntry}, *room...)
}

var packingRoom = sync.Pool{New: func() any { return new([]byte) }}

// Unpack returns the batch in an entry from Pack. It uses the memory of spare, an earlier batch or nil, if that has room.
func Unpack(spare, entry []byte) ([]byte, error) { return s2.Decode(spare, entry[1:]) }
