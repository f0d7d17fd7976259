package tape

import (
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// turnTime is how often a recording takes its packets.
const turnTime = 100 * time.Millisecond

// Recording is one holder's part of a file. None of its methods blocks.
type Recording struct {
	recorder *Recorder
	zero     time.Time // Of offset 0.
	onNews   func()
	changed  chan struct{}
	opening  opening
	reel     reel
	traced   time.Duration // When it last cut a chunk, or marked a silence.

	mu      sync.Mutex
	chunk   media.Chunk // What names its chunks.
	until   media.Instant
	waiting backlog
	stopped bool
	// unfinished counts the chunks that are with the store, and 1 for as long as more may follow.
	unfinished int
	taped      media.Taped
}

// Start records for the Spec's Tap. It calls onNews, from another goroutine, when Taped is Done or first has Lost some audio.
func (r *Recorder) Start(spec *media.Spec, holder ident.Incarnation, onNews func()) *Recording {
	tap := spec.Tap
	rec := &Recording{
		recorder: r, zero: zeroOf(tap.From), onNews: onNews, changed: make(chan struct{}, 1), unfinished: 1,
		chunk: media.Chunk{Tenant: tap.Tenant, File: tap.File, Call: spec.Call, Holder: holder}, taped: media.Taped{File: tap.File},
	}
	rec.Follow(spec)
	r.group.Go(rec.run)
	return rec
}

// Follow takes a new Spec whose Tap has the same File.
func (r *Recording) Follow(spec *media.Spec) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.chunk.Epoch = spec.Epoch; r.until != spec.Tap.Until {
		r.until = spec.Tap.Until
		r.wake()
	}
}

// Stop ends a Recording, which may be nil. What it has is still stored.
func (r *Recording) Stop() {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.stopped = true
		r.wake()
	}
}

func (r *Recording) wake() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// Taped returns the state of the recording.
func (r *Recording) Taped() media.Taped {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.taped
}

// Hear takes a packet of the end's speech.
func (r *Recording) Hear(p packet.RTP, codec media.Codec) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.stopped && len(p.Payload()) > 0 && !r.waiting.add(p, codec, r.zero) {
		r.lose(packetTime)
	}
}

func (r *Recording) run() {
	recordings.Inc()
	defer recordings.Dec()
	defer r.finish(0, nil)
	ticker := time.NewTicker(turnTime)
	defer ticker.Stop()
	for more := true; more; more = r.turn() {
		select {
		case <-ticker.C:
		case <-r.changed:
		case <-r.recorder.running.Done():
			r.Stop()
		}
	}
}

// turn moves packets to the reel, and chunks to the store. It reports whether the recording goes on.
func (r *Recording) turn() bool {
	r.mu.Lock()
	r.stopped = r.stopped || r.until != 0 && media.InstantOf(clock.Now()) >= r.until
	packets, chunk, more := r.waiting, r.chunk, !r.stopped
	r.waiting = nil
	r.mu.Unlock()

	if packets = r.opening.pass(packets, more); len(packets) > 0 {
		r.recorder.decode(func() {
			for _, p := range packets {
				r.reel.add(p)
			}
		})
	}
	r.mu.Lock()
	r.lose(time.Duration(r.reel.crowded) * sampleTime)
	r.taped.Spoke, r.reel.crowded = time.Duration(r.reel.spoke)*sampleTime, 0
	r.mu.Unlock()
	for {
		if chunk.Offset, chunk.Audio = r.reel.cut(more && len(packets) > 0); len(chunk.Audio) == 0 {
			r.markSilence(chunk, more)
			return more
		}
		r.traced = time.Since(r.zero)
		r.mu.Lock()
		r.unfinished++
		r.mu.Unlock()
		length := time.Duration(len(chunk.Audio)) * sampleTime
		r.recorder.store(chunk, func(err error) { r.finish(length, err) })
	}
}

// markSilence leaves the first second to the beep.
func (r *Recording) markSilence(mark media.Chunk, more bool) {
	now := time.Since(r.zero)
	r.mu.Lock()
	allStored := r.unfinished == 1 && r.taped.Lost == 0
	r.mu.Unlock()
	if more && allStored && len(r.reel.audio)+len(r.opening.held) == 0 && now >= max(r.traced, time.Second)+time.Second && r.recorder.files != nil {
		r.traced, mark.File, mark.Offset = now, media.PartName(mark.File, media.SilencesPart), int64(now/sampleTime)
		r.recorder.group.Go(func() { _ = r.recorder.offer(mark) }) // The next one makes up for it.
	}
}

func (r *Recording) finish(length time.Duration, err error) {
	r.mu.Lock()
	before := r.taped
	if r.unfinished--; err == nil {
		r.taped.Stored += length
	} else {
		r.lose(length)
	}
	r.taped.Done = r.unfinished == 0
	done, firstLoss, mark := r.taped.Done, before.Lost == 0 && err != nil, r.chunk
	r.mu.Unlock()
	if done {
		mark.Offset = min(max(r.reel.end(), int64(time.Since(r.zero)/sampleTime)), media.PartBytes)
		r.recorder.markEnd(mark)
	}
	if firstLoss {
		r.recorder.warn(before.File, err)
	}
	if done || firstLoss {
		r.onNews()
	}
}

func (r *Recording) lose(length time.Duration) {
	r.taped.Lost += length
	lostAudio.Add(length.Seconds())
}
