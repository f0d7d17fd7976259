// Package tape records what an end sends, or both sides of its conversation. The audio path only copies each packet. Decoding and storing happen on
// goroutines of their own, within a budget, so that a slow or full store costs a recording and nothing else.
package tape

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"stayline/internal/base/clock"
	"stayline/internal/base/panics"
	"stayline/internal/media"
)

const (
	// maxUnstored bounds the audio that waits for the store. It is StoreTime of 1,600 recordings.
	maxUnstored = 128 << 20
	// A chunk counts as leastWeight or more, for its goroutine.
	leastWeight = 4 << 10
	retryTime   = 500 * time.Millisecond
	// Of the chunks that have failed, retriesAtOnce are tried again. Others may pass one in mostPassed of its tries.
	retriesAtOnce, mostPassed = 16, 60
	// spoolAfter is how long a chunk waits for the store before it is copied to the server's disk.
	spoolAfter = time.Second
	// lastChance is how long the chunks of a relay that is closing are still offered.
	lastChance = 300 * time.Millisecond
)

var (
	recordings = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_media_recordings",
		Help: "Messages and calls that this server is recording.",
	})
	lostAudio = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_media_unstored_audio_seconds_total",
		Help: "Recorded audio that the store of sound files did not take in time.",
	})
)

// Recorder makes the recordings of one relay.
type Recorder struct {
	// Spool, which may be nil, is set before the first recording.
	Spool media.Spool

	files media.Files
	log   *slog.Logger
	group sync.WaitGroup
	// Recordings end with running, and storing ends lastChance later.
	running, storing context.Context

	unstored *semaphore.Weighted
	retrying *semaphore.Weighted
	shares   shares
	taken    atomic.Uint64       // Counts the chunks of audio that are stored.
	decoders *semaphore.Weighted // Keeps decoding to a quarter of the cores.
}

// NewRecorder returns a Recorder whose recordings end with ctx. Without files all audio is lost.
func NewRecorder(ctx context.Context, files media.Files, log *slog.Logger) *Recorder {
	storing, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(lastChance, stop) })
	return &Recorder{
		files: files, log: log, running: ctx, storing: storing, retrying: semaphore.NewWeighted(retriesAtOnce), shares: shares{of: map[string]*share{}},
		unstored: semaphore.NewWeighted(maxUnstored), decoders: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
	}
}

// Wait returns when every recording has ended, and its chunks are stored or given up.
func (r *Recorder) Wait() { r.group.Wait() }

func (r *Recorder) decode(work func()) {
	if r.decoders.Acquire(r.storing, 1) == nil {
		defer r.decoders.Release(1)
		panics.Contain(panics.Message, r.log, work)
	}
}

func (r *Recorder) warn(file string, err error) {
	r.log.Warn("some of a recording could not be stored", "file", file, "error", err)
}

// store offers a chunk until it is taken, and then calls done. It does not block.
func (r *Recorder) store(chunk media.Chunk, done func(error)) {
	weight := int64(max(len(chunk.Audio), leastWeight))
	switch {
	case r.files == nil:
		done(errors.New("there is no store of sound files"))
	case !r.unstored.TryAcquire(weight):
		done(r.spool(chunk)(errors.New("too much audio waits for the store")))
	default:
		r.group.Go(func() {
			defer r.unstored.Release(weight)
			spooled := sync.OnceValue(func() func(error) error { return r.spool(chunk) })
			slow := time.AfterFunc(spoolAfter, func() { spooled() })
			err := r.put(chunk)
			if !slow.Stop() || err != nil {
				err = spooled()(err)
			}
			done(err)
		})
	}
}

// errSpooled says that a chunk is not stored yet, and that the spool will see to it.
var errSpooled = errors.New("it waits on this server's disk")

// spool copies a chunk to the server's disk. The function takes the outcome of its offers.
func (r *Recorder) spool(chunk media.Chunk) func(error) error {
	var release func(bool)
	if r.Spool != nil {
		release = r.Spool.Keep(chunk)
	}
	return func(err error) error {
		if release == nil {
			return err
		}
		if release(err != nil); err != nil {
			return errSpooled
		}
		return err
	}
}

// put outlasts any fault of the store. It leaves to the spool a chunk that keeps failing while others are taken.
func (r *Recorder) put(chunk media.Chunk) error {
	if len(chunk.Audio) == 0 {
		_ = r.shares.hold(r.storing, chunk, func() error { return nil }) // If storing has ended, the offer fails too.
	}
	err := r.offer(chunk)
	if err == nil {
		return nil
	}
	return r.shares.hold(r.storing, chunk, func() error { return r.retry(chunk, err) })
}

func (r *Recorder) retry(chunk media.Chunk, err error) error {
	if r.retrying.Acquire(r.storing, 1) != nil {
		return err
	}
	defer r.retrying.Release(1)
	for passed := 0; err != nil && passed < mostPassed; {
		before := r.taken.Load()
		if err = r.offer(chunk); err != nil && !clock.Pause(r.storing, retryTime) {
			break
		}
		if r.taken.Load() != before {
			passed++
		}
	}
	return err
}

func (r *Recorder) offer(chunk media.Chunk) error {
	ctx, cancel := context.WithTimeout(r.storing, media.StoreTime)
	defer cancel()
	err := r.files.Put(ctx, chunk)
	if err == nil && len(chunk.Audio) > 0 {
		r.taken.Add(1)
	}
	return err
}

// markEnd stores an end mark. Without one the recording is finished later, so a failure costs nothing else.
func (r *Recorder) markEnd(mark media.Chunk) {
	if r.running.Err() == nil { // Otherwise an heir goes on.
		r.store(mark, func(error) {})
	}
}
