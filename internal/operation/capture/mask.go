package capture

import (
	"bytes"
	"mime"
	"regexp"
	"slices"
	"strings"
)

var (
	// secrets matches credentials (a digest response lets a password be guessed offline), SDP keys, locations, push tokens, and digits
	// that are to be sent after the answer.
	secrets = regexp.MustCompile(`(?im)^(?:(?:proxy-)?auth(?:orization|entication-info)|x-dtmf[\w-]*|signal|geolocation|p-access-network-info)[ \t]*:[ \t]*(.*(?:\n[ \t].*)*)|inline:([^|\s]+)|` +
		`^(?:k=|a=ice-pwd:|a=key-mgmt:)(.*)|;postd=([^;@>\s]+)|;pn-(?:prid|param)=([^;>\s]+)`)
	contentType = regexp.MustCompile(`(?im)^(?:content-type|c)[ \t]*:(.*(?:\n[ \t].*)*)`)
	// shownBodies are the kinds that hold no keypad digits. Digits travel in too many others to list.
	shownBodies = []string{"application/sdp", "message/sipfrag", "application/simple-message-summary", "application/dialog-info+xml"}
)

// mask hides a message's secrets in place, so that Content-Length stays right.
func mask(message []byte) {
	maskBody(message)
	for _, match := range secrets.FindAllSubmatchIndex(message, -1) {
		for group := range slices.Chunk(match[2:], 2) {
			for i := group[0]; i < group[1]; i++ {
				if message[i] > ' ' {
					message[i] = 'x'
				}
			}
		}
	}
}

// maskBody takes a message, or a part of a multipart body. It hides every byte, since some bodies are binary.
func maskBody(entity []byte) {
	head, body, found := bytes.Cut(entity, []byte("\r\n\r\n"))
	if !found {
		return
	}
	var kind, boundary string
	if match := contentType.FindSubmatch(head); match != nil {
		var params map[string]string
		kind, params, _ = mime.ParseMediaType(strings.Join(strings.Fields(string(match[1])), " ")) // One that cannot be read is hidden.
		boundary = params["boundary"]
	}
	switch {
	case slices.Contains(shownBodies, kind):
	case strings.HasPrefix(kind, "multipart/") && boundary != "":
		for part := range bytes.SplitSeq(body, []byte("--"+boundary)) {
			if part = bytes.TrimSuffix(part, []byte("\r\n")); bytes.Contains(part, []byte("\r\n\r\n")) {
				maskBody(part)
			} else if string(part) != "--" {
				blank(part)
			}
		}
	default:
		blank(body)
	}
}

func blank(text []byte) {
	for i := range text {
		text[i] = 'x'
	}
}
