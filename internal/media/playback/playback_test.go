package playback

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/opus"
	"github.com/zaf/g711"

	"stayline/internal/base/nettest"
	"stayline/internal/media"
	"stayline/internal/media/music"
	"stayline/internal/media/spoken"
)

// files has one file of tenant a. It hangs on any other.
type files struct{ media.Files }

func (files) Read(ctx context.Context, tenant, file string) ([]byte, error) {
	if tenant == "a" && file == "message" {
		return music.Encode(nil, tone(time.Second+time.Millisecond), g711.EncodeUlawFrame), nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func tone(length time.Duration) []int16 {
	samples := make([]int16, length*media.SampleRate/time.Second)
	for i := range samples {
		samples[i] = int16(8000 * math.Sin(2*math.Pi*440*float64(i)/media.SampleRate))
	}
	return samples
}

func newLibrary(ctx context.Context) *Library {
	return NewLibrary(ctx, Sources{
		Provisioned: func(name string) []int16 { return map[string][]int16{"greeting": tone(2 * time.Second)}[name] },
		Replacement: func(tenant, prompt string) string {
			return map[string]string{"b goodbye": "greeting"}[tenant+" "+prompt]
		},
		Files: files{},
	}, slog.New(slog.DiscardHandler))
}

// listen takes a frame every 20 ms.
func listen(p *Playback) (frames [][]byte) {
	for {
		time.Sleep(music.FrameTime)
		payload, over := p.Next()
		if over {
			return frames
		}
		frames = append(frames, payload)
	}
}

func TestAPromptTakesTheTimeOfItsSounds(t *testing.T) {
	goodbye := spoken.Length("goodbye")
	for name, test := range map[string]struct {
		tenant     string
		sounds     media.Sounds
		skip, want time.Duration
	}{
		"each kind":             {"a", spoken.Goodbye + media.Provisioned("greeting") + media.File("message"), 0, goodbye + 3020*time.Millisecond},
		"resumed":               {"a", spoken.Goodbye + media.Provisioned("greeting"), goodbye + time.Second, time.Second},
		"resumed after its end": {"a", spoken.Goodbye, time.Minute, 0},
		"replaced":              {"b", spoken.Goodbye, 0, 2 * time.Second},
		"missing sounds":        {"a", media.Spoken("x") + media.Provisioned("x") + spoken.Goodbye, 0, goodbye},
		"a hung store":          {"b", media.File("message") + spoken.Goodbye, 10 * time.Millisecond, readTime + 2*time.Second},
	} {
		for codec := range media.Opus + 1 {
			synctest.Test(t, func(t *testing.T) {
				frames := listen(newLibrary(t.Context()).Play(media.Prompt{Tenant: test.tenant, Sounds: test.sounds}, codec, test.skip))
				if got := time.Duration(len(frames)) * music.FrameTime; (got - test.want).Abs() > music.FrameTime {
					t.Errorf("%s in codec %d takes %v, not %v", name, codec, got, test.want)
				}
			})
		}
	}
}

func decoded(t *testing.T, codec media.Codec, frames [][]byte) (samples []int16) {
	decoder, err := opus.NewDecoderWithOutput(media.SampleRate, 1)
	nettest.Must(t, err)
	for _, frame := range frames {
		part := make([]int16, frameSize)
		if codec == media.Opus {
			_, err := decoder.DecodeToInt16(frame, part)
			nettest.Must(t, err)
		} else {
			for i, code := range frame {
				part[i] = map[media.Codec]func(byte) int16{media.PCMU: g711.DecodeUlawFrame, media.PCMA: g711.DecodeAlawFrame}[codec](code)
			}
		}
		samples = append(samples, part...)
	}
	return samples
}

// likeness is the best correlation at any of a codec's delays.
func likeness(got, want []int16) (best float64) {
	for delay := range 80 {
		var both, first, second float64
		for i := range min(len(got)-delay, len(want)) {
			g, w := float64(got[i+delay]), float64(want[i])
			both, first, second = both+g*w, first+g*g, second+w*w
		}
		best = max(best, both/max(first, second))
	}
	return best
}

func TestEachCodecCarriesTheSound(t *testing.T) {
	menu, err := spokenClips["mailbox_menu"]()
	nettest.Must(t, err)
	for _, codec := range []media.Codec{media.PCMU, media.PCMA, media.Opus} {
		synctest.Test(t, func(t *testing.T) {
			l := newLibrary(t.Context())
			l.sources.Provisioned = func(string) []int16 { return menu.samples }
			for sounds, want := range map[media.Sounds][]int16{spoken.MailboxMenu: menu.samples, media.Provisioned("x"): menu.samples, media.File("message"): tone(time.Second)} {
				if got := likeness(decoded(t, codec, listen(l.Play(media.Prompt{Tenant: "a", Sounds: sounds}, codec, 0))), want); got < 0.85 {
					t.Errorf("%s in codec %d has a likeness of %.2f", sounds, codec, got)
				}
			}
			if peak := slices.Max(decoded(t, codec, slices.Repeat([][]byte{Silence(codec)}, 50))); peak > 30 {
				t.Errorf("silence in codec %d peaks at %d", codec, peak)
			}
		})
	}
}

func TestEverySpokenPromptDecodesToSound(t *testing.T) {
	for name, load := range spokenClips {
		c, err := load()
		nettest.Must(t, err)
		if peak := slices.Max(c.samples); (peak < 4000 || peak > 28000) != (name == "pause") {
			t.Errorf("%s peaks at %d", name, peak)
		}
	}
}

func TestAStoppedPlaybackFreesItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLibrary(t.Context())
		playbacks := []*Playback{l.Play(media.Prompt{Tenant: "a", Sounds: media.File("message")}, media.PCMU, 0), l.Loop(tone(time.Second), media.PCMU)}
		synctest.Wait()
		for _, p := range playbacks {
			if payload, _ := p.Next(); bytes.Equal(payload, Silence(media.PCMU)) || len(payload) != frameSize {
				t.Errorf("it begins with %x", payload)
			}
			p.Stop()
		}
		if l.Wait(); !l.fileBytes.TryAcquire(maxFileBytes) {
			t.Error("the file still counts")
		}
	})
}

func BenchmarkFrame(b *testing.B) {
	menu, _ := spokenClips["mailbox_menu"]()
	for name, codec := range map[string]media.Codec{"PCMU": media.PCMU, "Opus": media.Opus} {
		b.Run(name, func(b *testing.B) {
			e := encoder{codec: codec}
			for i := 0; b.Loop(); i = (i + frameSize) % len(menu.samples) {
				e.Append(nil, e.codec, menu.samples[i:i+frameSize])
			}
		})
	}
}
