package call_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/records"
)

var ringingTone = media.Music{Tone: media.NorthAmerican}

func (w *world) isPlayed(c *calltest.Call, want media.Music) {
	w.t.Helper()
	w.steadily("the tone", func() bool {
		spec, open := w.anchorOf(c)
		return open && spec.Music == want
	})
}

func TestTransfereeHearsRingingUntilTheTargetAnswersOrRefuses(t *testing.T) {
	scripted(t, func(w *world) {
		desk, colleague := w.phone("100"), w.phone("101")
		a, b := w.connect(w.carrier("first"), reception, desk)
		b.Transfer("101")
		w.rings(colleague).Refuse(486, "")
		w.talks(a, b)
		b.Transfer("101")
		w.rings(colleague)
		w.crash(gap)
		w.isPlayed(a, media.Music{On: true, Tone: media.NorthAmerican})
		c := w.rings(colleague)
		c.Answer()
		w.talks(a, c)
		w.isPlayed(a, media.Music{})
	})
}

func TestCallerWithADescriptionHearsRingingOnceTheCalleeRings(t *testing.T) {
	for _, statuses := range [][]int{{180}, {183, 180}, {180, 183}, {183}} {
		scripted(t, func(w *world) {
			carrier := w.carrier("second")
			carrier.OnCall = (*calltest.Call).Trying
			a := w.phone("100").Dial(outside)
			b, want := w.rings(carrier), media.Music{}
			for _, status := range statuses {
				if status == 180 {
					want = ringingTone
				}
				b.RespondWith(status, offer(b.Audio.Addr().String(), "m=audio 4000 RTP/AVP 0\r\n"))
				w.isPlayed(a, want)
				expect(w, "the caller's status", a.Status, status)
			}
			b.Answer()
			w.talks(a, b)
			w.isPlayed(a, media.Music{})
		})
	}
}

func TestAnEndMayNameAnAnchorOfOurs(t *testing.T) {
	scripted(t, func(w *world) {
		_, first := w.connect(w.phone("100"), "101", w.phone("101"))
		second, _ := w.connect(w.phone("102"), "103", w.phone("103"))
		first.Audio, second.Audio = second.Server.Anchor, first.Server.Anchor
		first.Reinvite()
		second.Reinvite()
		w.wait(time.Second)
		w.crash(gap)
		w.steadily("each anchor to name the other", func() bool {
			a, _ := w.anchorOf(first)
			b, _ := w.anchorOf(second)
			return a.Direct && b.Direct && a.Remote == b.Anchor && b.Remote == a.Anchor
		})
	})
}

// namesHost has an end give a name in place of its address.
func (w *world) namesHost(e *end, name string) {
	w.garble = func(data []byte) []byte {
		own := []byte("c=IN IP4 " + e.Flow.Remote.Addr().String())
		return bytes.ReplaceAll(data, own, []byte("c=IN IP4 " + name + "            ")[:len(own)])
	}
}

func TestAHostNameInADescriptionIsLookedUp(t *testing.T) {
	script := func(w *world) {
		carrier, gateway, desk := w.carrier("first"), w.carrier("second"), w.phone("100")
		w.namesHost(carrier, "Second.test")
		a := carrier.Dial(reception)
		b := w.rings(desk)
		b.Answer()
		w.steadily("audio to go to the name's address", func() bool {
			named := *a
			named.Audio = netip.AddrPortFrom(gateway.Flow.Remote.Addr(), a.Audio.Port())
			return w.hears(&named, b) && w.hears(b, &named)
		})
	}
	for at := range play(t, none, -1, script).steps {
		play(t, crashSaved, at, script)
		play(t, crashUnsaved, at, script)
	}
}

func TestANameWithoutAnAddressEndsTheCallUnlessTheEndIsHeard(t *testing.T) {
	for _, heard := range []bool{true, false} {
		scripted(t, func(w *world) {
			carrier, desk := w.carrier("first"), w.phone("100")
			w.namesHost(carrier, "no.test")
			a := carrier.Dial(reception)
			w.rings(desk).Answer()
			if w.wait(time.Second); heard {
				w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Learnt: media.Learnt{Source: a.Audio}}})
				w.wait(3 * time.Minute)
				expect(w, "the call", a.State, calltest.Up)
				return
			}
			expect(w, "the cause", w.recordOf(a).Cause, "audio_lost")
		})
	}
}

func TestRecordHasWhatEachEndReports(t *testing.T) {
	scripted(t, func(w *world) {
		a, _ := w.connect(w.phone("100"), "101", w.phone("101"))
		reports := func(trip time.Duration, losses media.Losses) {
			reception := media.Reception{Blocks: 1, Losses: losses, RoundTrip: trip}
			w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Heard: true, Reception: reception}})
		}
		reports(40*time.Millisecond, media.Losses{{SSRC: 1, Lost: 60}})
		a.Hold(true)
		w.wait(time.Second)
		reports(0, media.Losses{{SSRC: 1, Lost: 100}}) // It is never saved.
		w.crash(gap)
		w.wait(time.Second)
		reports(60*time.Millisecond, media.Losses{{SSRC: 2, Lost: 5}, {SSRC: 1, Lost: 120}})
		a.HangUp()
		legs := w.recordOf(a).Legs
		expect(w, "the caller's", legs[0].Reported, records.Reported{Reports: 2, LostPackets: 125, RoundTripMS: 50})
		expect(w, "the callee's", legs[1].Reported, records.Reported{})
	})
}
