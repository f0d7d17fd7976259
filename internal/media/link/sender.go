package link

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/media/engine"
)

const (
	// bundleSize fits an MTU of 1,300, and so passes the usual tunnels between sites whole. It holds six packets of G.711.
	bundleSize = 1300 - 20 - 8
	// maxTrain is the most bundles for one server that pass through the kernel as one (UDP segmentation offload).
	// Crossing it costs far more than the bytes do.
	maxTrain = 16
)

// Sender bundles entries for one goroutine.
type Sender struct {
	link    *Link
	fd      int
	allowed func() bool
	// The nonce. It starts at random, because a cluster restored from a backup may repeat an incarnation's number.
	stream  uint32
	counter uint64
	open    map[ident.Incarnation]*train
	spare   []*train
}

// train is the bundles for one server, end to end. All but the last are sealed, and padded to bundleSize.
// An entry that is too long for that has a train and a longer bundle to itself.
type train struct {
	to     Peer
	last   int // Where the last begins.
	buffer []byte
}

// NewSender returns a sender that asks allowed just before each send, and drops what it may not send.
func (l *Link) NewSender(allowed func() bool) *Sender {
	number := l.senders.Add(1)
	return &Sender{
		link: l, fd: l.out[int(number)%len(l.out)], allowed: allowed,
		stream: rand.Uint32()<<8 | number, counter: rand.Uint64() >> 1, open: map[ident.Incarnation]*train{},
	}
}

// Send copies the entry into the peer's train, which leaves when it is full or at Flush.
func (s *Sender) Send(to Peer, e *Entry) {
	if e.size() > entryHeaderSize+MaxPacket {
		engine.Oversize.Inc()
		return
	}
	t := s.open[to.Incarnation]
	if t == nil {
		if last := len(s.spare) - 1; last >= 0 {
			t, s.spare = s.spare[last], s.spare[:last]
		} else {
			t = new(train)
		}
		t.to, s.open[to.Incarnation] = to, t
		t.begin(0)
	}
	switch end, needed := t.last+bundleSize, e.size()+tagSize; {
	case len(t.buffer)+needed <= end || len(t.buffer) == headerSize:
	case end == maxTrain*bundleSize || headerSize+needed > bundleSize || len(t.buffer)+tagSize > end:
		s.send(t)
		t.begin(0)
	default:
		t.buffer = append(t.buffer, make([]byte, end-tagSize-len(t.buffer))...)
		s.seal(t)
		t.begin(end)
	}
	t.buffer = e.appendTo(t.buffer)
}

func (t *train) begin(at int) {
	t.last, t.buffer = at, slices.Grow(t.buffer[:at], bundleSize)[:at+headerSize]
}

// Holds reports whether anything waits for Flush.
func (s *Sender) Holds() bool { return len(s.open) > 0 }

// Flush sends every train.
func (s *Sender) Flush() {
	for _, t := range s.open {
		s.send(t)
		s.spare = append(s.spare, t)
	}
	clear(s.open)
}

// seal gives the last bundle its header, and encrypts it in place.
func (s *Sender) seal(t *train) {
	header := t.buffer[t.last : t.last+1]
	header[0] = version
	header = binary.BigEndian.AppendUint64(header, uint64(s.link.self))
	header = binary.BigEndian.AppendUint64(header, uint64(t.to.Incarnation))
	header = binary.BigEndian.AppendUint32(header, s.stream)
	s.counter++
	header = binary.BigEndian.AppendUint64(header, s.counter)
	entries := t.buffer[t.last+headerSize:]
	s.link.cipher.Seal(entries[:0], header[nonceAt:], entries, header[:nonceAt])
	t.buffer = t.buffer[:len(t.buffer)+tagSize]
}

func (s *Sender) send(t *train) {
	s.seal(t)
	size := bundleSize
	if t.last == 0 {
		size = len(t.buffer)
	} else if s.allowed() && engine.SendSegments(s.fd, t.buffer, size, t.to.Port) {
		return
	}
	// The kernel refuses a train whose bundles it would have to fragment, as in a tunnel.
	for bundle := range slices.Chunk(t.buffer, size) {
		if s.allowed() {
			engine.SendTo(s.fd, bundle, t.to.Port)
		} else {
			engine.Withheld.Inc()
		}
	}
}
