package call

import (
	"bytes"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/url"
	"strings"
	"unicode"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sdp"
)

const maxText = 80

// plainText makes an end's text safe to put between quotes in a header, and to keep in a record.
func plainText(text string) string {
	runes := []rune(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || r == '"' || r == '\\' {
			return -1
		}
		return r
	}, text))
	return string(runes[:min(len(runes), maxText)])
}

var userEscapes = strings.NewReplacer("+", "%20", "%2B", "+", "%2A", "*")

func sipURI(user, host string) string {
	if user == "" {
		return "sip:" + host
	}
	return "sip:" + userEscapes.Replace(url.QueryEscape(user)) + "@" + host
}

func nameAddress(name, uri string) string {
	if name = plainText(name); name != "" {
		return `"` + name + `" <` + uri + ">"
	}
	return "<" + uri + ">"
}

var errNotSDP = errors.New("the body holds no SDP")

// readDescription returns no description, and no error, for a message without a body.
func readDescription(m *sipgo.MessageData) (sdp.Description, error) {
	if len(bytes.TrimSpace(m.Body())) == 0 {
		return sdp.Description{}, nil
	}
	kind, params := contentType(m)
	if kind == sdp.ContentType {
		return sdp.Parse(m.Body())
	}
	if !strings.HasPrefix(kind, "multipart/") {
		return sdp.Description{}, errNotSDP
	}
	// Carriers put ISUP, and phones their location, beside the description.
	parts := multipart.NewReader(bytes.NewReader(m.Body()), params["boundary"])
	for {
		part, err := parts.NextPart()
		if err != nil {
			return sdp.Description{}, errNotSDP
		}
		if kind, _, _ := mime.ParseMediaType(part.Header.Get("Content-Type")); kind == sdp.ContentType {
			body, err := io.ReadAll(part)
			if err != nil {
				return sdp.Description{}, err
			}
			return sdp.Parse(body)
		}
	}
}

func contentType(m *sipgo.MessageData) (kind string, params map[string]string) {
	if header := m.ContentType(); header != nil {
		kind, params, _ = mime.ParseMediaType(header.Value()) // A type that cannot be read matches nothing.
	}
	return kind, params
}
