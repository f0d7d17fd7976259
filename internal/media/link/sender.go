package link

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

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
	open    map[way]*train
	spare   []*train
}

// way is what bundles share that can travel together.
type way struct {
	to  ident.Incarnation
	via *Transit // Nil for the direct way.
}

// train is the bundles for one server, end to end. All but the last are sealed, and padded to bundleSize.
// An entry that is too long for that has a train and a longer bundle to itself.
type train struct {
	to     Peer
	via    *Transit
	last   int // Where the last begins.
	buffer []byte
}

// NewSender returns a sender that asks allowed just before each send, and drops what it may not send.
func (l *Link) NewSender(allowed func() bool) *Sender {
	number := l.senders.Add(1)
	return &Sender{
		link: l, fd: l.out[int(number)%len(l.out)], allowed: allowed,
		stream: rand.Uint32()<<8 | number, counter: rand.Uint64() >> 1, open: map[way]*train{},
	}
}

// Send copies the entry into the peer's train, which leaves when it is full or at Flush.
func (s *Sender) Send(to Peer, e *Entry) { s.SendVia(to, nil, e) }

// SendVia is Send by way of members, unless via is nil.
func (s *Sender) SendVia(to Peer, via *Transit, e *Entry) {
	if e.size() > entryHeaderSize+MaxPacket {
		engine.Oversize.Inc()
		return
	}
	t := s.open[way{to.Incarnation, via}]
	if t == nil {
		if last := len(s.spare) - 1; last >= 0 {
			t, s.spare = s.spare[last], s.spare[:last]
		} else {
			t = new(train)
		}
		t.to, t.via, s.open[way{to.Incarnation, via}] = to, via, t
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
	switch s.seal(t); {
	case t.via == nil:
		s.sendTo(t.to.Port, t)
	case s.link.transit.AllowN(time.Now(), len(t.buffer)):
		for _, port := range t.via.ports {
			s.sendTo(port, t)
		}
	default:
		overTransit.Inc()
	}
}

func (s *Sender) sendTo(port netip.AddrPort, t *train) {
	size := bundleSize
	if t.last == 0 {
		size = len(t.buffer)
	} else if s.allowed() && engine.SendSegments(s.fd, t.buffer, size, port) {
		return
	}
	// The kernel refuses a train whose bundles it would have to fragment, as in a tunnel.
	for bundle := range slices.Chunk(t.buffer, size) {
		if s.allowed() {
			engine.SendTo(s.fd, bundle, port)
		} else {
			engine.Withheld.Inc()
		}
	}
}
