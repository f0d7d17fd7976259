package sdp

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/media/webrtc"
)

// DTLS stands in a Crypto for whichever suite a handshake will choose (RFC 5763). In a description of ours the Key is then
// a webrtc.Secret, which is never written out.
const DTLS = "AES_BY_DTLS"

// Setup says which side begins the DTLS handshake (RFC 4145 §4). The values are stored.
type Setup uint8

// The describer begins it if it is Active.
const (
	Active Setup = iota
	Passive
	Either
)

var setupNames = []string{"active", "passive", "actpass"}

// WebRTC is what a description with ICE and DTLS adds (RFC 8829). Descriptions share it, so it is never changed.
type WebRTC struct {
	Fingerprint webrtc.Fingerprint `cbor:"1,keyasint,omitempty"`
	Setup       Setup              `cbor:"2,keyasint,omitempty"`
	// Mid names the stream, and Bundled says that it is in a BUNDLE group (RFC 9143).
	Mid     string `cbor:"3,keyasint,omitempty"`
	Bundled bool   `cbor:"4,keyasint,omitempty"`
	// Fragment, in an end's description, is its ICE username. Restarts, in ours, counts the offers that have changed that.
	Fragment string `cbor:"5,keyasint,omitempty"`
	Restarts uint32 `cbor:"6,keyasint,omitempty"`
	// Redundant, in an end's description, is the payload number of its redundant audio, which is left out of its codecs.
	Redundant uint8 `cbor:"7,keyasint,omitempty" level:"3"`
	Tagged    Video `cbor:"8,keyasint,omitzero" level:"3"`
}

// Video is a stream that may have the only transport of the audio's BUNDLE group. Chromium refuses an answer that declines it, so
// it is made inactive.
type Video struct {
	Mid string `cbor:"1,keyasint,omitempty" level:"3"`
	// Type is the payload number of VP8, which every browser has (RFC 7742 §5).
	Type uint8 `cbor:"2,keyasint,omitempty" level:"3"`
	// Spare says that the audio has candidates too. Chromium goes on listing those after an answer has bundled it with the video.
	Spare bool `cbor:"3,keyasint,omitempty" level:"3"`
}

// taggedVideo returns the zero Video unless the stream is one.
func taggedVideo(session, audio, stream *section) Video {
	if stream.media[0] != "video" || stream.media[1] == "0" || !strings.HasPrefix(session.web.bundle, stream.web.mid+" ") {
		return Video{}
	}
	for _, a := range stream.attributes {
		digits, name := cutWord(a.value)
		if n, err := strconv.ParseUint(digits, 10, 7); err == nil && a.name == "rtpmap" && strings.EqualFold(name, "VP8/90000") {
			return Video{strings.Clone(stream.web.mid), uint8(n), audio.web.gathered}
		}
	}
	return Video{}
}

// otherStream returns one of Declined as it is written.
func (d *Description) otherStream(declined string) string {
	if d.WebRTC == nil || d.WebRTC.Tagged.Mid == "" || !strings.HasSuffix(declined, midLine(d.WebRTC.Tagged.Mid)) {
		return declined
	}
	video := d.WebRTC.Tagged
	return strings.Join([]string{
		"video " + number(d.RTP.Port()) + " " + d.Profile + " " + number(video.Type), "a=rtpmap:" + number(video.Type) + " VP8/90000", "a=inactive", d.transportLines(),
	}, "\r\n") + midLine(video.Mid)
}

// ForBrowser returns the frame of a first offer to a browser.
func ForBrowser() Description {
	return Description{Profile: "UDP/TLS/RTP/SAVPF", Crypto: Crypto{Suite: DTLS}, WebRTC: &WebRTC{Setup: Either, Mid: "0", Bundled: true}}
}

func (w *WebRTC) equal(other *WebRTC) bool {
	return w == other || w != nil && other != nil && *w == *other
}

// webLines is what one section says of WebRTC. An end's candidates are of no use to a lite agent.
type webLines struct {
	fingerprint                  webrtc.Fingerprint
	setup, mid, bundle, fragment string
	muxed, lite, gathered        bool
}

func (l *webLines) take(attribute string) {
	switch name, value, _ := strings.Cut(attribute, ":"); name {
	case "fingerprint":
		l.fingerprint = cmp.Or(l.fingerprint, webrtc.ParseFingerprint(value))
	case "setup":
		l.setup = value
	case "mid":
		l.mid = value
	case "group":
		if mids, is := strings.CutPrefix(value, "BUNDLE "); is {
			l.bundle = mids
		}
	case "ice-ufrag":
		l.fragment = value
	case "rtcp-mux":
		l.muxed = true
	case "candidate":
		l.gathered = true
	case "ice-lite":
		l.lite = true
	}
}

// parseWebRTC returns nil unless the end will send checks, and all else on the same port.
func parseWebRTC(session, stream *webLines) *WebRTC {
	w := &WebRTC{
		Fingerprint: cmp.Or(stream.fingerprint, session.fingerprint), Fragment: strings.Clone(cmp.Or(stream.fragment, session.fragment)),
		Mid: strings.Clone(stream.mid), Bundled: slices.Contains(strings.Fields(session.bundle), stream.mid),
	}
	setup := slices.Index(setupNames, cmp.Or(stream.setup, session.setup, "active"))
	if w.Fingerprint == "" || w.Fragment == "" || setup < 0 || !stream.muxed || session.lite {
		return nil
	}
	w.Setup = Setup(setup)
	return w
}

func (w *WebRTC) sessionLines() string {
	if w.Bundled {
		return "a=ice-lite\r\na=group:BUNDLE " + strings.TrimSpace(w.Tagged.Mid+" "+w.Mid)
	}
	return "a=ice-lite"
}

// webRTCLines names no SSRC, since a browser would then not play that of a new holder.
func (d *Description) webRTCLines() string {
	return d.transportLines() + "\r\na=msid:call audio" + midLine(d.WebRTC.Mid)
}

func (d *Description) transportLines() string {
	w := d.WebRTC
	// A browser goes to another address only in an ICE restart, so each address has credentials of its own.
	fragment, password := webrtc.Secret(d.Crypto.Key).Credentials(d.RTP.String() + " " + number(w.Restarts))
	return strings.Join([]string{
		"a=ice-ufrag:" + fragment, "a=ice-pwd:" + password,
		"a=candidate:1 1 udp 2130706431 " + d.RTP.Addr().String() + " " + number(d.RTP.Port()) + " typ host", "a=end-of-candidates",
		"a=fingerprint:" + string(w.Fingerprint), "a=setup:" + setupNames[w.Setup], "a=rtcp-mux",
	}, "\r\n")
}

// midLine is to follow another line.
func midLine(mid string) string {
	if mid == "" {
		return ""
	}
	return "\r\na=mid:" + mid
}

// firstOfRTCP is the lowest number that cannot be told from RTCP on a shared port (RFC 5761 §4).
const firstOfRTCP = 64

// redundant audio (RFC 2198) is kept from browsers. Its parameters name another codec by a number that the other end may not share.
func (c Codec) redundant() bool { return c.named("red") }

// ForWebRTC leaves out redundant audio and the payload types for which Chromium refuses a whole description, such as G.726 under the reserved
// number 2, and gives static ones their usual names. If no speech would remain, the refusal is left to the end.
func (list Codecs) ForWebRTC() Codecs {
	var fit Codecs
	for _, codec := range list {
		if codec.Type <= lastStatic {
			codec.Name = ""
		}
		if codec.ClockRate() != 0 && !codec.redundant() && (codec.Type < firstOfRTCP || codec.Type >= firstDynamic) {
			fit = append(fit, codec)
		}
	}
	if !slices.ContainsFunc(fit, Codec.Voice) {
		return list
	}
	return fit
}

// Bound returns every codec to which an end's description gives a number.
func (d *Description) Bound() Codecs {
	bound := slices.Clip(d.Codecs)
	if w := d.WebRTC; w != nil && w.Redundant != 0 {
		bound = append(bound, Codec{Type: w.Redundant, Name: "red/48000/2"})
	}
	return append(bound, d.BoundForGood()...)
}

// BoundForGood returns those of Bound whose numbers no offer of ours can free.
func (d *Description) BoundForGood() Codecs {
	if w := d.WebRTC; w != nil && w.Tagged.Mid != "" {
		return Codecs{{Type: w.Tagged.Type, Name: "VP8/90000"}}
	}
	return nil
}

// ClearOf gives a free number to each of the codecs whose own stands for another codec in bound.
func (list Codecs) ClearOf(bound Codecs) Codecs {
	list = slices.Clone(list)
	for i, codec := range list {
		if !slices.ContainsFunc(bound, func(c Codec) bool { return c.Type == codec.Type && !c.Is(codec) }) {
			continue
		}
		taken := slices.Concat(list, bound)
		for number := uint8(firstDynamic); number <= lastDynamic; number++ {
			if !slices.ContainsFunc(taken, func(c Codec) bool { return c.Type == number }) {
				list[i] = Codec{Type: number, Name: codec.Format(), Params: codec.Params}
				break
			}
		}
	}
	return list
}
