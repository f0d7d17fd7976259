package link

import (
	"crypto/cipher"
	"encoding/binary"
	"maps"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/ident"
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
)

// bundlesAtOnce hold one or two of an engine's batches.
const bundlesAtOnce = 16

// Receiver reads the link, from one goroutine at a time.
type Receiver struct {
	link    *Link
	fenced  func(ident.Incarnation) bool
	origins map[ident.Incarnation]*origin // Only those that have proved themselves.
	entries []Entry
	inbox   engine.Inbox
}

// origin is a sending incarnation.
type origin struct {
	cipher cipher.AEAD
	// seen holds the highest counter of each residue, so that bundles may be reordered but not repeated.
	seen [256]uint64
}

// NewReceiver returns a receiver that refuses the senders for which fenced is true.
func (l *Link) NewReceiver(fenced func(ident.Incarnation) bool) *Receiver {
	return &Receiver{link: l, fenced: fenced, origins: map[ident.Incarnation]*origin{}}
}

// FD polls readable when bundles wait.
func (r *Receiver) FD() int { return r.link.fd }

// Receive is engine.Lane's Receive for the entries of bundles.
func (r *Receiver) Receive() (entries []Entry, drained bool) {
	r.entries = r.entries[:0]
	count := r.inbox.Read(r.link.fd, 0, bundlesAtOnce)
	for slot := range count {
		data, _ := r.inbox.Datagram(slot)
		r.entries = appendEntries(r.entries, r.unseal(data))
	}
	return r.entries, count < bundlesAtOnce
}

// unseal returns a bundle's entries, or nil if it is refused.
func (r *Receiver) unseal(b []byte) []byte {
	if len(b) < headerSize+tagSize || b[0] != version {
		unauthentic.Inc()
		return nil
	}
	sender := ident.Incarnation(binary.BigEndian.Uint64(b[1:]))
	from, known := r.origins[sender]
	if !known {
		aead, err := cipherOf(r.link.secret, sender)
		if err != nil {
			return nil
		}
		from = &origin{cipher: aead}
	}
	entries, err := from.cipher.Open(b[headerSize:headerSize], b[nonceAt:headerSize], b[headerSize:], b[:nonceAt])
	if err != nil {
		unauthentic.Inc()
		return nil
	}
	if !known {
		maps.DeleteFunc(r.origins, func(inc ident.Incarnation, _ *origin) bool { return r.fenced(inc) })
		r.origins[sender] = from
	}
	counter := binary.BigEndian.Uint64(b[counterAt:])
	seen := &from.seen[counter%uint64(len(from.seen))]
	switch {
	case r.fenced(sender):
		fencedSender.Inc()
	case ident.Incarnation(binary.BigEndian.Uint64(b[9:])) != r.link.self:
		misaddressed.Inc()
	case counter <= *seen:
		replayed.Inc()
	default:
		*seen = counter
		return entries
	}
	return nil
}
