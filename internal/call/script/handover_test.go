package script

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"stayline/internal/media"
	anchor "stayline/internal/media/keypad"
	"stayline/internal/media/packet"
)

const (
	eventType = 101
	frame     = 20 * time.Millisecond
)

// habit gives a packet of a press its timestamp, from that of the press's start and the present one.
type habit func(began, present uint32) uint32

func lawful(began, _ uint32) uint32 { return began }

func chromium(began, present uint32) uint32 { return present - (present-began)%66_240 }

// dialled returns the packets of a caller who talks between its keys.
func dialled(keys string, frames int, step uint32, stamp habit) (packets []packet.RTP) {
	send := func(payloadType uint8, marked bool, timestamp uint32, payload []byte) {
		packets = append(packets, append(packet.NewRTP(nil, payloadType, marked, uint16(len(packets)), timestamp, 7), payload...))
	}
	present := func() uint32 { return uint32(len(packets)) * step }
	talk := func() {
		for range 8 {
			send(111, false, present(), []byte{1, 2, 3, 4})
		}
	}
	talk()
	for _, key := range []byte(keys) {
		began := present()
		for i := range frames + 3 {
			send(eventType, i == 0, stamp(began, present()), anchor.Event(key, uint16(min(i+1, frames)*160), i >= frames))
		}
		talk()
	}
	return packets
}

// moved returns what a call takes if the next holder hears the packets from the cut on, but for some that are lost. Its
// first report overtakes the other's last.
func moved(packets []packet.RTP, cut, lost int) (typed string) {
	var h handover
	keys, now := media.Keys{On: true}, time.Unix(1, 0)
	report := func(l *anchor.Listener) {
		taken, _ := h.take(&keys, l.Keyed(), true, now)
		typed += taken
		l.Follow(keys)
	}
	hear := func(l *anchor.Listener, packets []packet.RTP) {
		for i, p := range packets {
			l.Hear(p, p.PayloadType() == eventType, time.Duration(i)*frame)
		}
	}
	first := anchor.New(1, keys, false, 0)
	report(first)
	hear(first, packets[:cut])
	next := anchor.New(2, keys, true, 0)
	report(next)
	first.Leave()
	report(first)
	hear(next, packets[cut+lost:])
	now = now.Add(seamTime)
	report(next)
	return typed
}

func TestAPlannedMoveLeavesAnEntryWhole(t *testing.T) {
	packets := dialled("4711#", 5, 160, lawful)
	for cut := 1; cut < len(packets); cut++ {
		if got := moved(packets, cut, 0); got != "4711#" {
			t.Errorf("cut at %d: %q", cut, got)
		}
	}
}

func TestKeysAreRightOrMarkedThroughAMove(t *testing.T) {
	keys := "11211"
	habits := []habit{lawful, chromium, func(_, present uint32) uint32 { return present }, func(_, _ uint32) uint32 { return 5000 }}
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 0))
		packets := dialled(keys, 2+r.IntN(2)*r.IntN(100), 960, habits[r.IntN(len(habits))])
		lost := r.IntN(2) * r.IntN(20)
		got := moved(packets, 1+r.IntN(len(packets)-lost-1), lost)
		if whole, _, marked := strings.Cut(got, "?"); !strings.HasPrefix(keys, whole) || !marked && whole != keys {
			t.Fatalf("seed %d: %q", seed, got)
		}
	}
}

func TestChromiumsLongPressCountsOnceThroughATakeover(t *testing.T) {
	packets, once := dialled("5", 300, 960, chromium), regexp.MustCompile(`^5\?+$`)
	for cut := 10; cut < 290; cut++ {
		if got := moved(packets, cut, 10); !once.MatchString(got) {
			t.Fatalf("cut at %d: %q", cut, got)
		}
	}
}

func TestTheWaitForTheLastHolderDoesNotLengthenTheDoubt(t *testing.T) {
	var s Script
	s.Keypad.Anchor = media.Keys{On: true, Listener: 1}
	moved, next := time.Unix(1, 0), anchor.New(2, s.Keypad.Anchor, true, 0)
	for i := range time.Duration(3) {
		s.Report(&media.Report{Keyed: next.Keyed()}, true, moved.Add(i*media.RepeatEvery))
	}
	if lasts := s.Keypad.Doubt[ByAudio].Sub(moved); lasts != keyTime {
		t.Errorf("keys are suspect for %v", lasts)
	}
}

func TestAKeyIsSuspectForThreeSecondsAfterALossThatFollowsAMove(t *testing.T) {
	for _, talks := range []bool{true, false} {
		for lost := 10; lost < 100; lost++ {
			var s Script
			s.Keypad.Anchor = media.Keys{On: true}
			moved, sequence := time.Unix(1, 0), uint16(0)
			first := anchor.New(1, s.Keypad.Anchor, false, 0)
			first.Hear(append(packet.NewRTP(nil, 0, false, sequence, 0, 7), 1), false, 0)
			first.Leave()
			s.Report(&media.Report{Keyed: first.Keyed()}, true, moved)
			next := anchor.New(2, s.Keypad.Anchor, true, 0)
			for i := range lost + 136 { // The next is told of no save, as on a slow disk.
				at, news := time.Duration(i)*frame, false
				if talks || i < lost || i == lost+135 {
					sequence++
				}
				if i == lost+135 {
					news = next.Hear(append(packet.NewRTP(nil, eventType, true, sequence, uint32(i*160), 7), anchor.Event('3', 160, false)...), true, at)
				} else if talks && i >= lost {
					news = next.Hear(append(packet.NewRTP(nil, 0, false, sequence, uint32(i*160), 7), 1), false, at)
				}
				if news || at%media.RepeatEvery == 0 {
					s.Report(&media.Report{Keyed: next.Keyed()}, true, moved.Add(at))
				}
			}
			if !strings.HasSuffix(s.Keypad.Typed, "!3") {
				t.Fatalf("after %d lost packets of a caller who talks (%v) the call has %q", lost, talks, s.Keypad.Typed)
			}
		}
	}
}
