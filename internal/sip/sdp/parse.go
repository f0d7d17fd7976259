package sdp

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	pion "github.com/pion/sdp/v3"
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
	media                  []string // The m= line's fields.
	connection, attributes string   // Whole lines.
	web                    webLines
	fax                    string // Whole lines.
}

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
		chosen.Declined = append(chosen.Declined, lines)
	}
	return chosen, nil
}

// split sorts the lines that matter by section. pion refuses a whole description for one stream of a kind
// that it does not know, such as T.38, and those must be declined one by one.
func split(text string) ([]section, error) {
	if !strings.HasPrefix(strings.TrimSpace(text), "v=0") {
		return nil, fmt.Errorf("%w: it does not start with v=0", ErrMalformed)
	}
	sections := make([]section, 1, 2)
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '\r' || r == '\n' }) {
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
			sections = append(sections, section{media: media})
		case strings.HasPrefix(line, "c="):
			last.connection = line + "\r\n"
		case !strings.HasPrefix(line, "a=") || len(line) > maxValue:
		case needed(line[2:]):
			last.attributes += line + "\r\n"
		case last.isFax():
			last.takeFaxLine(line)
		default:
			last.web.take(line[2:])
		}
	}
	return sections, nil
}

func needed(attribute string) bool {
	name, _, _ := strings.Cut(attribute, ":")
	return slices.Contains([]string{"rtpmap", "fmtp", "ptime", "rtcp", "crypto"}, name) || slices.Contains(directionNames, name)
}

// parseStream returns no description for a stream that we cannot relay.
func parseStream(session, stream *section) (Description, error) {
	profile, overDTLS := strings.CutPrefix(stream.media[2], "UDP/TLS/")
	if stream.media[0] != "audio" || !slices.Contains([]string{"RTP/AVP", "RTP/AVPF", Secure, "RTP/SAVPF"}, profile) {
		return Description{}, nil
	}
	var parsed pion.SessionDescription
	if err := parsed.UnmarshalString("v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\nm=" + strings.Join(stream.media, " ") + "\r\n" +
		cmp.Or(stream.connection, session.connection) + session.attributes + stream.attributes); err != nil {
		return Description{}, err
	}
	media := parsed.MediaDescriptions[0]
	port := uint16(media.MediaName.Port.Value)
	if port == 0 {
		return Description{}, nil
	}
	if media.ConnectionInformation == nil || media.ConnectionInformation.Address == nil {
		return Description{}, errors.New("the audio stream has no c= line")
	}
	codecs, err := parseCodecs(media)
	if err != nil {
		return Description{}, err
	}
	d := Description{Codecs: codecs.Shared(codecs)}
	for _, attribute := range media.Attributes {
		d.take(attribute, port)
	}
	if secure := strings.HasPrefix(profile, Secure); overDTLS || secure && d.Crypto.Suite == "" {
		if d.WebRTC = parseWebRTC(&session.web, &stream.web); d.WebRTC == nil || !secure {
			return Description{}, nil
		}
		d.Profile, d.Crypto, d.RTCPPort = stream.media[2], Crypto{Suite: DTLS}, 0
		// The parameters of redundant audio (RFC 2198) name another codec by a number that the other end may not share.
		d.Codecs = slices.DeleteFunc(d.Codecs, func(c Codec) bool { return c.named("red") })
		d.Codecs = d.Codecs.Shared(d.Codecs)
		return d, nil
	}
	host := media.ConnectionInformation.Address.Address
	switch ip, _ := netip.ParseAddr(host); {
	case ip.IsUnspecified():
		d.Direction |= SendOnly // RFC 2543's hold (RFC 3264 §8.4).
	case ip.IsValid():
		d.RTP = netip.AddrPortFrom(ip.Unmap().WithZone(""), port)
	case len(host) > maxValue:
		return Description{}, errors.New("the address in the c= line is too long")
	default:
		d.Named = Named{strings.ToLower(host), port}
	}
	if profile != "RTP/AVP" {
		d.Profile = profile
	}
	return d, nil
}

func (d *Description) take(attribute pion.Attribute, rtpPort uint16) {
	first, _, _ := strings.Cut(strings.TrimSpace(attribute.Value), " ")
	n, _ := strconv.ParseUint(first, 10, 16) // An optional number that cannot be read is left out.
	switch direction := slices.Index(directionNames, attribute.Key); {
	case direction >= 0:
		d.Direction = Direction(direction)
	case attribute.Key == "ptime":
		d.Ptime = int(n)
	case attribute.Key == "rtcp" && uint16(n) != rtpPort+1:
		d.RTCPPort = uint16(n)
	case attribute.Key == "crypto" && d.Crypto.Suite == "":
		d.Crypto, _ = parseCrypto(attribute.Value)
	}
}

func parseCodecs(media *pion.MediaDescription) (Codecs, error) {
	var codecs Codecs
	for _, format := range media.MediaName.Formats {
		number, err := strconv.ParseUint(format, 10, 7)
		if err != nil {
			return nil, fmt.Errorf("payload type %q is not a number below 128", format)
		}
		codec := Codec{Type: uint8(number), Params: attributeOf(media, "fmtp", format)}
		name := strings.TrimSuffix(attributeOf(media, "rtpmap", format), "/1")
		if !strings.EqualFold(name, usualNames[codec.Type]) {
			codec.Name = name
		}
		if named := name != "" || codec.Type <= lastStatic && codec.Format() != ""; named && len(codecs) < maxCodecs {
			codecs = append(codecs, codec)
		}
	}
	return codecs, nil
}

func attributeOf(media *pion.MediaDescription, key, format string) string {
	for _, attribute := range media.Attributes {
		if number, value, _ := strings.Cut(strings.TrimSpace(attribute.Value), " "); attribute.Key == key && number == format {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
