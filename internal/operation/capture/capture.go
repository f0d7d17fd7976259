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
	// A segment is encoded messages behind their lengths. It only grows, so a reader needs no lock for its copy
	// of the slice, and it holds no pointers for the collector to scan.
	segments [][]byte
	exports  chan<- []byte
}

// Record copies the message, and never blocks for long.
func (r *Recorder) Record(m Message) {
	if r == nil {
		return
	}
	encoded := codec.Encode(m)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.segments) == 0 || len(r.segments[len(r.segments)-1])+4+len(encoded) > segmentSize {
		if len(r.segments) == maxSegments {
			r.segments = slices.Delete(r.segments, 0, 1)
		}
		r.segments = append(r.segments, make([]byte, 0, segmentSize))
	}
	last := &r.segments[len(r.segments)-1]
	*last = append(binary.LittleEndian.AppendUint32(*last, uint32(len(encoded))), encoded...)
	if r.exports != nil {
		select {
		case r.exports <- encoded:
		default:
			hepDropped.Inc()
		}
	}
}

// Messages returns what is left of a call's messages, oldest first and without secrets.
func (r *Recorder) Messages(call ident.CallID) (messages []Message) {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	segments := slices.Clone(r.segments)
	r.mu.Unlock()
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
