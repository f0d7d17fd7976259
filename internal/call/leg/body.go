package leg

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// The extensions that we support.
var extensions = []string{"timer", "100rel", "replaces", "norefersub"}

var errNotSDP = errors.New("the body holds no SDP")

// Part is a message's body, or one of several.
type Part struct {
	Document
	// Optional says that a receiver may pass over it (RFC 3261 §20.11).
	Optional bool
}

const maxNesting = 4

// Parts returns a message's bodies. Carriers put ISUP, and phones their location, beside the description.
func Parts(m *sipgo.MessageData) []Part {
	return partsOf(func(name string) string {
		if headers := m.GetHeaders(name); len(headers) > 0 {
			return headers[0].Value()
		}
		return ""
	}, m.Body(), maxNesting)
}

func partsOf(header func(name string) string, body []byte, nesting int) (parts []Part) {
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	kind, params, _ := mime.ParseMediaType(header("Content-Type")) // A type that cannot be read matches nothing.
	if strings.HasPrefix(kind, "multipart/") && nesting > 0 {
		reader := multipart.NewReader(bytes.NewReader(body), params["boundary"])
		for part, err := reader.NextPart(); err == nil; part, err = reader.NextPart() {
			if inner, err := io.ReadAll(part); err == nil {
				parts = append(parts, partsOf(part.Header.Get, inner, nesting-1)...)
			}
		}
	}
	if len(parts) > 0 {
		return parts
	}
	_, disposition, _ := mime.ParseMediaType(header("Content-Disposition"))
	return []Part{{Document{strings.Trim(header("Content-ID"), "<> "), header("Content-Type"), body}, strings.EqualFold(disposition["handling"], "optional")}}
}

// readAudioOrFax returns no description, and no error, for a message whose bodies may all be passed over.
func readAudioOrFax(m *sipgo.MessageData) (sdp.Description, error) {
	if kind, _ := ContentType(m); kind == sdp.ContentType && len(bytes.TrimSpace(m.Body())) > 0 {
		return sdp.Parse(m.Body())
	}
	var err error
	for _, part := range Parts(m) {
		if kind, _, _ := mime.ParseMediaType(part.Type); kind == sdp.ContentType {
			return sdp.Parse(part.Body)
		} else if !part.Optional {
			err = errNotSDP
		}
	}
	return sdp.Description{}, err
}

// MayHideOffer reports whether a message has a body that we cannot take apart, and that may have a description inside.
func MayHideOffer(m *sipgo.MessageData) bool {
	encoded := slices.ContainsFunc(m.GetHeaders("Content-Encoding"), func(h sipgo.Header) bool { return !strings.EqualFold(h.Value(), "identity") })
	return encoded || slices.ContainsFunc(Parts(m), func(p Part) bool { return bytes.Contains(p.Body, []byte("\nm=audio ")) })
}

// ContentType returns the media type of a message's body.
func ContentType(m *sipgo.MessageData) (kind string, params map[string]string) {
	if header := m.ContentType(); header != nil {
		kind, params, _ = mime.ParseMediaType(header.Value()) // A type that cannot be read matches nothing.
	}
	return kind, params
}

// ReadOffer checks an INVITE or UPDATE and returns its description, if it has one, or else its refusal.
func (t *Turn) ReadOffer(req *sipgo.Request) (sdp.Description, Reply) {
	return t.readOffer(req, readDescription)
}

func (t *Turn) readOffer(req *sipgo.Request, read func(*sipgo.MessageData) (sdp.Description, error)) (sdp.Description, Reply) {
	unknown := slices.DeleteFunc(sip.Options(req, "Require"), func(option string) bool { return slices.Contains(extensions, option) })
	if len(unknown) > 0 {
		return sdp.Description{}, Reply{Status: sipgo.StatusBadExtension, Fields: txn.Fields("").With("Unsupported", strings.Join(unknown, ", "))}
	}
	if status, fields := session.CheckTimer(req); status != 0 {
		return sdp.Description{}, Reply{Status: status, Fields: fields}
	}
	offer, err := read(&req.MessageData)
	switch {
	case errors.Is(err, errNotSDP):
		return offer, Reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", sdp.ContentType).With("Accept-Encoding", "identity")}
	case errors.Is(err, sdp.ErrNoAudio):
		return sdp.Description{}, Reply{Status: sipgo.StatusNotAcceptableHere}
	case err != nil:
		return offer, Reply{Status: sipgo.StatusBadRequest}
	}
	return offer, Reply{}
}

// Document is the part of an INVITE's body that a cid: URI names.
type Document struct {
	ID   string `cbor:"1,keyasint"`
	Type string `cbor:"2,keyasint"`
	Body []byte `cbor:"3,keyasint"`
}

// attach puts the document, if there is one, beside a message's description.
func (d *Document) attach(content txn.Content) txn.Content {
	if d == nil {
		return content
	}
	sum := sha256.Sum256(d.Body) // The same for every copy, and in no part.
	boundary := fmt.Sprintf("%x", sum[:12])
	var body []byte
	if len(content.Body) > 0 {
		body = fmt.Appendf(body, "--%s\r\nContent-Type: %s\r\n\r\n%s\r\n", boundary, content.Type, content.Body)
	}
	content.Type, content.Body = "multipart/mixed;boundary="+boundary, fmt.Appendf(body,
		"--%s\r\nContent-Type: %s\r\nContent-ID: <%s>\r\nContent-Disposition: by-reference;handling=optional\r\n\r\n%s\r\n--%[1]s--\r\n", boundary, d.Type, d.ID, d.Body)
	return content
}
