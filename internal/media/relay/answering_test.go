package relay

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/keypad"
	"stayline/internal/media/packet"
	"stayline/internal/media/playback"
	"stayline/internal/media/spoken"
)

const keypadType = 101

// answered installs an end that the cluster itself talks with.
func (s *site) answered(holder *server, edit func(*media.Spec)) *end {
	e := s.end(holder, 101)
	e.spec.Codecs = media.Codecs{Play: media.PCMU, Opus: 96, Keypad: [3]uint8{keypadType}}
	edit(&e.spec)
	e.install()
	return e
}

func promptOf(number uint32, sounds media.Sounds) media.Prompt {
	return media.Prompt{Number: number, Sounds: sounds, At: media.InstantOf(time.Now())}
}

// takeOver has an heir reopen the end's anchor.
func (s *site) takeOver(e *end, heir *server) {
	e.holder.Close()
	s.change(fence(e.holder))
	s.change(move(e.holder.ip, heir, false))
	for data := []byte{}; data != nil; data, _ = e.receive(10 * time.Millisecond) {
		continue
	}
	e.spec.Epoch++
	e.reopenAt(heir)
}

func (e *end) press(key byte) {
	began := uint32(e.sequence) * 160
	for i := range 5 {
		e.sequence++
		e.send(append(packet.NewRTP(nil, keypadType, i == 0, e.sequence, began, e.ssrc), keypad.Event(key, 320, i > 1)...), e.spec.Anchor)
	}
}

// taken waits for the call to have taken so many keys.
func (e *end) taken(count int) (keys string) {
	e.t.Helper()
	e.holder.reported(e.t, e.spec.Anchor, func(r media.Report) bool {
		keys += e.spec.Keys.Take(r.Keyed)
		return len(keys) >= count
	})
	return keys
}

func (srv *server) forgetReports() {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	clear(srv.reports)
}

func TestAPromptIsPlayedWholeInOneStreamAndThenSilence(t *testing.T) {
	t.Parallel()
	packets := must(spoken.Packets("goodbye"))
	for _, encrypted := range []bool{false, true} {
		s := newSite(t)
		key, unseal := newKey()
		e := s.answered(s.server(), func(spec *media.Spec) {
			if spec.Codecs.Play, spec.ClockRate = media.Opus, 48000; encrypted {
				spec.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: key, LocalKey: key}
			}
		})
		var last packet.RTP
		next := func() []byte {
			data, _ := e.receive(patience)
			if encrypted {
				data = must(unseal.DecryptRTP(nil, data, nil))
			}
			p := packet.RTP(data)
			if p.PayloadType() != 96 || last != nil && (p.SSRC() != last.SSRC() || int16(p.Sequence()-last.Sequence()) < 1 || (p.Timestamp()-last.Timestamp())%960 != 0) {
				t.Fatalf("%x follows %x", p, last)
			}
			last = p
			return p.Payload()
		}
		next()
		e.spec.Prompt = media.Prompt{Number: 1, Sounds: spoken.Goodbye + spoken.Goodbye, At: 1} // However late the order is.
		e.install()
		for _, want := range slices.Concat(packets, packets) {
			for !bytes.Equal(next(), want) {
				if !bytes.Equal(last.Payload(), playback.Silence(media.Opus)) {
					t.Fatalf("%x in place of %x", last.Payload(), want)
				}
			}
		}
		if got := next(); !bytes.Equal(got, playback.Silence(media.Opus)) {
			t.Errorf("%x follows the prompt", got)
		}
		for range 2 { // It is repeated until the call acts on it.
			e.holder.forgetReports()
			began := time.Now()
			if e.holder.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Played == 1 }); time.Since(began) > media.ReportEvery-time.Second {
				t.Errorf("its end is reported after %v", time.Since(began))
			}
		}
	}
}

// A minute of each sample's second tells how far a prompt has come.
func withClock(c *Config) {
	var samples []int16
	for second := range int16(60) {
		samples = append(samples, slices.Repeat([]int16{500 * (second + 1)}, media.SampleRate)...)
	}
	c.Music = func(string) []int16 { return samples }
}

// hearsSound returns the next payload that is not silence.
func (e *end) hearsSound() []byte {
	e.t.Helper()
	var payload []byte
	eventually(e.t, "sound", func() bool {
		data, _ := e.receive(patience)
		payload = packet.RTP(data).Payload()
		return !bytes.Equal(payload, playback.Silence(e.spec.Codecs.Play))
	})
	return payload
}

func TestAReportSaysThatAFileWasLeftOut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server(withClock)
	e := s.answered(x, func(spec *media.Spec) { spec.Prompt = promptOf(1, media.File("gone")) })
	x.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Played == 1 && r.Unplayed })
	e.spec.Prompt = promptOf(2, spoken.Beep)
	e.install()
	x.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Played == 2 && !r.Unplayed })
}

func TestAnHeirResumesAPromptFromItsTime(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x, y, z := s.server(withClock), s.server(withClock), s.server(withClock)
	e := s.answered(x, func(spec *media.Spec) { spec.Prompt = promptOf(1, media.Provisioned("clock")) })
	start := e.hearsSound()[0]
	e.spec.Prompt.At -= 30_000
	s.takeOver(e, y)
	if got := e.hearsSound()[0]; got > 0x92 || start < 0xc0 { // The codes of µ-law fall as samples rise.
		t.Errorf("the prompt began with %#x, and went on with %#x", start, got)
	}
	e.spec.Prompt.At -= 30_000
	y.ip = x.ip
	s.takeOver(e, z)
	z.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Played == 1 })
}

func TestAPromptShutsOutThePeerUntilItEndsOrIsInterrupted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server(withClock)
	a, b := s.call(x, x, func(_, b *media.Spec) { b.Codecs.Play, b.Prompt = media.PCMU, promptOf(1, media.Provisioned("clock")) })
	for range 10 {
		if a.speak(); bytes.Contains(b.hearsSound(), []byte("  ")) {
			t.Fatal("the peer is heard through the prompt")
		}
	}
	b.spec.Prompt = promptOf(2, spoken.Beep)
	b.install()
	x.reported(t, b.spec.Anchor, func(r media.Report) bool { return r.Played == 2 })
	a.reaches(b)
	b.hearsNothing()
}

func TestAnEndWithOnlyOpusGetsMusic(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	e := s.answered(s.server(), func(spec *media.Spec) {
		spec.Codecs.Play, spec.Music = media.Opus, media.Music{On: true, PayloadType: media.Silence}
	})
	if first := e.hearsSound(); bytes.Equal(first, e.hearsSound()) {
		t.Errorf("it gets %x twice", first)
	}
}

func TestDigitsAreRepeatedUntilTheyAreTakenAndATakeoverLeavesAGap(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x, y := s.server(), s.server()
	e := s.answered(x, func(spec *media.Spec) { spec.Keys.On = true })
	e.press('1')
	x.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Keyed != nil && len(r.Keyed.Presses) > 0 })
	x.forgetReports()
	if keys := e.taken(1); keys != "1" {
		t.Fatalf("%q", keys)
	}
	e.install()
	x.forgetReports()
	x.Ask(e.spec.Anchor)
	x.reported(t, e.spec.Anchor, func(r media.Report) bool { return r.Keyed == nil })

	s.takeOver(e, y)
	e.sequence -= 5
	e.press('1') // The same press again.
	e.press('2')
	if keys := e.taken(2); keys != "?2" {
		t.Errorf("%q", keys)
	}
}

func TestDigitsThatWaitedThroughAFreezeAreTakenWithoutAGap(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server()
	e := s.answered(x, func(spec *media.Spec) { spec.Keys.On = true })
	e.press('1')
	keys := e.taken(1)
	x.frozen(func() {
		e.press('2')
		for range 5 {
			e.speak()
		}
	})
	e.press('3')
	if keys += e.taken(2); keys != "123" {
		t.Errorf("%q", keys)
	}
}

// shelf is a store that takes no chunk before it is opened.
type shelf struct {
	media.Files
	opened chan struct{}
	mu     sync.Mutex
	audio  []byte
}

func (s *shelf) Put(ctx context.Context, chunk media.Chunk) error {
	select {
	case <-s.opened:
	case <-ctx.Done():
		return ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audio = append(s.audio, chunk.Audio...)
	return nil
}

func (s *shelf) has(p packet.RTP) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return bytes.Contains(s.audio, p.Payload())
}

func TestAHungStoreHoldsUpOnlyTheRecording(t *testing.T) {
	t.Parallel()
	s, store := newSite(t), &shelf{opened: make(chan struct{})}
	x := s.server(func(c *Config) { c.Files = store })
	tap := media.Tap{File: "f", From: media.InstantOf(time.Now().Add(-time.Second))}
	a, b := s.call(x, x, func(a, _ *media.Spec) { a.Codecs.Play, a.Tap = media.PCMU, tap })
	var last []byte
	for range 5 {
		b.carry(b.spec.Anchor, func() []byte { last = a.speak(); return last })
	}
	a.spec.Tap.Until = media.InstantOf(time.Now())
	a.install()
	a.reaches(b)
	x.forgetReports()
	x.Ask(a.spec.Anchor)
	if r := x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Taped != nil }); r.Taped.Done {
		t.Fatal("it is done with nothing stored")
	}
	close(store.opened)
	if r := x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Taped.Done }); r.Taped.Lost > 0 || !store.has(last) {
		t.Errorf("%+v, without its last packet", r.Taped)
	}
}

func TestATapBeginsWhereItsPromptEnds(t *testing.T) {
	t.Parallel()
	s, store := newSite(t), &shelf{opened: make(chan struct{})}
	close(store.opened)
	x := s.server(func(c *Config) { c.Files = store })
	a, b := s.call(x, x, func(a, _ *media.Spec) {
		a.Codecs.Play, a.Prompt, a.Tap = media.PCMU, promptOf(1, spoken.LeaveMessage), media.Tap{File: "f", From: media.InstantOf(time.Now())}
	})
	var early, late []byte
	b.carry(b.spec.Anchor, func() []byte { early = a.speak(); return early })
	time.Sleep(spoken.Length("leave_message"))
	x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Played == 1 })
	b.carry(b.spec.Anchor, func() []byte { late = a.speak(); return late })
	eventually(t, "what was said after the prompt", func() bool { return store.has(late) })
	if store.has(early) {
		t.Error("it recorded during the prompt")
	}
}

func TestAClosedAnchorStoresWhatItHas(t *testing.T) {
	t.Parallel()
	for _, closing := range []func(*server, netip.AddrPort){
		func(x *server, at netip.AddrPort) { x.Remove(at, "call", 1) },
		func(x *server, _ netip.AddrPort) { x.Close() },
	} {
		s, store := newSite(t), &shelf{opened: make(chan struct{})}
		close(store.opened)
		x := s.server(func(c *Config) { c.Files = store })
		a, b := s.call(x, x, func(a, _ *media.Spec) { a.Tap = media.Tap{File: "f", From: 1} })
		var last []byte
		b.carry(b.spec.Anchor, func() []byte { last = a.speak(); return last })
		closing(x, a.spec.Anchor)
		eventually(t, "the last chunk", func() bool { return store.has(last) })
		x.Close()
	}
}

func TestAnAnchorWhoseAddressHasLeftSaysHowFarItListened(t *testing.T) {
	t.Parallel()
	s := newSteppedSite(t)
	x, y := s.server(), s.server()
	e := s.answered(x, func(spec *media.Spec) { spec.Keys.On = true })
	e.press('1')
	e.taken(1)
	x.Release(x.ip, y.config.Incarnation)
	x.reported(t, e.spec.Anchor, func(r media.Report) bool {
		return r.Keyed != nil && r.Keyed.Ended != nil && r.Keyed.Ended.Sequence == e.sequence
	})
}

func TestADigitThatWasParkedForTooLongIsStillTaken(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server()
	e := s.answered(x, func(spec *media.Spec) { spec.Keys.On = true })
	held := &x.anchors.Get(e.spec.Anchor).mu
	held.Lock()
	e.press('1')
	time.Sleep(2 * parkTime)
	held.Unlock()
	if keys := e.taken(1); keys != "1" {
		t.Errorf("%q", keys)
	}
}
