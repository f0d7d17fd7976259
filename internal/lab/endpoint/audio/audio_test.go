package audio

import (
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

var (
	anchor   = netip.MustParseAddrPort("127.0.0.2:4000")
	stranger = netip.MustParseAddrPort("127.0.0.3:4000")
)

// bench feeds one listener by hand, on a clock of its own.
type bench struct {
	listener, speaker *Stream
	lane              *lane
	events            []trace.Event
	start             trace.Time
}

func newBench(habits Habits) *bench {
	b := &bench{}
	engine := &Engine{threshold: trace.GapThreshold, config: Config{Log: func(e trace.Event) { b.events = append(b.events, e) }}}
	b.lane = &lane{engine: engine}
	b.listener = newStream(engine, netip.Addr{}, Owner{End: 1, Habits: habits})
	b.speaker = newStream(engine, netip.Addr{}, Owner{End: 2})
	b.listener.port, b.speaker.port = &port{}, &port{}
	b.listener.session = Session{Remote: anchor, Send: true, Receive: true}
	Introduce(b.listener, b.speaker)
	b.listener.Listen(b.speaker, time.Second, nil)
	b.start = b.listener.ear.at
	return b
}

// packet is a speaker's nth, with its times in milliseconds.
type packet struct {
	counter       uint32
	sent, arrived time.Duration
}

func (b *bench) deliver(from netip.AddrPort, speaker trace.EndID, p packet) {
	data := make([]byte, headerBytes+samples)
	data[0] = 0x80
	stamp{speaker: speaker, counter: p.counter, sent: b.start.Add(p.sent * time.Millisecond)}.write(data[headerBytes:])
	b.listener.receive(b.lane, &udp.Packet{Data: data, From: from, At: b.start.Add(p.arrived * time.Millisecond)})
}

func (b *bench) silences() (milliseconds []int64) {
	for _, e := range b.events {
		if e.Gap != nil {
			milliseconds = append(milliseconds, e.Gap.Silence.Milliseconds())
		}
	}
	return milliseconds
}

func TestSilence(t *testing.T) {
	for name, test := range map[string]struct {
		packets []packet
		want    []int64
		counts  trace.Counts
	}{
		"steady":          {[]packet{{1, 20, 21}, {2, 40, 41}}, nil, trace.Counts{Accepted: 2}},
		"lost":            {[]packet{{1, 20, 21}, {11, 220, 221}}, []int64{200}, trace.Counts{Accepted: 2, Lost: 9}},
		"held back":       {[]packet{{1, 20, 21}, {2, 40, 321}}, []int64{300}, trace.Counts{Accepted: 2}},
		"pause":           {[]packet{{1, 20, 21}, {2, 5000, 5001}}, nil, trace.Counts{Accepted: 2}},
		"lost and paused": {[]packet{{1, 20, 21}, {6, 5000, 5001}}, []int64{100}, trace.Counts{Accepted: 2, Lost: 4}},
		"late start":      {[]packet{{25, 500, 500}}, []int64{500}, trace.Counts{Accepted: 1, Lost: 24}},
		"duplicate":       {[]packet{{1, 20, 21}, {1, 20, 25}}, nil, trace.Counts{Accepted: 1, Duplicate: 1}},
		"swapped":         {[]packet{{2, 40, 40}, {1, 20, 42}}, []int64{40}, trace.Counts{Accepted: 2, Lost: 1}},
		"overtaken":       {[]packet{{30, 600, 600}, {2, 40, 610}}, []int64{600}, trace.Counts{Accepted: 1, Lost: 29, Stale: 1}},
		"flushed late":    {[]packet{{1, 20, 2020}, {101, 2020, 2020}}, []int64{2020}, trace.Counts{Accepted: 1, Lost: 100, Stale: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(Habits{})
			for _, p := range test.packets {
				b.deliver(anchor, 2, p)
			}
			if got := b.silences(); !slices.Equal(got, test.want) || b.listener.counts != test.counts {
				t.Errorf("got %v and %+v, want %v and %+v", got, b.listener.counts, test.want, test.counts)
			}
		})
	}
}

func TestSilenceThatNeverEnds(t *testing.T) {
	b := newBench(Habits{})
	b.deliver(anchor, 2, packet{1, 20, 21})
	b.speaker.counter.Store(51)
	b.listener.StopListening()
	if got := b.silences(); !slices.Equal(got, []int64{1000}) {
		t.Errorf("got %v, want 1000 ms", got)
	}
}

func TestGapDoesNotBeginInThePauseBeforeIt(t *testing.T) {
	b := newBench(Habits{})
	b.deliver(anchor, 2, packet{1, 20, 21})
	b.speaker.counter.Store(1)
	for at := 40 * time.Millisecond; at < 5500*time.Millisecond; at += PacketTime {
		if at >= 5*time.Second {
			b.speaker.counter.Add(1)
		}
		b.listener.speak(b.lane, b.start.Add(at))
	}
	b.deliver(anchor, 2, packet{27, 5500, 5501})
	gap := b.events[len(b.events)-1].Gap
	if span := gap.To.Sub(gap.From); gap.Silence != 520*time.Millisecond || span < gap.Silence || span > gap.Silence+4*PacketTime {
		t.Errorf("got %v of silence in %v", gap.Silence, span)
	}
}

func TestGapEndsBeforeAPauseOnlyIfNothingAfterThatIsLostOrLate(t *testing.T) {
	for next, want := range map[packet][2]time.Duration{{52, 8000, 8001}: {1020, 1041}, {53, 8020, 8021}: {1040, 8021}, {52, 8000, 8301}: {1320, 8301}} {
		b := newBench(Habits{})
		b.deliver(anchor, 2, packet{1, 20, 21})
		b.speaker.spurtEnd.Store(&stamp{counter: 51, sent: b.start.Add(1020 * time.Millisecond)})
		b.deliver(anchor, 2, next)
		gap := b.events[len(b.events)-1].Gap
		if end := gap.To.Sub(b.start); gap.Silence != want[0]*time.Millisecond || end != want[1]*time.Millisecond {
			t.Errorf("%v: %v of silence until %v", next, gap.Silence, end)
		}
	}
}

func TestWrongCall(t *testing.T) {
	b := newBench(Habits{})
	b.deliver(anchor, 9, packet{1, 20, 21})
	if b.listener.counts != (trace.Counts{WrongCall: 1}) || b.events[0].OddAudio.Kind != trace.WrongCallAudio {
		t.Errorf("got %+v", b.listener.counts)
	}
}

func TestSourceRules(t *testing.T) {
	for name, test := range map[string]struct {
		habits   Habits
		from     netip.AddrPort
		at       time.Duration
		accepted uint64
		sendsTo  netip.AddrPort
	}{
		"plain":       {Habits{}, stranger, 20, 1, anchor},
		"strict":      {Habits{StrictSource: true}, stranger, 20, 0, anchor},
		"follower":    {Habits{FollowsAnySource: true}, stranger, 20, 1, stranger},
		"NAT, known":  {Habits{NATTimeout: time.Second}, anchor, 20, 1, anchor},
		"NAT, port":   {Habits{NATTimeout: time.Second}, netip.AddrPortFrom(anchor.Addr(), 4002), 20, 0, anchor},
		"NAT, lapsed": {Habits{NATTimeout: time.Second}, anchor, 1020, 0, anchor},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(test.habits)
			b.listener.aim(anchor, b.start)
			b.listener.filter.Sent(anchor, b.start)
			b.deliver(test.from, 2, packet{1, test.at, test.at})
			if accepted, to := b.listener.counts.Accepted, b.listener.voice.decided.to; accepted != test.accepted || to != test.sendsTo {
				t.Errorf("accepted %d and sends to %v, want %d and %v", accepted, to, test.accepted, test.sendsTo)
			}
		})
	}
}

// BenchmarkEngine has 1,000 pairs of streams talk directly, a fifth with SRTP, for 20 ms an iteration.
// A packet is sent and received, and its CPU time includes the kernel's.
func BenchmarkEngine(b *testing.B) {
	const pairs = 1000
	engine, err := Start(Config{Streams: 2 * pairs, Log: func(trace.Event) {}})
	if err != nil {
		b.Fatal(err)
	}
	defer engine.Close()
	for i := range pairs {
		var streams [2]*Stream
		for side := range streams {
			host := NewHost(netip.AddrFrom4([4]byte{127, byte(201 + side), byte(i >> 8), byte(i)}))
			if streams[side], err = engine.Open(host, Owner{End: trace.EndID(2*i + side)}); err != nil {
				b.Fatal(err)
			}
		}
		var key []byte
		if i%5 == 0 {
			key = make([]byte, KeyBytes)
		}
		Introduce(streams[0], streams[1])
		for side, s := range streams {
			if err := s.Negotiate(Session{Remote: streams[1-side].Local(), Send: true, Receive: true, SendKey: key, ReceiveKey: key}); err != nil {
				b.Fatal(err)
			}
		}
	}
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	var before, after trace.Progress
	engine.Report(&before)
	start := cpu()
	b.ReportAllocs()
	for b.Loop() {
		time.Sleep(PacketTime)
	}
	engine.Report(&after)
	b.ReportMetric(float64(cpu()-start)/float64(after.Received-before.Received), "cpu-ns/packet")
	b.ReportMetric(float64(after.AudioLate.Microseconds())/1000, "ms-late")
	b.ReportMetric(float64(after.Drops), "drops")
}

func TestAPortThatIsFreedJustBeforeItsTurnRests(t *testing.T) {
	e, err := Start(Config{Log: func(trace.Event) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	host := NewHost(netip.MustParseAddr("127.0.0.1"))
	streams := make([]*Stream, PortsPerAddress)
	for i := range streams {
		streams[i], _ = e.Open(host, Owner{})
	}
	streams[5].Close()
	time.Sleep(time.Millisecond)
	streams[0].Close()
	if next, err := e.Open(host, Owner{}); err != nil || next.port != streams[5].port {
		t.Errorf("the port that was freed last was given out: %v", err)
	}
}
