package ua

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"stayline/internal/lab/endpoint/audio"
)

const cryptoSuite = "AES_CM_128_HMAC_SHA1_80"

// direction is what the writer of a description will do (RFC 3264 §5.1).
type direction struct{ send, receive bool }

var directionNames = map[direction]string{
	{true, true}: "sendrecv", {true, false}: "sendonly", {false, true}: "recvonly", {false, false}: "inactive",
}

// description is the cluster's SDP.
type description struct {
	text             string
	session, version uint64
	address          netip.AddrPort
	direction        direction
	eventType        uint8
	key              []byte
	cryptoTag        string
	webRTC           *audio.WebRTC
}

func parseDescription(body []byte) (*description, error) {
	var parsed sdp.SessionDescription
	if err := parsed.Unmarshal(body); err != nil {
		return nil, err
	}
	if len(parsed.MediaDescriptions) != 1 {
		return nil, fmt.Errorf("%d streams, where one was expected", len(parsed.MediaDescriptions))
	}
	media := parsed.MediaDescriptions[0]
	connection := media.ConnectionInformation
	if connection == nil {
		connection = parsed.ConnectionInformation
	}
	if connection == nil || connection.Address == nil || !slices.Contains(media.MediaName.Formats, "0") {
		return nil, errors.New("no address, or no PCMU")
	}
	ip, err := netip.ParseAddr(connection.Address.Address)
	if err != nil || connection.AddressType != addressType(ip) {
		return nil, fmt.Errorf("%q is no %s address", connection.Address.Address, connection.AddressType)
	}
	d := &description{
		text: string(body), session: parsed.Origin.SessionID, version: parsed.Origin.SessionVersion,
		address: netip.AddrPortFrom(ip, uint16(media.MediaName.Port.Value)), direction: direction{true, true},
	}
	for _, attribute := range slices.Concat(parsed.Attributes, media.Attributes) {
		d.read(attribute)
	}
	if ip.IsUnspecified() || d.address.Port() == 0 { // RFC 3264 §8.4.
		d.direction.receive = false
	}
	if slices.Contains(media.MediaName.Protos, "TLS") {
		d.webRTC, err = readWebRTC(&parsed, d.address)
		return d, err
	}
	if !slices.Contains(media.MediaName.Protos, "SAVP") {
		d.key = nil
	} else if len(d.key) != audio.KeyBytes {
		return nil, errors.New("RTP/SAVP without a key for " + cryptoSuite)
	}
	return d, nil
}

func (d *description) read(attribute sdp.Attribute) {
	for direction, name := range directionNames {
		if attribute.Key == name {
			d.direction = direction
		}
	}
	switch fields := strings.Fields(attribute.Value); {
	case attribute.Key == "rtpmap" && len(fields) == 2 && fields[1] == "telephone-event/8000":
		if payloadType, err := strconv.ParseUint(fields[0], 10, 7); err == nil {
			d.eventType = uint8(payloadType)
		}
	case attribute.Key == "crypto" && len(fields) >= 3 && fields[1] == cryptoSuite && d.key == nil:
		encoded, _, _ := strings.Cut(strings.TrimPrefix(fields[2], "inline:"), "|")
		if key, err := base64.StdEncoding.DecodeString(encoded); err == nil {
			d.key, d.cryptoTag = key, fields[0]
		}
	}
}

// follows returns what is wrong with d as the successor of earlier, or "" (RFC 3264 §8).
func (d *description) follows(earlier *description) string {
	switch {
	case d.session != earlier.session:
		return fmt.Sprintf("session id %d became %d", earlier.session, d.session)
	case d.version < earlier.version:
		return fmt.Sprintf("version %d came after %d", d.version, earlier.version)
	case d.version == earlier.version && d.text != earlier.text:
		return fmt.Sprintf("version %d was used for two descriptions", d.version)
	}
	return ""
}

// session is a leg's side of offer and answer.
type session struct {
	address netip.AddrPort
	id      uint32
	version int
	media   string // Our last description, from its m= line on.
	key     []byte
	browser *browser // In place of a key.
	local   direction
	remote  *description // The last one accepted.
	holding bool
}

func newKey() []byte {
	key := make([]byte, audio.KeyBytes)
	_, _ = rand.Read(key) // It never fails.
	return key
}

// describe writes an offer, or the answer to one.
func (s *session) describe(offer *description) string {
	s.local = direction{send: true, receive: !s.holding}
	profile, eventType, cryptoTag := "RTP/AVP", uint8(audio.EventPayloadType), "1"
	if offer != nil {
		s.local = direction{send: offer.direction.receive, receive: s.local.receive && offer.direction.send}
		eventType, cryptoTag = offer.eventType, offer.cryptoTag
	}
	formats, attributes := "0", "a=rtpmap:0 PCMU/8000\r\n"
	if eventType != 0 {
		formats += fmt.Sprintf(" %d", eventType)
		attributes += fmt.Sprintf("a=rtpmap:%d telephone-event/8000\r\n", eventType)
	}
	if s.key != nil {
		profile = "RTP/SAVP"
		attributes += fmt.Sprintf("a=crypto:%s %s inline:%s\r\n", cryptoTag, cryptoSuite, base64.StdEncoding.EncodeToString(s.key))
	}
	if s.browser != nil {
		profile = "UDP/TLS/RTP/SAVPF"
		attributes += s.browser.attributes(offer != nil)
	}
	media := fmt.Sprintf("m=audio %d %s %s\r\n%sa=ptime:20\r\na=%s\r\n", s.address.Port(), profile, formats, attributes, directionNames[s.local])
	if media != s.media {
		s.media = media
		s.version++
	}
	return fmt.Sprintf("v=0\r\no=- %d %d IN %s\r\ns=-\r\nc=IN %[3]s\r\nt=0 0\r\n%s", s.id, s.version, addressType(s.address.Addr())+" "+s.address.Addr().String(), media)
}

func (s *session) agreed() direction {
	if s.remote == nil {
		return direction{}
	}
	return direction{send: s.local.send && s.remote.direction.receive, receive: s.local.receive && s.remote.direction.send}
}

func addressType(ip netip.Addr) string {
	if ip.Is6() {
		return "IP6"
	}
	return "IP4"
}
