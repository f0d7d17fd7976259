package call

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxLocations        = 4
	maxLocationURI      = 512
	maxLocationDocument = 8 << 10
	statusBadLocation   = 424 // RFC 6442 §4.3.
)

// location is where a caller says that it is (RFC 6442). It goes only with an emergency call.
type location struct {
	References []string          `cbor:"1,keyasint,omitempty"` // Values of Geolocation.
	Document   *locationDocument `cbor:"2,keyasint,omitempty"`
	Routing    string            `cbor:"3,keyasint,omitempty"`
}

// locationDocument is the part of an INVITE's body that a cid: URI names.
type locationDocument struct {
	ID   string `cbor:"1,keyasint"`
	Type string `cbor:"2,keyasint"`
	Body []byte `cbor:"3,keyasint"`
}

// locationIn leaves out what it could not pass on whole.
func locationIn(req *sipgo.Request) (l location) {
	for _, value := range sip.Items(strings.Join(sip.Values(req, "Geolocation"), ",")) {
		uri, _, _ := strings.Cut(strings.TrimPrefix(value, "<"), ">")
		switch id, byValue := strings.CutPrefix(uri, "cid:"); {
		case uri == "" || len(value) > maxLocationURI:
		case byValue && l.Document == nil:
			l.Document = documentIn(req, id)
		case !byValue && len(l.References) < maxLocations:
			l.References = append(l.References, value)
		}
	}
	if routing := strings.ToLower(header(req, "Geolocation-Routing")); routing == "yes" || routing == "no" {
		l.Routing = routing
	}
	return l
}

func documentIn(req *sipgo.Request, id string) *locationDocument {
	plain, _ := url.PathUnescape(id) // RFC 2392 §2. One that cannot be read names no part.
	_, params := contentType(&req.MessageData)
	for parts := multipart.NewReader(bytes.NewReader(req.Body()), params["boundary"]); ; {
		part, err := parts.NextPart()
		if err != nil {
			return nil
		}
		if strings.Trim(part.Header.Get("Content-ID"), "<> ") != plain {
			continue
		}
		body, err := io.ReadAll(part)
		if err != nil || len(body) > maxLocationDocument {
			return nil
		}
		return &locationDocument{plainText(plain), cmp.Or(plainText(part.Header.Get("Content-Type")), "application/pidf+xml"), body}
	}
}

func provisionedLocation(dir directory.Directory, caller routing.Party) string {
	phone, isPhone := dir.Phone(caller.Tenant, caller.Extension)
	if tenant, _ := dir.Tenant(caller.Tenant); isPhone {
		return cmp.Or(phone.Location, tenant.Location)
	}
	return ""
}

// fields gives the provisioned reference if the caller gave nothing.
func (l *location) fields(provisioned string) txn.Fields {
	values := slices.Clone(l.References)
	if l.Document != nil {
		values = slices.Insert(values, 0, "<cid:"+url.PathEscape(l.Document.ID)+">")
	}
	if len(values) == 0 && provisioned != "" {
		values = []string{"<" + provisioned + ">"}
	}
	if len(values) == 0 {
		return ""
	}
	return txn.Fields("").With("Geolocation", strings.Join(values, ", ")).With("Geolocation-Routing", cmp.Or(l.Routing, "yes"))
}

// shed drops the document if a refusal may be due to it, and reports whether it did. A call without a location is
// better than none.
func (l *location) shed(status int) bool {
	refusals := []int{sipgo.StatusBadRequest, sipgo.StatusRequestEntityTooLarge, sipgo.StatusUnsupportedMediaType, statusBadLocation, sipgo.StatusNotAcceptableHere, sipgo.StatusMessageTooLarge}
	if l.Document == nil || !slices.Contains(refusals, status) {
		return false
	}
	l.Document = nil
	return true
}

// attach puts the document, if there is one, beside a message's description.
func (d *locationDocument) attach(content txn.Content) txn.Content {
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
