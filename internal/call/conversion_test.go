package call_test

import (
	"maps"
	"strings"
	"testing"

	"stayline/internal/call/calltest"
	"stayline/internal/media"
)

func (w *world) opusPhone(extension string) *end {
	e := w.phone(extension)
	e.Codecs = []string{"111 opus/48000/2", "110 telephone-event/48000"}
	return e
}

// converted requires a mixer between an end with Opus and one with G.711.
func (w *world) converted(wide, narrow *calltest.Call) {
	w.t.Helper()
	w.steadily("converted audio", func() bool {
		a, _ := w.anchorOf(wide)
		b, _ := w.anchorOf(narrow)
		return wide.State == calltest.Up && narrow.State == calltest.Up && w.mayHear(wide, narrow) && w.mayHear(narrow, wide) &&
			a.Codecs.Play == media.Opus && b.Codecs.Play == media.PCMU && a.Mix.Peer == b.Codecs && b.Mix.Peer == a.Codecs &&
			strings.Contains(wide.Server.Codecs[0], "opus")
	})
}

func init() { maps.Copy(kinds, conversions) }

var conversions = map[string]func(*world){
	"Opus to a carrier with G.711": func(w *world) {
		carrier := w.carrier("second")
		a := w.opusPhone("100").Dial(outside)
		b := w.rings(carrier)
		b.Answer()
		w.converted(a, b)
		a.Hold(true)
		w.holds(a, b)
		a.Hold(false)
		w.converted(a, b)
	},
	"G.711 to a phone with Opus": func(w *world) {
		desk := w.opusPhone("100")
		a := w.carrier("second").Dial(reception)
		w.rings(desk).Refuse(488, "")
		b := w.rings(desk)
		if !strings.Contains(string(b.Invite.Body()), "opus") { // A fault has had it rung anew.
			b.Refuse(488, "")
			b = w.rings(desk)
		}
		b.Answer()
		w.converted(b, a)
	},
}

func TestConversionFollowsTransfersPickupsAndSupervisors(t *testing.T) {
	scripted(t, func(w *world) {
		w.withRooms()
		browser, desk, carrier := w.opusPhone("100"), w.opusPhone("101"), w.carrier("second")
		a, b := w.connect(browser, "101", desk)
		expect(w, "that two ends with Opus are left alone", w.unsupervised(a, b)(), true)
		b.Transfer(outside)
		c := w.rings(carrier)
		c.Answer()
		w.converted(a, c)

		boss := w.listenIn(w.phone("103"))
		w.command(boss, "5", "whispering")
		w.converted(a, c)
		expect(w, "who hears a whisper", [2]bool{w.mayHear(a, boss), w.mayHear(c, boss)}, [2]bool{true, false})
		a.HangUp()

		away := w.phone("102")
		d := w.phone("125").Dial("102")
		w.ringsOn(away)
		w.converted(desk.Dial("**102"), d)
	})
}

func TestNothingIsConvertedWithFullMixers(t *testing.T) {
	scripted(t, func(w *world) {
		for inc, server := range w.view.Servers {
			server.MixersFull = true
			w.view.Servers[inc] = server
		}
		carrier := w.carrier("second")
		w.opusPhone("100").Dial(outside)
		expect(w, "an offer of G.711", strings.Contains(string(w.rings(carrier).Invite.Body()), "PCMU"), false)
	})
}

func TestATransferMovesAnEndToACodecThatCanBeConverted(t *testing.T) {
	const g722 = "9 G722/8000"
	for _, targetIsWide := range []bool{true, false} {
		scripted(t, func(w *world) {
			desk, wide, narrow := w.phone("100"), w.phone("101"), w.phone("102")
			desk.Codecs, wide.Codecs = []string{g722, pcmu}, []string{g722, opus}
			first, a := w.connect(desk, "101", wide)
			second, b := w.connect(desk, "102", narrow)
			if targetIsWide {
				first, second = second, first
			}
			first.TransferTo(second)
			w.converted(a, b)
		})
	}
}

func TestATransferMovesACarrierToACodecThatCanBeConverted(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier, target := w.phone("100"), w.carrier("first"), w.phone("102")
		desk.Codecs, carrier.Codecs, target.Codecs = []string{opus, g729}, []string{g729}, []string{opus}
		first, a := w.connect(desk, outside, carrier)
		carrier.Codecs = []string{g729, pcmu}
		second, b := w.connect(desk, "102", target)
		first.TransferTo(second)
		w.converted(b, a)
	})
}
