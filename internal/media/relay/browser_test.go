package relay

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"stayline/internal/media"
	"stayline/internal/media/webrtc"
)

const anchorSecret, browserSecret webrtc.Secret = "anchor", "browser"

// browserCall has a browser at the first of three servers. Its packets come from another address than its signalling.
type browserCall struct {
	*site
	browser, phone *end
}

func newBrowserCall(t *testing.T, expected media.WebRTC) *browserCall {
	c := &browserCall{site: newSteppedSite(t)}
	holder, _, _ := c.server(), c.server(), c.server()
	expected.Secret = anchorSecret
	c.browser, c.phone = c.call(holder, holder, func(a, _ *media.Spec) {
		a.Remote, a.RemoteRTCP, a.SignalIP, a.WebRTC = netip.AddrPort{}, netip.AddrPort{}, c.ip(200), expected
	})
	return c
}

func iceCheck(secret webrtc.Secret) []byte {
	fragment, password := secret.Credentials("")
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(fragment+":b"), stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(password)).Raw
}

// isAnswered sends a good check, whose response must be the next thing that the port gets.
func (c *browserCall) isAnswered(p port) {
	c.t.Helper()
	request := iceCheck(anchorSecret)
	p.send(request, c.browser.spec.Anchor)
	if got, _ := p.receive(patience); !webrtc.IsSTUN(got) || !bytes.Equal(got[8:20], request[8:20]) {
		c.t.Fatalf("a check got %x", got)
	}
}

// shake plays the browser's side until the test calls finish.
func (c *browserCall) shake() (finish func() webrtc.Agreement) {
	b, client := c.browser, webrtc.NewClient()
	anchor, take, agreed := b.spec.Anchor, client.Take, make(chan webrtc.Agreement, 1)
	ctx, stop := context.WithCancel(c.t.Context())
	b.send(iceCheck(anchorSecret), anchor)
	if b.spec.WebRTC.Client {
		var flights webrtc.Flights
		take = func(datagram []byte) {
			if flights.Take(datagram) {
				b.send(must(webrtc.NewServer(browserSecret, flights.Hello())).Greeting, anchor)
			} else if flights.Complete() {
				result := must(must(webrtc.NewServer(browserSecret, flights.Hello())).Finish(&flights))
				b.send(result.LastFlight, anchor)
				agreed <- result
				stop()
			}
		}
	} else {
		go func() {
			defer stop()
			result, _ := client.Run(ctx, browserSecret, func(data []byte) { b.send(data, anchor) })
			agreed <- result
		}()
	}
	read := make(chan struct{})
	go func() {
		for ctx.Err() == nil {
			if data, _ := b.receive(10 * tick); webrtc.IsDTLS(data) {
				take(data)
			}
		}
		close(read)
	}()
	c.t.Cleanup(func() { <-read; <-agreed })
	return func() webrtc.Agreement {
		<-read
		result := <-agreed
		close(agreed)
		for data := []byte{}; data != nil; { // Copies of flights.
			data, _ = c.clock.receive(b.port)
		}
		return result
	}
}

// outcome plays the call's owner until the handshake has ended.
func (c *browserCall) outcome() media.Report {
	b := c.browser
	if !b.spec.WebRTC.Client && b.spec.WebRTC.Hello == "" {
		first := b.holder.reported(c.t, b.spec.Anchor, func(r media.Report) bool { return r.Handshake != nil })
		b.spec.WebRTC.Hello, b.spec.Learnt = first.Handshake.Hello, first.Learnt
		b.install()
	}
	return b.holder.reported(c.t, b.spec.Anchor, func(r media.Report) bool { return r.Handshake != nil && r.Handshake.Hello == "" })
}

// crash gives the call to the next server.
func (c *browserCall) crash() {
	lost := c.all[0]
	lost.Close()
	c.all, c.clock.relays = c.all[1:], c.clock.relays[1:]
	c.change(fence(lost))
	c.change(move(c.browser.spec.Anchor.Addr(), c.all[0], false))
	c.browser.reopenAt(c.all[0])
	c.phone.reopenAt(c.all[0])
	c.clock.pass(idleWait + answerTime) // The heir waits so long for what the witnesses know.
}

func (c *browserCall) talks(agreed webrtc.Agreement) {
	c.t.Helper()
	cipher := func(key string) *srtp.Context {
		raw := must(base64.StdEncoding.DecodeString(key))
		return must(srtp.CreateContext(raw[:16], raw[16:], srtp.ProtectionProfileAeadAes128Gcm))
	}
	said := c.phone.speak()
	if got, _ := c.clock.receive(c.browser.port); !bytes.HasSuffix(must(cipher(agreed.RemoteKey).DecryptRTP(nil, got, nil)), said[12:]) {
		c.t.Fatalf("the browser heard %x", got)
	}
	said = c.browser.next()
	c.browser.send(must(cipher(agreed.LocalKey).EncryptRTP(nil, said, nil)), c.browser.spec.Anchor)
	c.clock.hears(c.phone, said)
	c.phone.control.send(binary.BigEndian.AppendUint32([]byte{0x80, 201, 0, 1}, c.phone.ssrc), above(c.phone.spec.Anchor))
	if _, from := c.clock.receive(c.browser.port); from != c.browser.spec.Anchor {
		c.t.Fatalf("the browser got RTCP from %v", from)
	}
}

func TestABrowserTalksThroughAnHeirThatHasOnlyTheSpec(t *testing.T) {
	for name, client := range map[string]bool{"as server": false, "as client": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newBrowserCall(t, media.WebRTC{Fingerprint: browserSecret.Fingerprint(), Client: client})
			b, finish := c.browser, c.shake()
			if !client {
				c.outcome()
				c.crash() // Before the keys are saved.
			}
			report := c.outcome()
			b.spec.SRTP, b.spec.WebRTC.LastFlight, b.spec.Learnt = report.Handshake.SRTP, report.Handshake.LastFlight, report.Learnt
			c.crash() // Before a last flight is sent.
			agreed := finish()
			c.talks(agreed)
			c.isAnswered(b.port)
			c.isAnswered(listen(t, c.ip(103))) // A copy of a check, from elsewhere, does not draw a talking end's audio.
			c.talks(agreed)
		})
	}
}

func TestNothingPassesWithoutACheckAndKeys(t *testing.T) {
	t.Parallel()
	c := newBrowserCall(t, media.WebRTC{Fingerprint: browserSecret.Fingerprint()})
	b := c.browser
	for _, junk := range [][]byte{iceCheck("another"), {0}, {22}, {}} {
		b.send(junk, b.spec.Anchor)
	}
	c.isAnswered(b.port)
	c.clock.drops(b, c.phone)
	c.clock.drops(c.phone, b)

	neighbour := listen(t, b.at().Addr())
	neighbour.send(spoiler, b.spec.Anchor)
	c.clock.pass(tick)
	if c.shake(); c.outcome().Handshake.SRTP.Suite == "" {
		t.Error("a neighbour has spoilt the handshake")
	}
}

// spoiler is an empty ClientHello.
var spoiler = []byte{22, 0xfe, 0xfd, 12: 12, 1, 24: 0}

func TestAHandshakeThatCannotBeUsedIsReportedWithoutKeys(t *testing.T) {
	for name, play := range map[string]func(*browserCall){
		"another certificate": func(c *browserCall) { c.shake() },
		"a bad ClientHello": func(c *browserCall) {
			c.isAnswered(c.browser.port)
			c.browser.send(spoiler, c.browser.spec.Anchor)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newBrowserCall(t, media.WebRTC{Fingerprint: webrtc.Secret("another").Fingerprint()})
			play(c)
			if got := *c.outcome().Handshake; got != (media.Handshake{Association: c.browser.spec.WebRTC.Association()}) {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestAHandshakeWithAnotherCertificateCountsAsFailed(t *testing.T) {
	failed := handshakesEnded.WithLabelValues("failed")
	before := testutil.ToFloat64(failed)
	c := newBrowserCall(t, media.WebRTC{Fingerprint: webrtc.Secret("another").Fingerprint()})
	c.shake()
	if c.outcome(); testutil.ToFloat64(failed) == before {
		t.Error("it was not counted")
	}
}

func TestTheGreetingIsRepeatedOnlySoOften(t *testing.T) {
	h := handshake{anchor: &anchor{}, server: &webrtc.Server{Greeting: spoiler}, busy: true}
	repeats := 0
	for range 1000 {
		if h.take(nil, spoiler, netip.AddrPort{}) != nil {
			repeats++
		}
	}
	if repeats < 20 || repeats > 50 {
		t.Errorf("1,000 datagrams of %d bytes drew it %d times", len(spoiler), repeats)
	}
}
