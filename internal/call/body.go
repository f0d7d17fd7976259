package call

import (
	"bytes"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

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

// readOffer checks an INVITE or UPDATE and returns its description, if it has one, or else its refusal.
func readOffer(req *sipgo.Request) (sdp.Description, reply) {
	unknown := slices.DeleteFunc(sip.Options(req, "Require"), func(option string) bool { return slices.Contains(extensions, option) })
	if len(unknown) > 0 {
		return sdp.Description{}, reply{Status: sipgo.StatusBadExtension, Fields: txn.Fields("").With("Unsupported", strings.Join(unknown, ", "))}
	}
	if refusal, tooShort := checkSession(req); tooShort {
		return sdp.Description{}, refusal
	}
	offer, err := readDescription(&req.MessageData)
	switch {
	case errors.Is(err, errNotSDP):
		return offer, reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", sdp.ContentType)}
	case errors.Is(err, sdp.ErrNoAudio):
		return offer, reply{Status: sipgo.StatusNotAcceptableHere}
	case err != nil:
		return offer, reply{Status: sipgo.StatusBadRequest}
	}
	return offer, reply{}
}
