package mixer

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"stayline/internal/media"
	"stayline/internal/media/playback"
)

var here = netip.MustParseAddr("127.0.0.1")

// party hums at one pitch, and keeps what it hears.
type party struct {
	Frame
	anchor           netip.AddrPort
	pitch, amplitude float64
	sent             int
	encoder          playback.Encoder
	decoder          decoder
	heard            []int16
}

type meeting struct {
	*Mixer
	parties []*party
	frame   uint32
}

func (m *meeting) add(codec media.Codec, pitch float64) *party {
	p := &party{anchor: netip.AddrPortFrom(here, uint16(len(m.parties))), pitch: pitch, amplitude: 3000}
	p.Frame = Frame{ID: media.NewMixID("a"), Speaks: media.Floor, Hears: media.Floor, Play: codec, Codec: codec, SSRC: 1, Timestamp: math.MaxUint32 - 1000}
	m.parties = append(m.parties, p)
	return p
}

func (p *party) next(size int) []byte {
	samples := make([]int16, size)
	for i := range samples {
		samples[i] = int16(p.amplitude * math.Sin(2*math.Pi*p.pitch*float64(p.sent+i)/media.SampleRate))
	}
	p.Payload = p.encoder.Append(nil, p.Codec, samples)
	encoded := p.AppendTo(nil)
	if p.sent += size; p.Codec == media.Opus {
		size *= opusRatio
	}
	p.Timestamp += uint32(size)
	return encoded
}

func (m *meeting) tick() {
	m.frame++
	m.Tick(m.frame, func(_ netip.Addr, to netip.AddrPort, f *Frame) {
		p := m.parties[to.Port()]
		p.heard = append(p.heard, p.decoder.decode(new([maxSamples]int16), f.Codec, f.Payload)...)
	})
}

func (m *meeting) talk(frames int) {
	for range frames {
		for _, p := range m.parties {
			m.Hear(p.anchor, here, p.next(frameSize))
		}
		m.tick()
	}
}

// share is how much of the other's hum is in the party's last 200 ms. A gap or a jump makes it less.
func (p *party) share(other *party) float64 {
	var sum complex128
	last := p.heard[max(0, len(p.heard)-10*frameSize):]
	for i, sample := range last {
		sum += cmplx.Rect(float64(sample), 2*math.Pi*other.pitch*float64(i)/media.SampleRate)
	}
	return 2 * cmplx.Abs(sum) / float64(len(last)) / other.amplitude
}

func (m *meeting) expect(t *testing.T, listener *party, heard ...*party) {
	t.Helper()
	for _, p := range m.parties {
		if share, wanted := listener.share(p), slices.Contains(heard, p); p.amplitude > 100 && (wanted && !(share > 0.5) || !wanted && share > 0.1) {
			t.Errorf("party %d hears %.2f of party %d", listener.anchor.Port(), share, p.anchor.Port())
		}
	}
}

func TestEachCodecHearsTheOthersAndNotItself(t *testing.T) {
	m := meeting{Mixer: New()}
	a, b, c, stranger := m.add(media.PCMU, 300), m.add(media.PCMA, 500), m.add(media.Opus, 700), m.add(media.PCMU, 1100)
	stranger.ID = media.NewMixID("b")
	m.talk(30)
	m.expect(t, a, b, c)
	m.expect(t, b, a, c)
	m.expect(t, c, a, b)
	m.expect(t, stranger)
}

func TestNothingOfAWhisperReachesTheFloor(t *testing.T) {
	m := meeting{Mixer: New()}
	customer, agent, supervisor := m.add(media.PCMU, 300), m.add(media.PCMU, 500), m.add(media.PCMU, 700)
	agent.Hears, agent.amplitude, supervisor.Speaks = media.Floor|media.Whisper, 0, media.Whisper
	m.talk(20)
	m.expect(t, agent, customer, supervisor)
	supervisor.Speaks, supervisor.amplitude = media.Floor, 0 // Its last words are still in the jitter buffer.
	m.talk(20)
	if slices.Max(customer.heard) != 0 {
		t.Error("the customer has heard something")
	}
}

func TestTheLoudestOfAFullRoomAreHeard(t *testing.T) {
	m := meeting{Mixer: New()}
	for i := range 200 {
		m.add(media.PCMU, float64(200+10*i)).amplitude = float64(30 + i%20)
	}
	for _, first := range []int{150, 20, 197} {
		talking := m.parties[first : first+3]
		for _, p := range talking {
			p.amplitude = 3000
		}
		m.talk(12)
		m.expect(t, m.parties[0], talking...)
		m.expect(t, m.parties[100], talking...)
		m.expect(t, talking[0], talking[1:]...)
		for _, p := range talking {
			p.amplitude = 40
		}
	}
}

func TestJitterAndAnyPacketTimeLeaveSpeechWhole(t *testing.T) {
	for seed := range uint64(200) {
		r, m := rand.New(rand.NewPCG(seed, 0)), meeting{Mixer: New()}
		speaker, listener, size := m.add(media.PCMU, 333), m.add(media.PCMU, 0), 80*(1+r.IntN(6))
		arrivals := map[int][][]byte{}
		for speaker.sent < 100*frameSize {
			packet := speaker.next(size)
			at := (speaker.sent + r.IntN(frameSize)) / frameSize
			arrivals[at] = slices.Insert(arrivals[at], r.IntN(len(arrivals[at])+1), packet, packet)
		}
		for frame := range 95 {
			for _, packet := range arrivals[frame] {
				m.Hear(speaker.anchor, here, packet)
			}
			m.Hear(listener.anchor, here, listener.AppendTo(nil))
			m.tick()
		}
		if share := listener.share(speaker); share < 0.97 {
			t.Errorf("seed %d: %.2f of packets of %d samples", seed, share, size)
		}
	}
}

func TestTheDelayOfAStallIsGivenBack(t *testing.T) {
	m := meeting{Mixer: New()}
	a, b := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
	m.talk(10)
	for range 10 {
		m.tick()
	}
	for range 10 {
		m.Hear(a.anchor, here, a.next(frameSize))
	}
	m.talk(2 * reviewFrames)
	m.expect(t, b, a)
	a.amplitude = 0
	if m.talk(2); slices.Max(b.heard[len(b.heard)-frameSize:]) != 0 {
		t.Error("speech is still more than a frame late")
	}
}

func TestASeatEndsSoonAfterItsFrames(t *testing.T) {
	m := meeting{Mixer: New()}
	m.add(media.Opus, 300)
	if m.talk(2); m.Load() != seatLoad+decoderLoad+encoderLoad {
		t.Errorf("the load is %d", m.Load())
	}
	for range keptFrames + 1 {
		m.tick()
	}
	if m.Load() != 0 || len(m.mixes) != 0 {
		t.Errorf("a load of %d is left", m.Load())
	}
}

func TestNonsenseFromOneEndLeavesOtherMixesAlone(t *testing.T) {
	r, m := rand.NewChaCha8([32]byte{}), meeting{Mixer: New()}
	a, b, wild := m.add(media.PCMU, 300), m.add(media.Opus, 500), m.add(media.PCMU, 700)
	wild.ID = media.MixID{}
	for range 300 {
		for range 10 {
			data := make([]byte, HeaderSize+r.Uint64()%1300)
			_, _ = r.Read(data[len(wild.ID):])
			data[18], data[19] = data[18]%5, data[19]%5
			m.Hear(wild.anchor, here, data)
		}
		m.talk(1)
	}
	m.expect(t, a, b)
}

// BenchmarkFrame gives the figures behind the loads. In each room three parties talk, and the rest send their lines' noise.
func BenchmarkFrame(b *testing.B) {
	for name, codec := range map[string]media.Codec{"pcmu": media.PCMU, "opus": media.Opus} {
		for _, size := range []int{2, 5, 20, 200} {
			b.Run(fmt.Sprintf("%s/rooms-of-%d", name, size), func(b *testing.B) {
				m, spoken := meeting{Mixer: New()}, [50][][]byte{}
				for i := range 200 {
					p := m.add(codec, float64(200+5*i))
					if p.ID = media.NewMixID(fmt.Sprint(i / size)); i%size >= 3 {
						p.amplitude = 40
					}
					for frame := range spoken {
						spoken[frame] = append(spoken[frame], p.next(frameSize))
					}
				}
				for b.Loop() {
					for i, p := range m.parties {
						m.Hear(p.anchor, here, spoken[int(m.frame)%len(spoken)][i])
					}
					m.frame++
					m.Tick(m.frame, func(netip.Addr, netip.AddrPort, *Frame) {})
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/200, "µs/seat")
				b.ReportMetric(float64(m.Load())/200, "load/seat")
			})
		}
	}
}

func TestAFrameSaysThatItHasUnrecordedSpeech(t *testing.T) {
	m := meeting{Mixer: New()}
	listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
	for _, speaks := range []media.MixChannels{media.Floor | media.Unrecorded, media.Floor} {
		speaker.Speaks = speaks
		m.talk(20)
		m.expect(t, listener, speaker)
		got := map[netip.AddrPort]media.MixChannels{}
		m.frame++
		m.Tick(m.frame, func(_ netip.Addr, to netip.AddrPort, f *Frame) { got[to] = f.Speaks })
		if got[listener.anchor] != speaks || got[speaker.anchor] != media.Floor {
			t.Errorf("with a speaker on %b the frames have %v", speaks, got)
		}
	}
}
