package call_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

const alaw, wideband = "8 PCMA/8000", "9 G722/8000"

// takesOnlyItsCodecs has an end answer each call, or refuse it with 488 if the offer has none of its codecs.
func takesOnlyItsCodecs(e *end, codecs []string) {
	e.Codecs = codecs
	e.OnCall = func(c *calltest.Call) {
		if len(c.Invite.Body()) > 0 && len(c.Codecs()) == 0 {
			c.Refuse(488, "")
			return
		}
		c.Answer()
	}
}

// keptTo requires that no description which an end got has a static payload type other than the given ones.
func (w *world) keptTo(e *end, types ...string) {
	w.t.Helper()
	for _, m := range e.Got {
		if formats := regexp.MustCompile(`RTP/AVP ([\d ]+)`).FindSubmatch(m.Body()); formats != nil {
			for number := range strings.FieldsSeq(string(formats[1])) {
				if len(number) == 1 && !slices.Contains(types, number) {
					w.failf("%s was sent the codecs %s", e.User, formats[1])
				}
			}
		}
	}
}

// understood requires that two ends hear each other, each in a codec of its own.
func (w *world) understood(a, b *calltest.Call) {
	w.t.Helper()
	w.steadily("audio that both ends can play", func() bool {
		x, _ := w.anchorOf(a)
		y, _ := w.anchorOf(b)
		shared := slices.ContainsFunc(a.Codecs(), func(codec string) bool { return slices.Contains(b.Codecs(), codec) })
		return a.State == calltest.Up && b.State == calltest.Up && len(a.Codecs()) > 0 && len(b.Codecs()) > 0 &&
			(shared && w.hears(a, b) && w.hears(b, a) || x.Mix != media.Mix{} && y.Mix != media.Mix{} && w.mayHear(a, b) && w.mayHear(b, a))
	})
}

func TestATrunksCodecsHoldOnEveryWayOfACall(t *testing.T) {
	for _, listed := range [][]string{{"pcma"}, {"g722", "pcma"}} {
		for _, carrierHas := range [][]string{{alaw}, {pcmu, alaw}} {
			for _, phoneHas := range [][]string{{pcmu}, {wideband, pcmu}, {alaw, pcmu}} {
				for _, number := range []string{outside, "911", reception} {
					for _, late := range []bool{false, true} {
						t.Run(fmt.Sprint(listed, carrierHas, phoneHas, number, late), func(t *testing.T) {
							scripted(t, func(w *world) { w.keepsToCodecs(listed, carrierHas, phoneHas, number, late) })
						})
					}
				}
			}
		}
	}
}

func (w *world) keepsToCodecs(listed, carrierHas, phoneHas []string, number string, late bool) {
	w.provision(func(f *directory.File) { f.Trunks[0].Codecs, f.Emergency[0].Trunks = listed, []string{"first"} })
	desk, colleague, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
	takesOnlyItsCodecs(desk, phoneHas)
	takesOnlyItsCodecs(colleague, []string{pcmu})
	takesOnlyItsCodecs(carrier, carrierHas)
	caller := desk
	if number == reception {
		caller = carrier
	}
	if late {
		caller.DialWith(number, "")
	} else {
		caller.Dial(number)
	}
	answered := func(e *end) *calltest.Call {
		w.await("an answered call at "+e.User, func() bool { return len(e.Calls) > 0 && e.Calls[len(e.Calls)-1].State == calltest.Up })
		return e.Calls[len(e.Calls)-1]
	}
	inside, far := answered(desk), answered(carrier)
	w.understood(inside, far)
	far.ReinviteWith("")
	w.understood(inside, far)
	w.takeOver()
	w.understood(inside, far)
	if number != "911" {
		inside.Transfer("101")
		w.understood(answered(colleague), far)
	}
	if len(listed) == 1 {
		w.keptTo(carrier, "8")
	} else {
		w.keptTo(carrier, "8", "9")
	}
}

func TestACarrierThatRefusesEveryOfferGetsNoneTwice(t *testing.T) {
	for _, listed := range [][]string{nil, {"pcmu"}, {"pcmu", "pcma"}, {"g722", "opus"}, {"g729"}} {
		for _, number := range []string{outside, "911"} {
			scripted(t, func(w *world) {
				w.provision(func(f *directory.File) {
					f.Trunks[0].Codecs, f.Emergency[0].Trunks = listed, []string{"first", "second"}
				})
				first, second := w.carrier("first"), w.carrier("second")
				first.OnCall = func(c *calltest.Call) { c.Refuse(488, "") }
				a := w.phone("100").Dial(number)
				w.wait(time.Second)
				offers := map[string]bool{}
				for _, invite := range first.Requests(sipgo.INVITE) {
					formats := regexp.MustCompile(`RTP/AVP .*`).FindString(string(invite.Body()))
					expect(w, "that this offer was made before: "+formats, offers[formats], false)
					offers[formats] = true
				}
				if number == outside {
					expect(w, "the caller's status", a.Status, 488)
					return
				}
				b := w.rings(second)
				b.Answer()
				w.talks(a, b)
			})
		}
	}
}

func TestATrunksCodecIsKnownByItsStaticNumber(t *testing.T) {
	scripted(t, func(w *world) {
		w.adaptFirst(func(t *directory.Trunk) { t.Codecs = []string{"g729", "pcmu"} })
		desk, carrier := w.phone("100"), w.carrier("first")
		carrier.Codecs = []string{"18 G729a/8000", pcmu}
		carrier.Dial(reception)
		expect(w, "that the phone is offered G.729", strings.Contains(string(w.rings(desk).Invite.Body()), "RTP/AVP 18 0"), true)
	})
}
