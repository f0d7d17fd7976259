package call

import (
	"bytes"
	"cmp"
	"io"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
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
	References []string      `cbor:"1,keyasint,omitempty"` // Values of Geolocation.
	Document   *leg.Document `cbor:"2,keyasint,omitempty"`
	Routing    string        `cbor:"3,keyasint,omitempty"`
}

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
	if routing := strings.ToLower(sip.Value(req, "Geolocation-Routing")); routing == "yes" || routing == "no" {
		l.Routing = routing
	}
	return l
}

func documentIn(req *sipgo.Request, id string) *leg.Document {
	plain, _ := url.PathUnescape(id) // RFC 2392 §2. One that cannot be read names no part.
	_, params := leg.ContentType(&req.MessageData)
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
		return &leg.Document{ID: plainText(plain), Type: cmp.Or(plainText(part.Header.Get("Content-Type")), "application/pidf+xml"), Body: body}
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
