package latch

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// usually returns a latch with the Spec that a call gives an end.
func usually(t *testing.T, spec media.Spec) *bench {
	b := &bench{t: t, now: time.Hour}
	spec.Translated = max(spec.Translated, media.FromSamePort)
	b.Expect(&spec)
	b.Loosen(b.now)
	b.Connect(b.now)
	return b
}

// waits has a source keep up a stream until it has had its patience.
func (b *bench) waits(s *sender) {
	b.t.Helper()
	b.hears(s, int(patience/(20*time.Millisecond)), false)
	b.takes(s)
}

var overIPv6 = media.Spec{SignalIP: netip.MustParseAddr("2001:db8::1"), Remote: natSpec.Remote}

func TestPlainAudioFromAnUnshownAddressAndPortIsHeard(t *testing.T) {
	for _, spec := range []media.Spec{natSpec, overIPv6, carrierSpec} {
		usually(t, spec).takes(&sender{from: at("203.0.113.6:4000"), ssrc: 1})

		pool := "203.0.113."
		if spec.Carrier { // Its SDP reaches it, so only its own pool is sent anything.
			pool = "198.51.101."
		}
		b, phone := usually(t, spec), &sender{from: at(pool + "6:5000"), ssrc: 1}
		b.waits(phone)
		b.hears(phone, 100, true)
		spec.Translated = media.FromSamePort
		b.Expect(&spec)
		for _, holder := range []*bench{b.heir(spec, 0), b} {
			if target := holder.Target(packet.IsRTP); target != phone.from {
				t.Fatalf("audio goes to %s", target)
			}
			holder.hears(&sender{from: at(pool + "7:6000"), ssrc: 1, sequence: phone.sequence}, 1, true) // The pool has remapped it.
		}
	}
}

func TestAStrangerWhoSendsFirstDoesNotKeepAnOrdinaryPhonesAudio(t *testing.T) {
	for _, translated := range []media.Translated{media.FromSamePort, media.FromAnyPort} {
		for _, from := range []string{"198.51.100.9:4000", "198.51.100.9:5000"} {
			for _, ahead := range []int{1, 10, 100, 3000} {
				spec := natSpec
				spec.Translated = translated
				b, stranger, phone := usually(t, spec), &sender{from: at(from), ssrc: 2}, &sender{from: at("203.0.113.5:30001"), ssrc: 1}
				for range ahead {
					b.now += 20 * time.Millisecond
					b.AdmitRTP(stranger.from, stranger.next(), false, b.now)
				}
				b.Loosen(b.now) // A hold gives it no right to come back.
				b.hears(phone, 1, true)
				for _, holder := range []*bench{b.heir(spec, 0), b} {
					holder.hears(stranger, 500, false)
					holder.hears(phone, 1, true)
				}
			}
		}
	}
}

func TestAStrangerDoesNotTakeAPooledPhonesPlace(t *testing.T) {
	b, phone := usually(t, natSpec), &sender{from: at("203.0.113.6:5000"), ssrc: 1}
	b.waits(phone)
	b.hears(phone, 100, true)
	b.hears(&sender{from: at("198.51.100.9:4000"), ssrc: 2}, 500, false)
	b.hears(&sender{from: at("198.51.100.9:5000"), ssrc: 3}, 500, false)
	b.hears(phone, 1, true)
}

func TestAStreamIsFollowedToTheOtherUplinkOnlyOnceItHasStopped(t *testing.T) {
	b, phone := usually(t, natSpec), &sender{from: at("203.0.113.5:30001"), ssrc: 1}
	b.hears(phone, 100, true)
	phone.from = at("198.51.100.9:5000")
	b.hears(phone, 4, false)
	b.hears(phone, 100, true)
}

func TestASilentEndGoesOnHearingBesideAnUnnamedSource(t *testing.T) {
	spec := media.Spec{SignalIP: natSpec.SignalIP, Remote: at("203.0.113.5:4000")}
	b := usually(t, spec)
	if b.waits(&sender{from: at("198.51.100.9:5000"), ssrc: 2}); b.SecondTarget(packet.IsRTP) != spec.Remote {
		t.Error("it gets no copy")
	}
}

func TestAStrangersReportIsNoSignOfTheEnd(t *testing.T) {
	if usually(t, natSpec).AdmitRTCP(at("198.51.100.9:4001"), packet.RTCP{0x80, 201, 0, 1, 0, 0, 0, 2}) {
		t.Error("it was admitted")
	}
}

func TestAFaxComesFromAnUnnamedSourceOnlyIfItsAudioDid(t *testing.T) {
	pooled, named := at("203.0.113.7:6000"), at("203.0.113.5:6000")
	for _, audio := range []netip.AddrPort{at("203.0.113.6:4000"), at("203.0.113.5:4000")} {
		b := usually(t, natSpec)
		for s := (&sender{from: audio, ssrc: 1}); s.sequence < steadyRun; {
			b.AdmitRTP(audio, s.next(), false, b.now)
		}
		b.Expect(&media.Spec{SignalIP: natSpec.SignalIP, Remote: at("192.168.1.9:4100"), Fax: true, Translated: media.FromAnyPort})
		if b.passes(pooled, training(0), b.now) == (audio.Addr() == natSpec.SignalIP) || !b.passes(named, training(0), b.now) || b.passes(pooled, training(1), b.now) {
			t.Errorf("with audio from %s", audio)
		}
	}
}

// streams has a source send, whatever becomes of that.
func (b *bench) streams(s *sender, d time.Duration) {
	for range d / (20 * time.Millisecond) {
		b.now += 20 * time.Millisecond
		b.AdmitRTP(s.from, s.next(), false, b.now)
	}
}

func TestAStrangerIsSentNothingOfACarriersCall(t *testing.T) {
	spec := carrierSpec
	spec.Translated = media.FromSamePort
	b, stranger := usually(t, spec), &sender{from: at("192.0.2.9:5555"), ssrc: 2}
	b.streams(stranger, 2*time.Second)
	for _, holder := range []*bench{b.heir(spec, 0), b} {
		if source, _ := holder.Source(); source != stranger.from || holder.Target(packet.IsRTP) != spec.Remote || holder.SecondTarget(packet.IsRTP).IsValid() {
			t.Errorf("with the source %s, audio goes to %s and %s", source, holder.Target(packet.IsRTP), holder.SecondTarget(packet.IsRTP))
		}
		remapped := &sender{from: at("192.0.2.10:6000"), ssrc: 2, sequence: stranger.sequence}
		if !holder.AdmitRTP(remapped.from, remapped.next(), false, holder.now) || holder.Target(packet.IsRTP) != spec.Remote {
			t.Errorf("the stream is not heard from its next address, or audio goes to %s", holder.Target(packet.IsRTP))
		}
	}
}

func TestAPooledPhoneThatStartsLateTakesItsAudioFromAStranger(t *testing.T) {
	for _, from := range []string{"198.51.100.9:5000", "203.0.7.7:5000"} {
		b, stranger, phone := usually(t, natSpec), &sender{from: at(from), ssrc: 2}, &sender{from: at("203.0.113.6:5000"), ssrc: 1}
		b.streams(stranger, 2*time.Second)
		b.waits(phone)
		b.hears(stranger, 500, false)
		b.hears(phone, 1, true)
	}
}

func TestANearerStrangerDoesNotTakeATalkingPhonesAudio(t *testing.T) {
	for _, c := range []struct {
		phone, stranger string
		after           time.Duration
	}{
		{"203.0.114.1:5000", "203.0.113.4:5000", time.Second},
		{"198.51.100.9:5000", "203.0.200.1:5000", time.Second},
		{"198.51.100.9:5000", "203.0.113.4:5000", startTime},
	} {
		b, phone := usually(t, natSpec), &sender{from: at(c.phone), ssrc: 1}
		b.streams(phone, c.after)
		b.hears(&sender{from: at(c.stranger), ssrc: 2}, 500, false)
		b.hears(phone, 1, true)
	}
}

func TestAPhoneIsFollowedIntoItsPoolOnlyJustAfterAHold(t *testing.T) {
	b, phone := usually(t, natSpec), &sender{from: at("203.0.113.5:30001"), ssrc: 1}
	b.hears(phone, 100, true)
	early := &sender{from: at("203.0.113.7:5000"), ssrc: 4}
	b.hears(early, 100, false)
	b.Loosen(b.now)
	b.hears(early, 40, false)
	b.hears(&sender{from: at("203.0.200.9:5000"), ssrc: 2}, 40, false)
	late := *b
	b.waits(&sender{from: at("203.0.113.6:5000"), ssrc: 3})
	b.hears(phone, 1, true)

	late.now += startTime
	late.hears(&sender{from: at("203.0.113.6:5000"), ssrc: 3}, 100, false)
}

func TestAPooledPhoneIsFoundByItsComfortNoise(t *testing.T) {
	for from, found := range map[string]bool{"203.0.113.6:5000": true, "198.51.100.9:5000": false} {
		b, phone := usually(t, natSpec), &sender{from: at(from), ssrc: 1}
		b.hears(phone, 1, false)
		b.now += 2 * time.Second
		b.hears(phone, 1, found)
	}
}
