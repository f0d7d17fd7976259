// Package playback turns prompts into the payloads of packets. It loads and encodes them ahead, on goroutines of its own,
// so that the audio path never waits for either.
package playback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/pion/opus"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"stayline/internal/media"
	"stayline/internal/media/spoken"
)

const (
	// readTime is how long a listener hears silence while the store is asked for a file.
	readTime = 4 * time.Second
	// maxReads bounds the files that are being read, and maxFileBytes those that are being played.
	maxReads, maxFileBytes = 32, 256 << 20
)

var leftOut = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_media_unplayed_sounds_total",
	Help: "Sounds that were left out of a prompt because they could not be had.",
})

// Sources has the sounds that are not in the program. Any of its fields may be nil.
type Sources struct {
	// Provisioned returns the 8 kHz samples of a sound in the directory, or nil.
	Provisioned func(name string) []int16
	// Replacement returns the name of the provisioned sound that a tenant has in place of a spoken prompt, or "".
	Replacement func(tenant, prompt string) string
	Files       media.Files
}

// Library plays the sounds of one relay.
type Library struct {
	sources Sources
	log     *slog.Logger
	ctx     context.Context
	group   sync.WaitGroup

	reads, fileBytes *semaphore.Weighted
	encoders         *semaphore.Weighted // Keeps Opus to a quarter of the cores.
}

// NewLibrary returns a Library whose playbacks end with ctx.
func NewLibrary(ctx context.Context, sources Sources, log *slog.Logger) *Library {
	return &Library{
		sources: sources, log: log, ctx: ctx, reads: semaphore.NewWeighted(maxReads), fileBytes: semaphore.NewWeighted(maxFileBytes),
		encoders: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
	}
}

// Wait returns when every playback has ended.
func (l *Library) Wait() { l.group.Wait() }

// clip is a sound. It has samples or µ-law, and may have the same as Opus.
type clip struct {
	samples []int16
	muLaw   []byte
	opus    [][]byte
}

// with lends a sound to use.
func (l *Library) with(ctx context.Context, tenant string, kind media.SoundKind, name string, use func(*clip)) error {
	if kind == media.IsSpoken && l.sources.Replacement != nil {
		if own := l.sources.Replacement(tenant, name); own != "" {
			kind, name = media.IsProvisioned, own
		}
	}
	switch {
	case kind == media.IsSpoken && spokenClips[name] != nil:
		c, err := spokenClips[name]()
		if err == nil {
			use(c)
		}
		return err
	case kind == media.IsProvisioned && l.sources.Provisioned != nil:
		if samples := l.sources.Provisioned(name); len(samples) > 0 {
			use(&clip{samples: samples})
			return nil
		}
	case kind == media.IsFile && l.sources.Files != nil:
		audio, err := l.read(ctx, tenant, name)
		if err != nil {
			return err
		}
		if !l.fileBytes.TryAcquire(int64(len(audio))) {
			return errors.New("too many long files are being played")
		}
		defer l.fileBytes.Release(int64(len(audio)))
		use(&clip{muLaw: audio})
		return nil
	}
	return errors.New("there is no such sound")
}

func (l *Library) read(ctx context.Context, tenant, file string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTime)
	defer cancel()
	if err := l.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.reads.Release(1)
	return l.sources.Files.Read(ctx, tenant, file)
}

// spokenClips decodes each prompt at its first use. All of them together take 2 MB.
var spokenClips = func() map[string]func() (*clip, error) {
	all := map[string]func() (*clip, error){}
	for _, name := range spoken.Names() {
		all[name] = sync.OnceValues(func() (*clip, error) { return decodeSpoken(name) })
	}
	return all
}()

func decodeSpoken(name string) (*clip, error) {
	packets, err := spoken.Packets(name)
	if err != nil {
		return nil, err
	}
	decoder, err := opus.NewDecoderWithOutput(media.SampleRate, 1)
	c := &clip{samples: make([]int16, len(packets)*frameSize), opus: packets}
	for i := 0; i < len(packets) && err == nil; i++ {
		_, err = decoder.DecodeToInt16(packets[i], c.samples[i*frameSize:][:frameSize])
	}
	if err != nil {
		return nil, fmt.Errorf("prompt %s: %w", name, err)
	}
	return c, nil
}
