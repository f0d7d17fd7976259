// Package capture keeps a node's most recent SIP messages for `stayline trace`, and mirrors them to a HEP collector.
package capture

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

// The recorder keeps about 16 MB, and then forgets its oldest segment.
const (
	segmentSize = 256 << 10
	maxSegments = 64
)

// Message is one SIP message of a call, as its owner sent or received it.
type Message struct {
	Call  ident.CallID `cbor:"1,keyasint"`
	Epoch ident.Epoch  `cbor:"2,keyasint"`
	At    time.Time    `cbor:"3,keyasint"`
	Sent  bool         `cbor:"4,keyasint,omitempty"`
	Flow  sip.Flow     `cbor:"5,keyasint"`
	Data  []byte       `cbor:"6,keyasint"`
}

// Recorder lasts as long as the node. Its zero value is ready, and a nil one records nothing.
type Recorder struct {
	mu sync.Mutex
	// A segment is encoded messages behind their lengths. It only grows while it is read, so a reader needs no lock
	// for its copy of the slice, and it holds no pointers for the collector to scan.
	segments [][]byte
	readers  int // While there are none, the oldest segment becomes the newest.
	exports  chan<- []byte
	// Room for the message that is being recorded.
	message Message
	encoded []byte
}

// Record copies the message, and never blocks for long.
func (r *Recorder) Record(m Message) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.message = m
	encoded := codec.Append(r.encoded[:0], &r.message)
	r.message, r.encoded = Message{}, encoded
	if len(r.segments) == 0 || len(r.segments[len(r.segments)-1])+4+len(encoded) > segmentSize {
		r.addSegment()
	}
	last := &r.segments[len(r.segments)-1]
	*last = append(binary.LittleEndian.AppendUint32(*last, uint32(len(encoded))), encoded...)
	if r.exports != nil {
		select {
		case r.exports <- bytes.Clone(encoded):
		default:
			hepDropped.Inc()
		}
	}
}

func (r *Recorder) addSegment() {
	var segment []byte
	if len(r.segments) == maxSegments {
		if r.readers == 0 {
			segment = r.segments[0][:0]
		}
		r.segments = slices.Delete(r.segments, 0, 1)
	}
	r.segments = append(r.segments, slices.Grow(segment, segmentSize))
}

// read returns the segments, which stay as they are until done is called.
func (r *Recorder) read() (segments [][]byte, done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readers++
	return slices.Clone(r.segments), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.readers--
	}
}

// Messages returns what is left of a call's messages, oldest first and without secrets.
func (r *Recorder) Messages(call ident.CallID) (messages []Message) {
	if r == nil {
		return nil
	}
	segments, done := r.read()
	defer done()
	for _, rest := range segments {
		for len(rest) > 0 {
			encoded := rest[4:][:binary.LittleEndian.Uint32(rest)]
			rest = rest[4+len(encoded):]
			if bytes.Contains(encoded, []byte(call)) {
				if m := decode(encoded); m.Call == call {
					messages = append(messages, m)
				}
			}
		}
	}
	return messages
}

func decode(encoded []byte) Message {
	m, _ := codec.Decode[Message](encoded) // Record encoded it.
	mask(m.Data)
	return m
}
