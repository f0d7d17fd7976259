package playback

import (
	"context"
	"sync/atomic"
	"time"

	"stayline/internal/base/panics"
	"stayline/internal/media"
	"stayline/internal/media/music"
)

const (
	frameSize = int(media.SampleRate * music.FrameTime / time.Second)
	// Frames are made blockFrames at a time, and up to blocksAhead wait.
	blockFrames, blocksAhead = 25, 2
)

// Playback is a prompt, or music, for one listener. Its methods never block, and are for one goroutine at a time.
type Playback struct {
	blocks    chan [][]byte
	block     [][]byte
	stop      context.CancelFunc
	lacksFile *atomic.Bool
}

// Next returns the payload of the next 20 ms, which the caller does not change. It is nil while a sound is being loaded.
func (p *Playback) Next() (payload []byte, over bool) {
	if len(p.block) == 0 {
		select {
		case block, open := <-p.blocks:
			if p.block = block; !open {
				return nil, true
			}
		default:
			return nil, false
		}
	}
	payload, p.block = p.block[0], p.block[1:]
	return payload, false
}

// LacksFile reports whether a file has been left out.
func (p *Playback) LacksFile() bool { return p.lacksFile.Load() }

// Stop frees a Playback, which may be nil.
func (p *Playback) Stop() {
	if p != nil {
		p.stop()
	}
}

// Play starts a prompt, less its first part.
func (l *Library) Play(prompt media.Prompt, codec media.Codec, skip time.Duration) *Playback {
	return l.start(codec, func(f *feed) {
		f.skip = int(skip / music.FrameTime)
		for kind, name := range prompt.Sounds.All {
			err := l.with(f.ctx, prompt.Tenant, kind, name, f.play)
			if f.ctx.Err() != nil {
				return
			}
			if err != nil {
				if leftOut.Inc(); kind == media.IsFile {
					f.lacksFile.Store(true)
				}
				l.log.Warn("a sound was left out of a prompt", "tenant", prompt.Tenant, "sound", name, "error", err)
			}
		}
	})
}

// Loop plays 8 kHz samples, of which there must be some, until it is stopped.
func (l *Library) Loop(samples []int16, codec media.Codec) *Playback {
	return l.start(codec, func(f *feed) {
		for f.ctx.Err() == nil {
			f.play(&clip{samples: samples})
		}
	})
}

func (l *Library) start(codec media.Codec, fill func(*feed)) *Playback {
	ctx, stop := context.WithCancel(l.ctx)
	f := &feed{ctx: ctx, blocks: make(chan [][]byte, blocksAhead), encoder: encoder{codec: codec, budget: l.encoders}}
	l.group.Go(func() {
		defer close(f.blocks)
		panics.Contain(panics.Message, l.log, func() { fill(f) })
	})
	return &Playback{blocks: f.blocks, stop: stop, lacksFile: &f.lacksFile}
}

// feed is the end of a Playback that makes its frames.
type feed struct {
	ctx       context.Context
	blocks    chan [][]byte
	encoder   encoder
	skip      int // Frames.
	lacksFile atomic.Bool
}

func (f *feed) play(c *clip) {
	frames := (len(c.samples) + len(c.muLaw) + frameSize - 1) / frameSize
	first := min(f.skip, frames)
	f.skip -= first
	for ; first < frames; first += blockFrames {
		block := f.encoder.encode(f.ctx, c, first, min(first+blockFrames, frames))
		if f.ctx.Err() != nil {
			return
		}
		select {
		case f.blocks <- block:
		case <-f.ctx.Done():
		}
	}
}
