package keypad

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	eventType = 101
	frame     = 20 * time.Millisecond
)

// phone makes an end's packets, one for each frame.
type phone struct {
	step      uint32 // Of the timestamps, for each frame.
	sequence  uint16
	timestamp uint32
	creeps    bool // It advances an event's timestamp in each packet.
	packets   []packet.RTP
}

func (p *phone) send(payloadType uint8, marked bool, timestamp uint32, payload []byte) {
	p.sequence, p.timestamp = p.sequence+1, p.timestamp+p.step
	p.packets = append(p.packets, append(packet.NewRTP(nil, payloadType, marked, p.sequence, timestamp, 7), payload...))
}

func (p *phone) talk(frames int) {
	for range frames {
		p.send(media.TypePCMU, false, p.timestamp, []byte{1, 2, 3, 4})
	}
}

func (p *phone) press(key byte, frames int) {
	began := p.timestamp
	for i := range frames + 3 {
		held := uint32(min(i+1, frames)) * p.step
		segments := (held - 1) / 0xffff
		timestamp := began + segments*0xffff
		if p.creeps {
			timestamp = p.timestamp
		}
		p.send(eventType, i == 0, timestamp, Event(key, uint16(held-segments*0xffff), i >= frames))
	}
}

// caller takes each report as a call does.
type caller struct {
	keys  media.Keys
	typed string
}

func (c *caller) listen(l *Listener, packets []packet.RTP) {
	for i, p := range packets {
		l.Hear(p, p.PayloadType() == eventType, time.Duration(i)*frame)
		c.typed += c.keys.Take(l.Keyed())
		l.Follow(c.keys)
	}
}

func typed(packets []packet.RTP) string {
	c := caller{keys: media.Keys{On: true}}
	c.listen(New(1, c.keys, false, 0), packets)
	return c.typed
}

func TestEachPressCountsOnce(t *testing.T) {
	for name, p := range map[string]*phone{"8 kHz": {step: 160}, "48 kHz": {step: 960, sequence: 65500, timestamp: 1<<32 - 9600}, "creeping": {step: 160, creeps: true}} {
		p.press('1', 4)
		p.press('1', 2)
		p.talk(3)
		p.press('#', 500)
		p.press('#', 3)
		if got := typed(p.packets); got != "11##" {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestALostPressLeavesAGapAndLossWithinOneDoesNot(t *testing.T) {
	p := &phone{step: 160}
	p.press('1', 10)
	p.packets = slices.Delete(p.packets, 2, 8)
	kept := len(p.packets)
	p.press('2', 1)
	p.packets = p.packets[:kept]
	p.press('3', 2)
	if got := typed(p.packets); got != "1?3" {
		t.Errorf("%q", got)
	}
}

func TestAPressThatSpansATakeoverCountsOnce(t *testing.T) {
	p := &phone{step: 960}
	p.press('5', 200)
	p.press('5', 3)
	for cut := 1; cut < 200; cut++ {
		c := caller{keys: media.Keys{On: true}}
		c.listen(New(1, c.keys, false, 0), p.packets[:cut])
		c.listen(New(2, c.keys, true, 0), p.packets[cut:])
		if c.typed != "5?5" {
			t.Fatalf("cut at %d: %q", cut, c.typed)
		}
	}
}

func TestAnHeirOfAnUnsavedListenerOwnsToAGap(t *testing.T) {
	c := caller{keys: media.Keys{On: true}}
	if got := c.keys.Take(New(2, c.keys, true, 0).Keyed()); got != "?" {
		t.Errorf("%q", got)
	}
}

// Whatever happens to packets, reports and saves, the digits are those typed, with a Gap wherever any are missing.
func TestDigitsAreRightOrMarked(t *testing.T) {
	whole := 0
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		p, keyed := &phone{step: 160 + 800*r.Uint32N(2), sequence: uint16(r.Uint32()), timestamp: r.Uint32()}, ""
		p.talk(1)
		for range 8 {
			key := "112#"[r.IntN(4)]
			p.press(key, 2+r.IntN(3)*r.IntN(50))
			p.talk(r.IntN(4))
			keyed += string(key)
		}
		got := survive(r, mangle(r, p))
		if !regexp.MustCompile("^" + strings.ReplaceAll(got, "?", ".*") + "$").MatchString(keyed) {
			t.Fatalf("seed %d: typed %s, and the call has %s", seed, keyed, got)
		}
		if strings.ReplaceAll(got, "?", "") == keyed {
			whole++
		}
	}
	if whole < 1500 {
		t.Errorf("only %d calls had every digit", whole)
	}
}

// mangle loses, repeats and swaps packets, but for the first and the last few.
func mangle(r *rand.Rand, p *phone) (out []packet.RTP) {
	for i := 0; i < len(p.packets); i++ {
		switch n := r.IntN(100); {
		case i > 0 && n < 3:
		case i > 0 && n < 4:
			i += r.IntN(10)
		case n < 8:
			out = append(out, p.packets[i], p.packets[i])
		case len(out) > 1 && n < 14:
			out = slices.Insert(out, len(out)-1, p.packets[i])
		default:
			out = append(out, p.packets[i])
		}
	}
	p.packets = nil
	p.talk(2)
	return append(out, p.packets...)
}

// survive returns what a call has saved in the end. Its reports are late, repeated or lost, and its holders and owners die.
func survive(r *rand.Rand, packets []packet.RTP) string {
	c := caller{keys: media.Keys{On: true}}
	saved, l := c, New(1, c.keys, false, 0)
	var reports []*media.Keyed
	for _, p := range packets {
		l.Hear(p, p.PayloadType() == eventType, 0)
		reports = append(reports, l.Keyed())
		switch n := r.IntN(600); {
		case n < 200:
			c.typed += c.keys.Take(reports[max(0, len(reports)-1-r.IntN(9))])
		case n < 300:
			l.Follow(c.keys)
		case n < 500:
			saved = c
		case n < 503:
			c = saved
			l.Follow(c.keys)
		case n < 504:
			l = New(l.name+1, c.keys, true, 0)
		}
	}
	l.Follow(c.keys)
	return c.typed + c.keys.Take(l.Keyed())
}

// An heir may open an anchor as it was last ordered, and then read a call that had not saved its first listener.
func TestAnHeirWhoseFirstSpecWasNeverSavedOwnsToAGap(t *testing.T) {
	ordered, saved := media.Spec{Keys: media.Keys{On: true, Listener: 1}, Unclaimed: true}, media.Spec{Keys: media.Keys{On: true}}
	l := New(2, ordered.Keys, true, 0)
	l.Follow(saved.Keys)
	if restarts, got := saved.RestartsKeys(&ordered), saved.Keys.Take(l.Keyed()); restarts || got != "?" {
		t.Errorf("%q, restarted: %t", got, restarts)
	}
}

// A standby may listen in between, as while the holder stalls.
func TestAListenerThatGetsTheCallBackRepeatsNoDigit(t *testing.T) {
	p, c := &phone{step: 160}, caller{keys: media.Keys{On: true}}
	holder := New(1, c.keys, false, 0)
	for i, key := range []byte("1234") {
		p.packets = nil
		if p.press(key, 2); i == 2 {
			c.listen(New(2, c.keys, true, 0), p.packets)
			holder.Follow(c.keys)
		} else {
			c.listen(holder, p.packets)
		}
	}
	if c.typed != "12?3?4" {
		t.Errorf("%q", c.typed)
	}
}

func TestAnEndThatSkipsNumbersBeforeEveryPressIsBelievedFromTheThird(t *testing.T) {
	p := &phone{step: 160}
	p.talk(2)
	for _, key := range []byte("12345") {
		p.sequence += 15
		p.press(key, 4)
	}
	p.sequence += 15
	p.talk(2)
	if got := typed(p.packets); got != "?1?2345?" {
		t.Errorf("%q", got)
	}
}

func TestAudioThatBreaksOffInAnEntryLeavesAGapBeforeItEnds(t *testing.T) {
	for want, suppressesSilence := range map[string]bool{"4?": false, "4": true} {
		p, c := &phone{step: 160}, caller{keys: media.Keys{On: true}}
		if p.talk(50); suppressesSilence {
			p.send(comfortNoise, false, p.timestamp, []byte{1})
		}
		p.press('4', 4)
		p.talk(5)
		l := New(1, c.keys, false, 0)
		c.listen(l, p.packets)
		for _, quiet := range []time.Duration{frame, 2 * time.Second, 3 * time.Second, 4 * time.Second} {
			if c.typed != "4" && quiet <= 3*time.Second {
				t.Errorf("%q before the entry is about to end", c.typed)
			}
			l.Listen(time.Duration(len(p.packets))*frame + quiet)
			c.typed += c.keys.Take(l.Keyed())
			l.Follow(c.keys)
		}
		if c.typed != want {
			t.Errorf("%q, not %q", c.typed, want)
		}
	}
}

func TestAFollowerBeginsEachPressOnceAndKnowsItsLength(t *testing.T) {
	p := &phone{step: 960}
	p.press('1', 200)
	p.press('1', 5)
	var f Follower
	var lengths []uint32
	for _, sent := range append(p.packets, p.packets[202]) {
		ticks, begins, current := f.Follow(sent)
		if begins {
			lengths = append(lengths, 0)
		}
		if current {
			lengths[len(lengths)-1] = ticks / p.step
		}
	}
	if !slices.Equal(lengths, []uint32{200, 5}) {
		t.Error(lengths)
	}
}

func TestAnUpdateThatChangesPlacesWithAnEndPacketIsNoPress(t *testing.T) {
	for behind := 1; behind <= 3; behind++ {
		p := &phone{step: 160}
		p.send(eventType, true, 0, Event('1', 160, false))
		for i := range 4 {
			p.send(eventType, false, 0, Event('1', map[bool]uint16{true: 480, false: 640}[i == behind], i != behind))
		}
		if got := typed(p.packets); got != "1" {
			t.Errorf("behind %d end packets: %q", behind, got)
		}
	}
}

func TestTheFirstPressAfterATakeoverCountsThoughItHasTheLastOnesTimestamp(t *testing.T) {
	p, c := &phone{}, caller{keys: media.Keys{On: true}}
	p.press('2', 4)
	c.listen(New(1, c.keys, false, 0), p.packets)
	p.packets = nil
	p.talk(50)
	p.press('2', 4)
	if c.listen(New(2, c.keys, true, 0), p.packets); c.typed != "2?2" {
		t.Errorf("%q", c.typed)
	}
}
