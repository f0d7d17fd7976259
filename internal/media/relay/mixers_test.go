package relay

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/mixer"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
)

// table is ends that each send one constant sample, twice that of the end before. A sum thus shows who is in it.
type table struct {
	t    *testing.T
	ends []*end
	// ever has, for each end, all that it has heard.
	ever [5]int
}

const voiceStep = 512

func voicesIn(code byte) int { return (int(g711.DecodeUlawFrame(code)) + voiceStep/2) / voiceStep }

func (tb *table) seat(s *site, holder *server, mix media.Mix) *end {
	e := s.answered(holder, func(spec *media.Spec) { spec.Mix = mix })
	tb.ends = append(tb.ends, e)
	return e
}

// hears has all talk until each has just heard the given ends, one bit for each.
func (tb *table) hears(wanted ...int) {
	tb.t.Helper()
	eventually(tb.t, fmt.Sprintf("the ends hear %b", wanted), func() bool {
		for i, e := range tb.ends {
			e.send(append(e.next()[:packet.HeaderSize], bytes.Repeat([]byte{g711.EncodeUlawFrame(voiceStep << i)}, 160)...), e.spec.Anchor)
		}
		time.Sleep(music.FrameTime / 2)
		all := true
		for i, e := range tb.ends {
			last := -1
			for data, _ := e.receive(time.Millisecond); data != nil; data, _ = e.receive(time.Millisecond) {
				last = voicesIn(data[len(data)-1])
				tb.ever[i] |= last
			}
			all = all && last == wanted[i]
		}
		return all
	})
}

func roomAt(srv *server, name string) media.Mix {
	return media.Mix{ID: media.NewMixID(name), At: srv.ip, Speaks: media.Floor, Hears: media.Floor}
}

func TestARoomGoesOnAtWhoeverRelaysItsAddress(t *testing.T) {
	for name, lose := range map[string]func(s *site, lost, heir *server){
		"takeover": func(s *site, lost, heir *server) {
			s.change(fence(lost), heir, s.all[2]) // It goes on mixing for all that it knows.
			s.change(move(lost.ip, heir, false), heir, s.all[2])
			check(s.t, heir.Hold(lost.ip))
		},
		"standby": func(s *site, lost, heir *server) {
			lost.Close()
			s.all[2].Lend(lost.ip, lost.config.Incarnation, heir.config.Incarnation)
			check(s.t, heir.StandIn(lost.ip, clock.BootNow().Add(time.Hour)))
		},
		"drain": func(s *site, lost, heir *server) {
			lost.Release(lost.ip, heir.config.Incarnation)
			s.change(move(lost.ip, heir, true))
			check(s.t, heir.Hold(lost.ip))
		},
		"drain that waits for the store": func(_ *site, lost, heir *server) {
			lost.Release(lost.ip, heir.config.Incarnation)
			lost.Relay.mu.Lock()
			defer lost.Relay.mu.Unlock()
			yielding := lost.tenures[lost.ip]
			yielding.since += time.Hour // However slow the machine is.
			lost.tenures[lost.ip] = yielding
			lost.publishRoutes()
		},
		"fixed address": func(s *site, lost, _ *server) {
			lost.Close()
			s.change(func(v *cluster.View) {
				fence(lost)(v)
				v.Addresses[lost.ip] = cluster.Address{IP: lost.ip, Holder: lost.config.Incarnation, Epoch: 1, Fixed: true}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, tb := newSite(t), &table{t: t}
			lost, heir, other := s.server(), s.server(), s.server()
			muted := roomAt(lost, "a")
			muted.Speaks = 0
			first := tb.seat(s, heir, roomAt(lost, "a"))
			tb.seat(s, other, roomAt(lost, "a"))
			tb.seat(s, other, muted)
			tb.seat(s, other, roomAt(lost, "b"))
			tb.hears(0b10, 0b01, 0b11, 0)
			lose(s, lost, heir)
			first.spec.Holds = true // So that nothing from before can pass for the new mix.
			first.install()
			tb.hears(0b10, 0, 0b10, 0)
			if tb.ever != [5]int{0b10, 0b01, 0b11, 0} {
				t.Errorf("the ends have heard %b", tb.ever)
			}
		})
	}
}

// Servers that know of the drain of a fixed address use a substitute, so its heir must not mix for those that do not know yet.
func TestAnHeirMixesOnlyAtAnAddressThatItDraws(t *testing.T) {
	for _, fixed := range []bool{false, true} {
		s := newSteppedSite(t)
		giver, heir := s.server(), s.server()
		s.change(func(v *cluster.View) {
			v.Addresses[giver.ip] = cluster.Address{IP: giver.ip, Home: "giver", Holder: giver.config.Incarnation, Epoch: 1, Fixed: fixed}
		})
		w := newWorker(heir.Relay)
		w.begin()
		w.toMixer(&link.Entry{Kind: link.Voice, To: netip.AddrPortFrom(giver.ip, 2), ToEpoch: 2, Data: make([]byte, mixer.HeaderSize)}, w.routes.place(giver.ip))
		if mixes := heir.mixers[0].isHanded(giver.ip, w.now); mixes == fixed {
			t.Errorf("fixed: %v, and the heir mixes: %v", fixed, mixes)
		}
	}
}

func TestOnlyTheAgentHearsAWhisper(t *testing.T) {
	s, tb := newSite(t), &table{t: t}
	store := &shelf{opened: make(chan struct{})}
	close(store.opened)
	x, y := s.server(), s.server(func(c *Config) { c.Files = store })
	customer, agent, supervisor := tb.seat(s, x, roomAt(y, "a")), tb.seat(s, y, roomAt(y, "a")), tb.seat(s, x, roomAt(y, "a"))
	agent.spec.Track = media.Track{File: "f", From: media.InstantOf(time.Now())}
	connect(customer, agent)
	set := func(e *end, speaks, hears media.MixChannels) {
		e.spec.Mix.Speaks, e.spec.Mix.Hears = speaks, hears
		e.install()
	}
	set(supervisor, media.Whisper, media.Floor|media.Whisper)
	set(agent, media.Floor, media.Floor|media.Whisper)
	for _, hears := range []media.MixChannels{0, media.Floor} {
		set(customer, media.Floor, hears)
		tb.hears(0b010, 0b101, 0b011)
	}
	if tb.ever[0] != 0b010 {
		t.Errorf("the customer has heard %b", tb.ever[0])
	}
	eventually(t, "a recording of both ends", func() bool {
		store.mu.Lock()
		audio := bytes.Clone(store.audio)
		store.mu.Unlock()
		recorded := 0
		for _, code := range audio {
			recorded |= voicesIn(code)
		}
		if tb.hears(0b010, 0b101, 0b011); recorded > 0b011 {
			t.Fatal("the recording has the whisper")
		}
		return recorded == 0b011
	})
	set(supervisor, media.Floor, media.Floor|media.Whisper)
	tb.hears(0b110, 0b101, 0b011)
}
