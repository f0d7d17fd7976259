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

// readDescription returns no description, and no error, for a message without a body.
func readDescription(m *sipgo.MessageData) (sdp.Description, error) {
	if len(bytes.TrimSpace(m.Body())) == 0 {
		return sdp.Description{}, nil
	}
	kind, params := ContentType(m)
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

// ContentType returns the media type of a message's body.
func ContentType(m *sipgo.MessageData) (kind string, params map[string]string) {
	if header := m.ContentType(); header != nil {
		kind, params, _ = mime.ParseMediaType(header.Value()) // A type that cannot be read matches nothing.
	}
	return kind, params
}

// ReadOffer checks an INVITE or UPDATE and returns its description, if it has one, or else its refusal.
func ReadOffer(req *sipgo.Request) (sdp.Description, Reply) {
	unknown := slices.DeleteFunc(sip.Options(req, "Require"), func(option string) bool { return slices.Contains(extensions, option) })
	if len(unknown) > 0 {
		return sdp.Description{}, Reply{Status: sipgo.StatusBadExtension, Fields: txn.Fields("").With("Unsupported", strings.Join(unknown, ", "))}
	}
	if status, fields := session.CheckTimer(req); status != 0 {
		return sdp.Description{}, Reply{Status: status, Fields: fields}
	}
	offer, err := readDescription(&req.MessageData)
	switch {
	case errors.Is(err, errNotSDP):
		return offer, Reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", sdp.ContentType)}
	case errors.Is(err, sdp.ErrNoAudio):
		return offer, Reply{Status: sipgo.StatusNotAcceptableHere}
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

// locationIn leaves out what it could not pass on whole.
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
