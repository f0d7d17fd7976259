package call_test

import (
	"cmp"
	"fmt"
	"maps"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/media/webrtc"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

// handshakes is the browsers' DTLS. Each flight takes one of the anchors' ticks. An anchor that is the client must finish it itself.
type handshakes struct {
	failing, closed bool
	all             map[webrtc.Secret]*handshake
}

type handshake struct {
	fingerprint string
	by          *anchor
	began       time.Time
}

func (h *handshakes) of(secret webrtc.Secret) *handshake {
	if h.all == nil {
		h.all = map[webrtc.Secret]*handshake{}
	}
	if h.all[secret] == nil {
		h.all[secret] = &handshake{fingerprint: string(secret.Fingerprint())}
	}
	return h.all[secret]
}

func (w *world) tellNews(a *anchor, spec media.Spec, r *media.Report) (news bool) {
	if w.handshakes.closed && spec.WebRTC.On() {
		r.Handshake = &media.Handshake{Association: spec.WebRTC.Association(), Closed: true}
		return true
	}
	if spec.WebRTC.Fingerprint == "" || spec.SRTP.Suite != "" {
		return w.tellOfPlayer(a, spec, r)
	}
	h := w.handshakes.of(spec.WebRTC.Secret)
	if h.by, h.began = cmp.Or(h.by, a), cmp.Or(h.began, w.now); h.began.Equal(w.now) {
		return false
	}
	switch r.Handshake = (&media.Handshake{Association: spec.WebRTC.Association()}); {
	case !spec.WebRTC.Client && spec.WebRTC.Hello == "":
		r.Handshake.Hello = "hello"
	case !w.handshakes.failing && (h.by == a || !spec.WebRTC.Client):
		r.Handshake.SRTP, r.Handshake.LastFlight = media.SRTP{Suite: sdp.DefaultSuite, LocalKey: h.fingerprint}, "flight"
	}
	return true
}

func (w *world) keyedFor(c *calltest.Call, s *media.Spec) bool {
	if c.Server.Fingerprint != "" {
		return s.WebRTC.LastFlight != "" && s.SRTP.LocalKey == c.Server.Fingerprint && s.WebRTC.Fingerprint == calltest.Fingerprint
	}
	return s.Remote == c.Audio && s.SRTP.LocalKey == c.Server.Key && (s.SRTP.RemoteKey == calltest.Key) == (c.Server.Key != "")
}

func (w *world) browser(extension string) *end {
	e := w.overTLS(w.phone(extension))
	e.Flow.Transport = sip.WSS
	e.flows = []sip.Flow{e.Flow}
	return e
}

func init() { maps.Copy(kinds, browserKinds) }

var browserKinds = map[string]func(*world){
	"between browsers": func(w *world) {
		a, b := w.connect(w.browser("100"), "101", w.browser("101"))
		b.Hold(true)
		w.holds(b, a)
		a.HangUp()
		w.clears(b)
	},
	"from a carrier to a DTLS server": func(w *world) {
		desk := w.browser("100")
		desk.Setup = "passive"
		a, b := w.connect(w.carrier("first"), reception, desk)
		a.HangUp()
		w.clears(b)
	},
}

func TestABrowserKeepsItsKeysThroughACrashThatFollowsItsHandshake(t *testing.T) {
	scripted(t, func(w *world) {
		a := w.browser("100").Dial("101")
		b := w.rings(w.phone("101"))
		b.Answer()
		w.await("the last flight", func() bool { return w.hears(a, b) })
		before := a.Server.Fingerprint
		w.crash(gap)
		w.talks(a, b)
		expect(w, "our certificate", a.Server.Fingerprint, before)
		for _, call := range w.stored {
			expect(w, "whether the stored call is sealed", sdp.NamesSuite(call.value), true)
		}
	})
}

func TestThePeerOfAClosedTabIsClearedWithinSeconds(t *testing.T) {
	for _, c := range []struct{ audio, connection bool }{{true, true}, {true, false}, {false, true}} {
		scripted(t, func(w *world) {
			tab := w.browser("100")
			a, b := w.connect(tab, "101", w.phone("101"))
			w.wait(5 * time.Second)
			closed := w.now
			if w.handshakes.closed, tab.silent = c.audio, true; c.connection {
				disconnect(tab)
			}
			w.wait(6 * time.Second)
			if expect(w, "that its peer is cleared", b.State == calltest.Down, c.audio && c.connection); b.State == calltest.Down {
				w.wait(time.Minute)
				near(w, "the bill", w.recordOf(a).BillableMS, closed.Sub(*w.recordOf(a).AnsweredAt))
			}
			tab.Off, a.State = true, calltest.Down
			b.HangUp()
			w.wait(2 * time.Minute)
		})
	}
}

func TestAnHeirKnowsThatATabHasClosed(t *testing.T) {
	scripted(t, func(w *world) {
		tab := w.browser("100")
		a, b := w.connect(tab, "101", w.phone("101"))
		w.handshakes.closed, tab.silent = true, true
		disconnect(tab)
		w.wait(time.Second)
		w.handshakes.closed = false
		w.handOver()
		w.wait(12 * time.Second)
		expect(w, "its peer", b.State, calltest.Down)
		tab.Off, a.State = true, calltest.Down
		w.wait(2 * time.Minute)
	})
}

func TestABrowserWhoseHandshakesFailIsClearedUnlessItCallsForHelp(t *testing.T) {
	for number, want := range map[string]calltest.State{outside: calltest.Down, "911": calltest.Up} {
		scripted(t, func(w *world) {
			w.handshakes.failing = true
			carrier := w.carrier("first")
			a := w.browser("100").Dial(number)
			w.rings(carrier).Answer()
			w.wait(5 * time.Second)
			expect(w, "the call", a.State, want)
		})
	}
}

func TestABrowserWhoseOfferWasCrossedIsAskedForAnotherBeforeItsAnswer(t *testing.T) {
	scripted(t, func(w *world) {
		page := w.browser("100")
		a, b := w.connect(page, "101", w.phone("101"))
		var offered []bool
		page.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() && !a.Held {
				if offered = append(offered, len(req.Body()) > 0); len(offered) == 1 {
					a.Hold(true)
				}
			}
			return 0, ""
		}
		w.crash(gap)
		w.await("the hold", func() bool { return a.Held })
		expect(w, "which re-INVITEs had offers", fmt.Sprint(offered), "[true false]")
		w.holds(a, b)
		w.await("the takeover's re-INVITE", func() bool { return a.Reinvites == 1 })
	})
}

func TestAnHeirLetsABrowsersOwnRequestsComeFirst(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.browser("100"), "101", w.phone("101"))
		w.crash(gap)
		w.await("the phone's re-INVITE", func() bool { return b.Reinvites == 1 })
		w.wait(500 * time.Millisecond)
		expect(w, "the browser's re-INVITEs at first", a.Reinvites, 0)
		w.await("the browser's re-INVITE", func() bool { return a.Reinvites == 1 })
		w.talks(a, b)
	})
}

func TestABrowsersCrossedUpdateWaitsAsItsReinviteWould(t *testing.T) {
	scripted(t, func(w *world) {
		page := w.browser("100")
		a, b := w.connect(page, "101", w.phone("101"))
		var offered []bool
		page.OnRequest = func(req *sipgo.Request) (int, string) {
			if !req.IsInvite() || len(offered) == 2 {
				return 0, ""
			}
			if offered = append(offered, len(req.Body()) > 0); len(offered) == 1 {
				a.Holding = true
				a.Update()
			}
			return 491, ""
		}
		w.crash(gap)
		w.await("the takeover's re-INVITE", func() bool { return a.Reinvites == 1 })
		expect(w, "which re-INVITEs had offers", fmt.Sprint(offered), "[true false]")
		w.hearsMusic(b)
	})
}
