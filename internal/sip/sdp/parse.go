package sdp

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"stayline/internal/base/inet"
)

// The reasons for which Parse fails.
var (
	ErrMalformed = errors.New("malformed SDP")
	ErrNoAudio   = errors.New("no audio stream that can be relayed")
)

// The limits keep a stored call small.
const (
	maxStreams = 16
	maxCodecs  = 32
	maxValue   = 256
)

// section is the session's part of a description, or one stream's.
type section struct {
	media      []string // The m= line's fields.
	connection string   // The whole line.
	attributes []attribute
	web        webLines
	fax        string // Whole lines.
}

type attribute struct{ name, value string }

// Parse reads a description, and chooses the first audio stream that we can relay, or else the first of T.38.
func Parse(body []byte) (Description, error) {
	sections, err := split(string(body))
	if err != nil {
		return Description{}, err
	}
	d, err := choose(sections, parseStream)
	if errors.Is(err, ErrNoAudio) {
		return choose(sections, parseFax)
	}
	return d, err
}

func choose(sections []section, parse func(session, stream *section) (Description, error)) (chosen Description, err error) {
	var declined []*section
	for i := range sections[1:] {
		stream := &sections[1+i]
		if !chosen.Known() {
			if chosen, err = parse(&sections[0], stream); err != nil {
				return Description{}, fmt.Errorf("%w: %w", ErrMalformed, err)
			}
			if chosen.Known() {
				chosen.Position = len(declined)
				continue
			}
		}
		declined = append(declined, stream)
	}
	if !chosen.Known() {
		return Description{}, ErrNoAudio
	}
	for _, stream := range declined {
		lines := stream.media[0] + " 0 " + stream.media[2] + " " + stream.media[3]
		if chosen.WebRTC != nil {
			lines += midLine(stream.web.mid)
		}
		if w := chosen.WebRTC; w != nil && w.Bundled {
			w.Tagged = cmp.Or(w.Tagged, taggedVideo(&sections[0], &sections[1+chosen.Position], stream))
		}
		chosen.Declined = append(chosen.Declined, lines)
	}
	return chosen, nil
}

// split sorts the lines that matter by section. It accepts streams of any kind, such as T.38, since those must be declined one by one.
func split(text string) ([]section, error) {
	if !strings.HasPrefix(strings.TrimSpace(text), "v=0") {
		return nil, fmt.Errorf("%w: it does not start with v=0", ErrMalformed)
	}
	sections := make([]section, 1, 2)
	for line := range lines(text) {
		last := &sections[len(sections)-1]
		switch line = strings.TrimSpace(line); {
		case strings.HasPrefix(line, "m="):
			media := strings.Fields(line[2:])
			if len(media) == 3 && media[1] == "0" { // Some ends leave the formats out of a stream that they decline.
				media = append(media, "0")
			}
			if len(media) < 4 || len(line) > 2*maxValue || len(sections) > maxStreams {
				return nil, fmt.Errorf("%w: a bad m= line, or more than %d", ErrMalformed, maxStreams)
			}
			sections = append(sections, section{media: media, attributes: make([]attribute, 0, 8)})
		case strings.HasPrefix(line, "c="):
			last.connection = line
		case strings.HasPrefix(line, "a=") && len(line) <= maxValue:
			last.take(line)
		}
	}
	return sections, nil
}

// lines yields the text between line ends of any kind.
func lines(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := range strings.SplitSeq(text, "\n") {
			for rest != "" {
				var line string
				if line, rest, _ = strings.Cut(rest, "\r"); !yield(line) {
					return
				}
			}
		}
	}
}

func (s *section) take(line string) {
	switch name, value, _ := strings.Cut(line[2:], ":"); {
	case name == "rtpmap", name == "fmtp", name == "ptime", name == "rtcp", name == "crypto", slices.Contains(directionNames, name):
		s.attributes = append(s.attributes, attribute{name, strings.TrimSpace(value)})
	case s.isFax():
		s.takeFaxLine(line)
	default:
		s.web.take(line[2:])
	}
}

// parsePort reads an m= line's port, and passes over a count of ports.
func parsePort(field string) (uint16, error) {
	digits, rest, counted := strings.Cut(field, "/")
	port, err := strconv.Atoi(digits)
	if count, _, _ := strings.Cut(rest, "/"); err == nil && counted {
		_, err = strconv.Atoi(count)
	}
	if err != nil || port != int(uint16(port)) {
		return 0, fmt.Errorf("%q is not a port", field)
	}
	return uint16(port), nil
}

// parseConnection returns the address in a c= line, if there is a line and it has one.
func parseConnection(line string) (string, error) {
	if line == "" {
		return "", nil
	}
	network, rest := cutWord(line)
	family, rest := cutWord(rest)
	host, rest := cutWord(rest)
	if network != "c=IN" || family != "IP4" && family != "IP6" || rest != "" {
		return "", errors.New("the c= line is not IN, then IP4 or IP6, and then an address")
	}
	return host, nil
}

func cutWord(text string) (word, rest string) {
	if end := strings.IndexAny(text, " \t"); end >= 0 {
		return text[:end], strings.TrimLeft(text[end:], " \t")
	}
	return text, ""
}

// parseStream returns no description for a stream that we cannot relay.
func parseStream(session, stream *section) (Description, error) {
	profile, overDTLS := strings.CutPrefix(stream.media[2], "UDP/TLS/")
	if stream.media[0] != "audio" || !slices.Contains([]string{"RTP/AVP", "RTP/AVPF", Secure, "RTP/SAVPF"}, profile) {
		return Description{}, nil
	}
	port, portErr := parsePort(stream.media[1])
	host, hostErr := parseConnection(cmp.Or(stream.connection, session.connection))
	if err := cmp.Or(portErr, hostErr); err != nil || port == 0 {
		return Description{}, err
	}
	if host == "" {
		return Description{}, errors.New("the audio stream has no c= line")
	}
	attributes := slices.Insert(stream.attributes, 0, session.attributes...)
	codecs, err := parseCodecs(stream.media[3:], attributes)
	if err != nil {
		return Description{}, err
	}
	d := Description{Codecs: codecs.Shared(codecs)}
	for _, attribute := range attributes {
		d.take(attribute, port)
	}
	if secure := strings.HasPrefix(profile, Secure); overDTLS || secure && d.Crypto.Suite == "" {
		if d.WebRTC = parseWebRTC(&session.web, &stream.web); d.WebRTC == nil || !secure {
			return Description{}, nil
		}
		d.Profile, d.Crypto, d.RTCPPort = stream.media[2], Crypto{Suite: DTLS}, 0
		if i := slices.IndexFunc(d.Codecs, Codec.redundant); i >= 0 {
			d.WebRTC.Redundant = d.Codecs[i].Type
		}
		d.Codecs = slices.DeleteFunc(d.Codecs, Codec.redundant)
		d.Codecs = d.Codecs.Shared(d.Codecs)
		return d, nil
	}
	switch ip, _ := netip.ParseAddr(host); {
	case ip.IsUnspecified():
		d.Direction |= SendOnly // RFC 2543's hold (RFC 3264 §8.4).
	case ip.IsValid():
		d.RTP = netip.AddrPortFrom(ip.Unmap().WithZone(""), port)
		d.RTCPHost = d.rtcpHost(attributes)
	case len(host) > maxValue:
		return Description{}, errors.New("the address in the c= line is too long")
	default:
		d.Named = Named{strings.Clone(strings.ToLower(host)), port}
	}
	if profile != "RTP/AVP" {
		d.Profile = profile
	}
	return d, nil
}

func (d *Description) take(attribute attribute, rtpPort uint16) {
	first, _, _ := strings.Cut(attribute.value, " ")
	n, _ := strconv.ParseUint(first, 10, 16) // An optional number that cannot be read is left out.
	switch direction := slices.Index(directionNames, attribute.name); {
	case direction >= 0:
		d.Direction = Direction(direction)
	case attribute.name == "ptime":
		d.Ptime = int(n)
	case attribute.name == "rtcp" && uint16(n) != rtpPort+1:
		d.RTCPPort = uint16(n)
	case attribute.name == "crypto" && d.Crypto.Suite == "":
		d.Crypto, _ = parseCrypto(strings.Clone(attribute.value))
	}
}

// rtcpHost returns the address in a=rtcp, if that is another of RTP's kind. A NAT that rewrites only the c= line leaves a private one there.
func (d *Description) rtcpHost(attributes []attribute) (host netip.Addr) {
	for _, attribute := range attributes {
		if attribute.name == "rtcp" {
			host, _ = netip.ParseAddr(attribute.value[strings.LastIndexByte(attribute.value, ' ')+1:])
		}
	}
	rtp := d.RTP.Addr()
	if host = host.Unmap().WithZone(""); host == rtp || d.RTCPPort == d.RTP.Port() || !host.IsGlobalUnicast() || !rtp.IsGlobalUnicast() ||
		!inet.SameFamily(host, rtp) || inet.BehindNAT(host) != inet.BehindNAT(rtp) {
		return netip.Addr{}
	}
	return host
}

func parseCodecs(formats []string, attributes []attribute) (Codecs, error) {
	codecs := make(Codecs, 0, min(len(formats), maxCodecs))
	for _, format := range formats {
		number, err := strconv.ParseUint(format, 10, 7)
		if err != nil {
			return nil, fmt.Errorf("payload type %q is not a number below 128", format)
		}
		codec := Codec{Type: uint8(number), Params: strings.Clone(attributeOf(attributes, "fmtp", format))}
		if slices.ContainsFunc(codecs, func(c Codec) bool { return c.Type == codec.Type }) {
			continue
		}
		name := nameOf(attributes, format, codecs)
		if !strings.EqualFold(name, usualNames[codec.Type]) {
			codec.Name = strings.Clone(name)
		}
		fits := len(codecs) < maxCodecs || codec.Type == PCMU.Type || codec.Type == PCMA.Type // An emergency service may have no other.
		if named := name != "" || codec.Type <= lastStatic && codec.Format() != ""; named && fits {
			codecs = append(codecs, codec)
		}
	}
	return codecs, nil
}

// nameOf returns a payload type's rtpmap. Of several, it takes that with the rate of the first codec.
func nameOf(attributes []attribute, format string, before Codecs) (name string) {
	for i := range attributes {
		next := strings.TrimSuffix(attributeOf(attributes[i:i+1], "rtpmap", format), "/1")
		if name == "" {
			name = next
		} else if next != "" && len(before) > 0 {
			if rate := before[0].ClockRate(); (Codec{Name: name}).ClockRate() != rate && (Codec{Name: next}).ClockRate() == rate {
				name = next
			}
		}
	}
	return name
}

func attributeOf(attributes []attribute, key, format string) string {
	for _, attribute := range attributes {
		if number, value, _ := strings.Cut(attribute.value, " "); attribute.name == key && number == format {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
