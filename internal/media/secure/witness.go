package secure

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/priority"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// remembered is the least time for which a Witness keeps a stream that has stopped.
	remembered = 5 * time.Minute
	// maxWitnessed bounds the ends that it takes in that time, and streamsKept the streams of each.
	maxWitnessed, streamsKept = 1 << 18, 8
	// filedAtOnce is how many notes gather before they are filed, unless somebody asks sooner.
	filedAtOnce = 256
)

// EndName is what servers call an end's SRTP. It is made from the key that we send with, since no other end has that.
type EndName uint64

// Name returns the name of the end that is sent to with the key.
func (k Key) Name() EndName {
	sum := sha256.Sum256([]byte(k.key + k.salt))
	return EndName(binary.BigEndian.Uint64(sum[:]))
}

// Note says how far one of an end's streams has been accepted.
type Note struct {
	End      EndName
	Position media.Position
	// Sample says that it is to or from a server that is told of only some of the packets.
	Sample bool
}

const (
	noteSize, briefFixed = 45, 21

	stampsKnown, stampsErratic, isSample = 1, 2, 4
)

// Append encodes the note as level 3 does.
func (n *Note) Append(b []byte) []byte {
	p, order := &n.Position, binary.BigEndian
	b = order.AppendUint64(order.AppendUint64(order.AppendUint64(b, uint64(n.End)), p.Index), p.Stamps.Spent)
	for _, word := range [...]uint32{p.Key, p.SSRC, p.RTCP, p.Stamps.Newest, p.Stamps.Floor} {
		b = order.AppendUint32(b, word)
	}
	return append(b, n.flags())
}

func (n *Note) flags() (flags byte) {
	if n.Position.Stamps.Known {
		flags |= stampsKnown
	}
	if n.Position.Stamps.Erratic {
		flags |= stampsErratic
	}
	if n.Sample {
		flags |= isSample
	}
	return flags
}

// AppendBrief encodes the note for a link.Brief: the numbers that are usually small come last, as varints.
func (n *Note) AppendBrief(b []byte) []byte {
	p, order := &n.Position, binary.BigEndian
	b = order.AppendUint32(order.AppendUint32(order.AppendUint64(b, uint64(n.End)), p.Key), p.SSRC)
	b = append(order.AppendUint32(b, p.Stamps.Newest), n.flags())
	for _, number := range [...]uint64{p.Index, uint64(p.RTCP), p.Stamps.Spent, uint64(p.Stamps.Floor)} {
		b = binary.AppendUvarint(b, number)
	}
	return b
}

// ReadBrief undoes AppendBrief.
func ReadBrief(b []byte) (_ Note, ok bool) {
	if len(b) < briefFixed {
		return Note{}, false
	}
	var numbers [4]uint64
	for i, rest := 0, b[briefFixed:]; i < len(numbers); i++ {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			return Note{}, false
		}
		numbers[i], rest = number, rest[size:]
	}
	order := binary.BigEndian
	return Note{EndName(order.Uint64(b)), media.Position{
		Index: numbers[0], Key: order.Uint32(b[8:]), SSRC: order.Uint32(b[12:]), RTCP: uint32(numbers[1]),
		Stamps: media.Stamps{
			Spent: numbers[2], Newest: order.Uint32(b[16:]), Floor: uint32(numbers[3]),
			Known: b[20]&stampsKnown != 0, Erratic: b[20]&stampsErratic != 0,
		},
	}, b[20]&isSample != 0}, true
}

// ReadNote undoes Append.
func ReadNote(b []byte) (_ Note, ok bool) {
	if len(b) < noteSize {
		return Note{}, false
	}
	order := binary.BigEndian
	return Note{EndName(order.Uint64(b)), media.Position{
		Index: order.Uint64(b[8:]), Key: order.Uint32(b[24:]), SSRC: order.Uint32(b[28:]), RTCP: order.Uint32(b[32:]),
		Stamps: media.Stamps{
			Spent: order.Uint64(b[16:]), Newest: order.Uint32(b[36:]), Floor: order.Uint32(b[40:]),
			Known: b[44]&stampsKnown != 0, Erratic: b[44]&stampsErratic != 0,
		},
	}, b[44]&isSample != 0}, true
}

// Latest returns the exact position of the stream whose packet was last accepted.
func (r *Receiver) Latest() media.Position { return r.streams.latest.position() }

// CatchUp refuses a stream up to where another holder has accepted it.
func (r *Receiver) CatchUp(told media.Position) {
	s, room := r.streams.get(streamID{told.Key, told.SSRC})
	if !room {
		return
	}
	if told.Stamps.Known && (!s.rtp.Started() || isBeyond(told, s.position())) {
		s.rtp, s.stamps = packet.SpentUpTo(told.Index), stamps(told.Stamps)
	}
	if uint64(told.RTCP) > s.rtcp.Highest {
		s.rtcp = packet.SpentUpTo(uint64(told.RTCP))
	}
	r.streams.keep(s)
}

// isBeyond reports whether a stream's RTP reached one position after another. A restart takes its index back.
func isBeyond(a, b media.Position) bool {
	switch {
	case a.Stamps.Spent != b.Stamps.Spent:
		return a.Stamps.Spent > b.Stamps.Spent
	case a.Stamps.Floor != b.Stamps.Floor:
		return int32(a.Stamps.Floor-b.Stamps.Floor) > 0
	}
	return a.Index > b.Index
}

// Witness keeps other servers' notes for whoever takes their anchors over. The zero Witness is ready, for any goroutine.
type Witness struct {
	mu           sync.Mutex
	young, older map[EndName]*witnessed
	turned       time.Duration
	unfiled      []arrival
}

// arrival is a note that has yet to be filed.
type arrival struct {
	name EndName
	told media.Position
	at   time.Duration
	end  *witnessed
}

type witnessed struct {
	at      time.Duration
	streams []media.Position
	first   [1]media.Position // Backs streams while there is one, which saves each note a miss of the cache.
}

// Keep takes a note.
func (w *Witness) Keep(note Note, now time.Duration) {
	priority.Seize(&w.mu)
	defer w.mu.Unlock()
	if w.young == nil || now-w.turned > remembered || len(w.young)+len(w.unfiled) >= maxWitnessed {
		w.file()
		w.young, w.older, w.turned = map[EndName]*witnessed{}, w.young, now
	}
	if w.unfiled = append(w.unfiled, arrival{name: note.End, told: note.Position, at: now}); len(w.unfiled) == filedAtOnce {
		w.file()
	}
}

// file looks all the ends up first. Each is cold, and in a loop so short the misses of the cache overlap.
func (w *Witness) file() {
	for i := range w.unfiled {
		w.unfiled[i].end = w.young[w.unfiled[i].name]
	}
	for i := range w.unfiled {
		if note := &w.unfiled[i]; note.end != nil {
			note.end.at = note.at
		}
	}
	for i := range w.unfiled {
		note := &w.unfiled[i]
		if note.end == nil {
			note.end = w.admit(note.name)
			note.end.at = note.at
		}
		note.end.keep(note.told)
	}
	w.unfiled = w.unfiled[:0]
}

func (w *Witness) admit(name EndName) *witnessed {
	end := cmp.Or(w.young[name], w.older[name])
	if end == nil {
		end = new(witnessed)
		end.streams = end.first[:0]
	}
	w.young[name] = end
	return end
}

func (end *witnessed) keep(told media.Position) {
	switch i := slices.IndexFunc(end.streams, func(p media.Position) bool { return p.Key == told.Key && p.SSRC == told.SSRC }); {
	case i < 0:
		end.streams = append(end.streams[max(0, len(end.streams)+1-streamsKept):], told)
	case !isBeyond(end.streams[i], told):
		end.streams[i] = told
	}
}

// Recall returns an end's positions, and when the last note came.
func (w *Witness) Recall(name EndName) (streams []media.Position, at time.Duration) {
	priority.Seize(&w.mu)
	defer w.mu.Unlock()
	w.file()
	end := cmp.Or(w.young[name], w.older[name])
	if end == nil {
		return nil, 0
	}
	return slices.Clone(end.streams), end.at
}
