package link

import (
	"crypto/cipher"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/priority"
	"stayline/internal/media/engine"
)

// Refused counts what the fence between servers stopped, by reason.
var Refused = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stayline_media_refused_total",
	Help: "Bundles and packets of audio from other servers that were refused, by reason.",
}, []string{"reason"})

var (
	unauthentic  = Refused.WithLabelValues("unauthentic")
	misaddressed = Refused.WithLabelValues("other_incarnation")
	replayed     = Refused.WithLabelValues("replayed")
	fencedSender = Refused.WithLabelValues("fenced")
	overTransit  = Refused.WithLabelValues("transit_full")
)

// windowSize is how many bundles may overtake one.
const windowSize = 256

// Receiver reads one lane of the link, from one goroutine at a time.
type Receiver struct {
	link    *Link
	fd      int
	fenced  func(ident.Incarnation) bool
	entries []Entry
	inbox   engine.Runs
	// ends has, for each slot of the inbox that is in use, the number of entries up to its end.
	ends []int
}

// origin is a sending incarnation.
type origin struct {
	cipher cipher.AEAD
	// seen holds, for each Sender there, the highest counter of each residue. So bundles may be reordered,
	// but not repeated. It is under Link.mu.
	seen map[uint32]*[windowSize]uint64
}

// Receivers returns one for each lane. They refuse the senders for which fenced is true.
func (l *Link) Receivers(fenced func(ident.Incarnation) bool) (receivers []*Receiver) {
	for _, fd := range l.in {
		receivers = append(receivers, &Receiver{link: l, fd: fd, fenced: fenced})
	}
	return receivers
}

// FD polls readable when bundles wait.
func (r *Receiver) FD() int { return r.fd }

// Receive is engine.Lane's Receive for the entries of bundles.
func (r *Receiver) Receive() (entries []Entry, drained bool) {
	r.entries, r.ends = r.entries[:0], r.ends[:0]
	count := r.inbox.Read(r.fd)
	for slot := range count {
		for bundle := range slices.Chunk(r.inbox.Run(slot)) {
			r.entries = appendEntries(r.entries, r.unseal(bundle))
		}
		r.ends = append(r.ends, len(r.entries))
	}
	return r.entries, count < engine.RunsAtOnce
}

// Older returns how many of the entries that Receive returned, from the first, had waited for longer than age by the given time.
func (r *Receiver) Older(age time.Duration, now time.Time) int {
	for slot, end := range slices.Backward(r.ends) {
		if now.Sub(r.inbox.Arrived(slot)).Abs() > age {
			return end
		}
	}
	return 0
}

// unseal returns a bundle's entries, or nil if it is refused.
func (r *Receiver) unseal(b []byte) []byte {
	if len(b) < headerSize+tagSize || b[0] != version {
		unauthentic.Inc()
		return nil
	}
	sender := ident.Incarnation(binary.BigEndian.Uint64(b[1:]))
	aead := r.link.cipherFrom(sender)
	entries, err := aead.Open(b[headerSize:headerSize], b[nonceAt:headerSize], b[headerSize:], b[:nonceAt])
	switch {
	case err != nil:
		unauthentic.Inc()
	case r.fenced(sender):
		fencedSender.Inc()
	case ident.Incarnation(binary.BigEndian.Uint64(b[9:])) != r.link.self:
		misaddressed.Inc()
	case !r.isNew(sender, aead, binary.BigEndian.Uint32(b[nonceAt:]), binary.BigEndian.Uint64(b[counterAt:])):
		replayed.Inc()
	default:
		return entries
	}
	return nil
}

func (l *Link) cipherFrom(sender ident.Incarnation) cipher.AEAD {
	priority.Seize(&l.mu)
	from := l.origins[sender]
	l.mu.Unlock()
	if from != nil {
		return from.cipher
	}
	return cipherOf(l.secret, sender)
}

// isNew notes an authentic bundle, and reports whether this is its first coming.
func (r *Receiver) isNew(sender ident.Incarnation, aead cipher.AEAD, stream uint32, counter uint64) bool {
	priority.Seize(&r.link.mu)
	defer r.link.mu.Unlock()
	from := r.link.origins[sender]
	if from == nil {
		maps.DeleteFunc(r.link.origins, func(other ident.Incarnation, _ *origin) bool { return r.fenced(other) })
		from = &origin{cipher: aead, seen: map[uint32]*[windowSize]uint64{}}
		r.link.origins[sender] = from
	}
	window := from.seen[stream]
	if window == nil {
		window = new([windowSize]uint64)
		from.seen[stream] = window
	}
	seen := &window[counter%uint64(len(window))]
	fresh := counter > *seen
	*seen = max(*seen, counter)
	return fresh
}
