package calltest

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// Key is the SRTP key of every endpoint.
const Key = "c2NyaXB0ZWQgZW5kcG9pbnQncyBzZWNyZXQga2V5"

// Fingerprint is that of every endpoint on WebSocket.
const Fingerprint = "sha-256 00:01:02:03:04:05:06:07:08:09:10:11:12:13:14:15:16:17:18:19:20:21:22:23:24:25:26:27:28:29:30:31"

// Fax stands for T.38 among codecs.
const Fax = "udptl t38"

// Session is one of the server's descriptions.
type Session struct {
	Anchor      netip.AddrPort
	Codecs      []string
	Direction   string
	Key         string
	Fingerprint string
	Text        string

	origin  string // Without the version.
	version uint64
}

func parseSession(text string) Session {
	s := Session{Text: text}
	var ip string
	for line := range strings.SplitSeq(text, "\r\n") {
		switch fields := strings.Fields(line); {
		case strings.HasPrefix(line, "o="):
			s.version, _ = strconv.ParseUint(fields[2], 10, 64)
			s.origin = strings.Join(slices.Delete(fields, 2, 3), " ")
		case strings.HasPrefix(line, "c="):
			ip = fields[2]
		case strings.HasPrefix(line, "m=audio") && fields[1] != "0":
			s.Anchor, _ = netip.ParseAddrPort(net.JoinHostPort(ip, fields[1]))
		case strings.HasPrefix(line, "m=image") && fields[1] != "0":
			s.Anchor, _ = netip.ParseAddrPort(net.JoinHostPort(ip, fields[1]))
			s.Codecs = []string{Fax}
		case strings.HasPrefix(line, "a=rtpmap:"):
			s.Codecs = append(s.Codecs, strings.TrimPrefix(line, "a=rtpmap:"))
		case strings.HasPrefix(line, "a=fingerprint:"):
			s.Fingerprint = strings.TrimPrefix(line, "a=fingerprint:")
		case strings.HasPrefix(line, "a=crypto:"):
			s.Key = strings.TrimPrefix(fields[2], "inline:")
		case slices.Contains([]string{"a=sendrecv", "a=sendonly", "a=recvonly", "a=inactive"}, line):
			s.Direction = line[2:]
		}
	}
	return s
}

// read checks a description against RFC 3264 §8.
func (c *Call) read(m sipgo.Message) Session {
	s, last := parseSession(string(m.Body())), c.seen
	switch {
	case !s.Anchor.IsValid():
		c.e.fault("no audio in %s", m)
	case last.Text == "":
	case s.origin != last.origin:
		c.e.fault("the origin changed from %q to %q", last.origin, s.origin)
	case s.version < last.version || s.version == last.version && s.Text != last.Text:
		c.e.fault("SDP version %d after %d:\n%s", s.version, last.version, s.Text)
	case s.Key != "" && last.Key != "" && s.Key != last.Key:
		c.e.fault("the key changed within a dialog, which baresip does not follow")
	}
	c.seen = s
	return s
}

func (c *Call) accept(m sipgo.Message) {
	c.Server = c.read(m)
	c.Held = c.Server.Direction == "recvonly" || c.Server.Direction == "inactive"
}

// Codecs returns the endpoint's codecs that are in use, under its own numbers.
func (c *Call) Codecs() []string { return c.shared(c.Server.Codecs) }

func (e *Endpoint) codecs() []string {
	if len(e.Codecs) == 0 {
		return []string{"0 PCMU/8000", "101 telephone-event/8000"}
	}
	return e.Codecs
}

// shared returns nothing unless one of the codecs carries speech.
func (c *Call) shared(offered []string) []string {
	name := func(codec string) string { return strings.Fields(codec)[1] }
	shared := slices.DeleteFunc(slices.Clone(c.e.codecs()), func(own string) bool {
		return !slices.ContainsFunc(offered, func(other string) bool { return name(other) == name(own) })
	})
	if !slices.ContainsFunc(shared, func(codec string) bool { return !strings.Contains(codec, "telephone-event") }) {
		return nil
	}
	return shared
}

// describe returns an offer, or the answer to the offered codecs.
func (c *Call) describe(offered []string) string {
	codecs, secure, direction := c.e.codecs(), c.e.SRTP, "sendrecv"
	if offered != nil {
		codecs, secure = c.shared(offered), c.Server.Key != ""
	}
	if c.Holding || offered != nil && c.Held {
		direction = "sendonly"
	}
	profile, types, attributes := "RTP/AVP", "", ""
	for _, codec := range codecs {
		types, attributes = types+" "+strings.Fields(codec)[0], attributes+"a=rtpmap:"+codec+"\r\n"
	}
	if secure {
		profile, attributes = "RTP/SAVP", attributes+"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:"+Key+"\r\n"
	}
	family := "IP4 "
	if c.Audio.Addr().Is6() {
		family = "IP6 "
	}
	if c.e.Flow.Transport == sip.WSS {
		profile, attributes = "UDP/TLS/RTP/SAVPF", attributes+"a=rtcp-mux\r\na=ice-ufrag:test\r\na=setup:"+cmp.Or(c.e.Setup, "active")+"\r\na=fingerprint:"+Fingerprint+"\r\n"
	}
	media := "audio"
	if c.version++; slices.Equal(codecs, []string{Fax}) {
		media, profile, types, attributes = "image", Fax, "", "a=T38VendorInfo:"+c.e.User+"\r\n"
	}
	return fmt.Sprintf("v=0\r\no=- 1 %d IN %s\r\ns=-\r\nc=IN %[2]s\r\nt=0 0\r\nm=%s %d %s%s\r\n%sa=%s\r\n",
		c.version, family+c.Audio.Addr().String(), media, c.Audio.Port(), profile, types, attributes, direction)
}
