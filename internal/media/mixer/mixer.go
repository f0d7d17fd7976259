// Package mixer mixes the voices of rooms and supervised calls at 8 kHz, and converts between their codecs. It has no sockets,
// clock or goroutines, and nothing that would have to be saved: a seat exists for as long as its anchor sends frames.
package mixer

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/media"
	"stayline/internal/media/music"
)

const (
	frameSize = int(media.SampleRate * music.FrameTime / time.Second)
	// KeepEvery is how often an anchor must send a frame, and keptFrames for how many a seat outlasts the last.
	KeepEvery, keptFrames = 200 * time.Millisecond, 50
	// Budget is the Load from which a Mixer should get no more seats. journal/rooms.md has the measurements.
	Budget = 1500
	// What a seat, and a decoder and an encoder of Opus, add to the Load.
	seatLoad, decoderLoad, encoderLoad = 1, 3, 21
	// maxWaiting bounds the bytes of the frames that wait for a Tick. More are dropped.
	maxWaiting = 4 << 20
)

var (
	seats = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_mixer_seats", Help: "Ends for which this server mixes or converts audio.",
	})
	dropped = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_mixer_dropped_packets_total", Help: "Packets of speech that came too late or too fast to be mixed, or could not be decoded.",
	})
)

// Mixer has the mixes of one thread.
type Mixer struct {
	mu      sync.Mutex
	waiting inbox

	taken inbox
	mixes map[place]*mix
	frame uint32
	load  atomic.Int64
}

// place is a mix at one address.
type place struct {
	id media.MixID
	at netip.Addr
}

// inbox has encoded frames, end to end.
type inbox struct {
	arrivals []arrival
	data     []byte
}

type arrival struct {
	from netip.AddrPort
	at   netip.Addr
	size int
}

// Send takes a frame from the mixer at an address to an anchor. It does not keep the frame.
type Send func(from netip.Addr, to netip.AddrPort, f *Frame)

// New returns a Mixer without seats.
func New() *Mixer { return &Mixer{mixes: map[place]*mix{}} }

// Hear copies an anchor's encoded Frame for the next Tick. It may be called from any goroutine.
func (m *Mixer) Hear(from netip.AddrPort, at netip.Addr, frame []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if in := &m.waiting; len(in.data) < maxWaiting && len(frame) >= HeaderSize {
		in.arrivals, in.data = append(in.arrivals, arrival{from, at, len(frame)}), append(in.data, frame...)
	} else {
		dropped.Inc()
	}
}

// Load is the work of the last Tick, in seats of G.711. It may be called from any goroutine.
func (m *Mixer) Load() int { return int(m.load.Load()) }

// Tick makes the frame of that number. The sound of any that were left out is dropped.
func (m *Mixer) Tick(frame uint32, send Send) {
	for _, x := range m.mixes {
		x.advance(frame - m.frame - 1)
	}
	m.frame = frame
	m.takeInbox()
	load := 0
	for where, x := range m.mixes {
		if x.expire(frame); len(x.seats) == 0 {
			delete(m.mixes, where)
			continue
		}
		load += x.play(where, frame, send)
	}
	m.load.Store(int64(load))
}

// Reset gives up all seats.
func (m *Mixer) Reset() {
	for _, x := range m.mixes {
		seats.Sub(float64(len(x.byAnchor)))
	}
	clear(m.mixes)
	m.load.Store(0)
}

func (m *Mixer) takeInbox() {
	m.mu.Lock()
	m.taken, m.waiting = m.waiting, inbox{m.taken.arrivals[:0], m.taken.data[:0]}
	m.mu.Unlock()
	data := m.taken.data
	for _, a := range m.taken.arrivals {
		f, _ := Parse(data[:a.size]) // Hear has checked its size.
		data = data[a.size:]
		x := m.mixes[place{f.ID, a.at}]
		if x == nil {
			x = &mix{byAnchor: map[netip.AddrPort]*seat{}, tallies: tallies{}}
			m.mixes[place{f.ID, a.at}] = x
		}
		x.hear(a.from, &f, m.frame)
	}
}
