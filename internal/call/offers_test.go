package call_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

// audioAt returns a description of the end's present address. Formats and lines follow the port.
func audioAt(c *calltest.Call, rest string) string {
	return offer(c.Audio.Addr().String(), fmt.Sprintf("m=audio %d %s\r\n", c.Audio.Port(), rest))
}

// specOf returns the orders for the anchor to which an end sends.
func (w *world) specOf(c *calltest.Call) media.Spec {
	w.t.Helper()
	for _, h := range w.calls() {
		for _, spec := range h.anchors {
			if spec.Anchor == c.Server.Anchor {
				return spec
			}
		}
	}
	w.failf("%s is no anchor", c.Server.Anchor)
	return media.Spec{}
}

func TestHoldCutsTheAudioWhateverTheCodec(t *testing.T) {
	for _, codec := range []string{"0 PCMU/8000", "9 G722/8000", "18 G729/8000", "96 opus/48000/2"} {
		scripted(t, func(w *world) {
			desk, other := w.phone("100"), w.phone("101")
			desk.Codecs, other.Codecs = []string{codec}, []string{codec}
			a, b := w.connect(desk, "101", other)
			a.Hold(true)
			w.holds(a, b)
			w.takeOver()
			w.holds(a, b)
			expect(w, "music in "+codec, w.specOf(b).Music.PayloadType != media.Silence, strings.Contains(codec, "PCMU"))
			a.Hold(false)
			w.talks(a, b)
		})
	}
}

func TestAnswerWithoutAKeyDoesNotEndEncryption(t *testing.T) {
	const crypto = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + calltest.Key
	for _, profile := range []string{"RTP/AVP", "RTP/AVPF", "RTP/SAVP", "RTP/SAVPF"} {
		for name, ask := range map[string]func(*world, *calltest.Call){
			"a takeover":         func(w *world, _ *calltest.Call) { w.takeOver() },
			"an empty re-INVITE": func(_ *world, a *calltest.Call) { a.ReinviteWith("") },
		} {
			scripted(t, func(w *world) {
				desk, carrier := w.phone("100"), w.carrier("first")
				a := desk.DialWith(outside, offer("198.51.100.1", "m=audio 4000 "+profile+" 0\r\n"+crypto+"\r\n"))
				w.rings(carrier).Answer()
				w.wait(time.Second)
				w.garble = func(data []byte) []byte {
					data = bytes.ReplaceAll(data, []byte("a=crypto"), []byte("a=absent"))
					return bytes.ReplaceAll(data, []byte("RTP/SAVP 0"), []byte("RTP/AVP  0"))
				}
				ask(w, a)
				w.wait(time.Second)
				expect(w, "the key under "+profile+" after "+name, w.specOf(a).SRTP.RemoteKey, calltest.Key)
			})
		}
	}
}

func TestRepeatedAnswerDoesNotUndoAnUpdate(t *testing.T) {
	for _, between := range []func(*world){func(*world) {}, (*world).handOver} {
		for repeated := range 4 {
			scripted(t, func(w *world) {
				desk, carrier := w.phone("100"), w.carrier("first")
				a := desk.Dial(outside)
				b := w.rings(carrier)
				var said []string
				move := func() string {
					b.Audio = nextPort(b.Audio)
					said = append(said, audioAt(b, "RTP/AVP 0"))
					return said[len(said)-1]
				}
				b.RespondWith(183, move())
				for range 2 {
					w.wait(time.Second)
					b.Request(sipgo.UPDATE, "", move())
				}
				w.wait(time.Second)
				between(w)
				w.wait(time.Second)
				b.RespondWith(183, said[0])
				w.wait(time.Second)
				expect(w, "the carrier's address after a copy of the 183", w.specOf(b).Remote, b.Audio)
				if repeated == len(said) {
					move() // Against RFC 3261, but it can mean nothing else.
				}
				b.RespondWith(200, said[repeated])
				w.talks(a, b)
			})
		}
	}
}

func TestLateAckDoesNotUndoAnUpdate(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		w.garble = func(data []byte) []byte {
			if bytes.HasPrefix(data, []byte("ACK")) {
				return nil
			}
			return data
		}
		a.ReinviteWith("")
		w.wait(100 * time.Millisecond)
		a.Audio = nextPort(a.Audio)
		a.Update()
		w.wait(100 * time.Millisecond)
		w.garble = nil
		w.wait(2 * time.Second)
		w.talks(a, b)
	})
}

func TestEachResumeIsSavedForTheAnchorsHeir(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		before := [2]uint32{w.specOf(a).Resumes, w.specOf(b).Resumes}
		a.Hold(true)
		w.holds(a, b)
		a.Hold(false)
		w.await("the resume", func() bool { return !a.Held })
		w.crash(gap)
		w.wait(gap + latency)
		expect(w, "the resumes", [2]uint32{w.specOf(a).Resumes - 1, w.specOf(b).Resumes - 1}, before)
	})
}

func TestGrantOfIndexesIsSavedBeforeAnAnchorHasIt(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("100")
		desk.SRTP = true
		a, b := w.connect(desk, outside, w.carrier("first"))
		ask := func(sender uint32) media.Grant {
			sent := media.Sent{Key: 1, Sender: sender, Wants: [media.Lanes]media.Want{{Lane: true, RTP: true}}}
			w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Sent: sent}})
			return w.specOf(a).Sending.Lanes[0]
		}
		first := ask(1)
		w.strike(crashFixed)
		w.talks(a, b)
		second := ask(2)
		expect(w, "the second grant", second, media.Grant{Turn: 2, Sender: 2, SSRC: first.SSRC, From: first.To, To: 2 * first.To})
		round := w.specOf(a).Sending.Round
		a.Hold(true)
		w.holds(a, b)
		expect(w, "the round", w.specOf(a).Sending.Round, round+1)
	})
}

func TestKeyStaysWhenAFixedAnchorIsLost(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("100")
		desk.SRTP = true
		a, b := w.connect(desk, outside, w.carrier("first"))
		before := a.Server
		w.strike(crashFixed)
		w.talks(a, b)
		expect(w, "a new anchor", a.Server.Anchor != before.Anchor, true)
		expect(w, "the key", a.Server.Key, before.Key)
	})
}

func TestForkWithoutAudioDoesNotSilenceEarlyMedia(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.Method == sipgo.PRACK {
				return 200, ""
			}
			return 0, ""
		}
		a := desk.Dial(outside)
		b := w.rings(carrier)
		b.Progress(false)
		for _, respond := range []func(){
			func() { b.RespondFromFork("second", 180) },
			func() { b.RespondFromFork("second", 199) },
			func() {
				b.ProgressFromFork("third", 1, offer("198.51.100.77", "m=audio 4000 RTP/AVP 0\r\n"))
				b.RespondFromFork("third", 199)
			},
		} {
			respond()
			w.wait(100 * time.Millisecond)
			expect(w, "early media", w.hears(a, b), true)
		}
		b.Answer()
		w.talks(a, b)
	})
}

func TestHeldEndHearsTheMusicOfTheTenantThatHolds(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			withNeighbour(f)
			f.Tenants[0].Music, f.Audio = "waltz", map[string]string{"waltz": "AAAAAA=="}
		})
		neighbour := w.phone("700")
		neighbour.caller.Tenant = "next"
		a, b := w.connect(w.phone("100"), "+13125550700", neighbour)
		b.Hold(true)
		w.holds(b, a)
		expect(w, "the music", w.specOf(a).Music.Name, "")
	})
}

func TestCallWithoutAnOfferOffersSRTPToAPhoneThatOnlyAcceptsIt(t *testing.T) {
	scripted(t, func(w *world) {
		secure := w.phone("110")
		a := w.phone("100").DialWith("110", "")
		b := w.rings(secure)
		b.Answer()
		w.talks(a, b)
		expect(w, "that the callee has a key", b.Server.Key != "", true)
	})
}

func TestCallerWithoutAnOfferIsToldOfEarlyMediaAsRinging(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.OnCall = func(c *calltest.Call) { c.Progress(false) }
		a := w.phone("100").DialWith(outside, "")
		b := w.rings(carrier)
		expect(w, "the caller's last response", a.Status, sipgo.StatusRinging)
		b.Answer()
		w.talks(a, b)
	})
}
