package mixer

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func TestAListenerIsToldOfLostSpeechAndNotOfSilence(t *testing.T) {
	faults := []string{"none", "end", "link", "anchor", "fixed anchor", "anchor and mixer"}
	for seed := range 600 {
		random, fault := rand.New(rand.NewPCG(uint64(seed), 0)), faults[seed%len(faults)]
		m := meeting{Mixer: New()}
		listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
		account, from, sequence := NewAccount("a", false), speaker.anchor, uint16(random.Uint32())
		render := func() {
			f := account.Frame()
			f.ID, f.Speaks = speaker.ID, media.Floor
			m.Hear(from, here, f.AppendTo(nil))
		}
		begins := 100 + random.IntN(50)
		ends, speaks := begins+10+random.IntN(100), true
		var lost, told [400]bool
		for frame := 1; frame < len(lost); frame++ {
			if frame == ends && fault != "none" && fault != "end" && fault != "link" {
				if account = NewAccount("a", true); fault == "fixed anchor" {
					from = netip.AddrPortFrom(here, 9)
				}
			}
			down, turns := fault != "none" && frame >= begins && frame < ends, frame > 1 && random.IntN(40) == 0
			data := speaker.next(frameSize)
			if speaks = speaks != turns; speaks {
				sequence, lost[frame] = sequence+1, down
			}
			if speaks && (!down || fault == "link") {
				if account.Follow(packet.NewRTP(nil, 0, turns, sequence, 0, 1), true, true) && !down {
					render()
				}
				if account.Spoke(); !down {
					m.Hear(from, here, data)
				}
			}
			if frame%10 == 1 && (!down || fault == "end") {
				render()
			}
			if fault == "anchor and mixer" && frame == begins {
				m.Reset()
			}
			m.Hear(listener.anchor, here, listener.next(frameSize))
			m.Tick(uint32(frame), func(_ netip.Addr, to netip.AddrPort, f *Frame) {
				for at, until := f.Lack(); to == listener.anchor && at < until; at++ {
					told[at] = true
				}
			})
		}
		untold := 0
		for frame := range lost {
			if lost[frame] && !told[frame] {
				untold++
			}
			if told[frame] && fault == "none" {
				t.Fatalf("seed %d: frame %d is said to lack speech", seed, frame)
			}
		}
		if untold >= shortestLack && (fault != "end" || account.sequence == sequence) { // Only an end's next packet shows its loss.
			t.Errorf("seed %d: a fault of the %s lost %d frames of which nobody was told", seed, fault, untold)
		}
	}
}

func TestAListenerIsToldOfSpeechThatIsDroppedToLessenTheDelay(t *testing.T) {
	m := meeting{Mixer: New()}
	listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
	m.talk(5)
	for range 10 {
		m.tick()
	}
	for range 10 {
		m.Hear(speaker.anchor, here, speaker.next(frameSize))
	}
	var longest uint32
	for range 3 * reviewFrames {
		m.Hear(listener.anchor, here, listener.next(frameSize))
		m.Hear(speaker.anchor, here, speaker.next(frameSize))
		m.frame++
		m.Tick(m.frame, func(_ netip.Addr, _ netip.AddrPort, f *Frame) {
			from, until := f.Lack()
			longest = max(longest, until-from)
		})
	}
	if longest != 9 {
		t.Errorf("it was told of %d frames", longest)
	}
}

func TestAMixerThatStallsStillTellsOfAnEarlierLoss(t *testing.T) {
	const begins, ends, stall = 10, 50, 2 * keptFrames
	for _, stallsAfter := range []int{ends - 10, ends} {
		m := meeting{Mixer: New()}
		listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
		told := false
		for turn := 1; turn < 2*ends; turn++ {
			if m.frame++; turn == stallsAfter+1 { // It wakes before the anchors' next frames come.
				m.frame += stall
			} else if m.Hear(listener.anchor, here, listener.next(frameSize)); turn <= begins {
				m.Hear(speaker.anchor, here, speaker.next(frameSize))
			} else if turn == ends {
				account := Frame{ID: speaker.ID, Speaks: media.Floor, SSRC: 1, Timestamp: ends}
				m.Hear(speaker.anchor, here, account.AppendTo(nil))
			}
			m.Tick(m.frame, func(_ netip.Addr, to netip.AddrPort, f *Frame) {
				from, until := f.Lack() // The frame before the stall arrives too late.
				told = told || turn != stallsAfter && to == listener.anchor && from <= begins && until >= ends
			})
		}
		if !told {
			t.Errorf("a stall after frame %d hid the loss", stallsAfter)
		}
	}
}

func TestAMissedPartysLackIsOpenUntilItSpeaksOrHasGone(t *testing.T) {
	for _, returns := range []bool{true, false} {
		m := meeting{Mixer: New()}
		listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
		var open, closed uint32 // The longest of each.
		for frame := uint32(1); frame < 300; frame++ {
			if m.Hear(listener.anchor, here, listener.next(frameSize)); frame <= 10 || frame > 100 && returns {
				m.Hear(speaker.anchor, here, speaker.next(frameSize))
			} else if frame <= 100 {
				account := Frame{ID: speaker.ID, Speaks: media.Floor, SSRC: 1, Timestamp: 10, Missed: frame > 60}
				m.Hear(speaker.anchor, here, account.AppendTo(nil))
			}
			m.Tick(frame, func(_ netip.Addr, to netip.AddrPort, f *Frame) {
				if from, until := f.Lack(); to == listener.anchor && until == frame {
					open = max(open, until-from)
				} else if to == listener.anchor {
					closed = max(closed, until-from)
				}
			})
		}
		if open < 90 || (closed >= 90) == returns {
			t.Errorf("a party who returns (%v) left an open lack of %d frames and a final one of %d", returns, open, closed)
		}
	}
}
