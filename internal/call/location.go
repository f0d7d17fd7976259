package call

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/hunt"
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
	for _, part := range leg.Parts(&req.MessageData) {
		if part.ID == plain && len(part.Body) <= maxLocationDocument {
			return &leg.Document{ID: plainText(plain), Type: cmp.Or(plainText(part.Type), "application/pidf+xml"), Body: part.Body}
		}
	}
	return nil
}

// callingPhone returns the caller's own phone, or the one for which a feature server says that it calls.
func callingPhone(dir directory.Directory, caller routing.Party) (directory.Phone, bool) {
	if caller.Feature {
		caller.Extension = caller.Number
	}
	return dir.Phone(caller.Tenant, caller.Extension)
}

func provisionedLocation(dir directory.Directory, caller routing.Party) string {
	phone, isPhone := callingPhone(dir, caller)
	if tenant, _ := dir.Tenant(caller.Tenant); isPhone {
		return cmp.Or(phone.Location, tenant.Location)
	}
	return ""
}

// at returns what a leg's host is told. That is the provisioned reference if nothing of the caller's own is left.
func (l location) at(to *leg.Leg, provisioned string) *location {
	switch to.Place.Shed {
	case routing.ShedAll:
		return &location{}
	case routing.ShedDocument:
		l.Document = nil
	}
	if l.Document == nil && len(l.References) == 0 && provisioned != "" {
		l.References = []string{"<" + provisioned + ">"}
	}
	return &l
}

func (l *location) fields() txn.Fields {
	values := slices.Clone(l.References)
	if l.Document != nil {
		values = slices.Insert(values, 0, "<cid:"+url.PathEscape(l.Document.ID)+">")
	}
	if len(values) == 0 {
		return ""
	}
	return txn.Fields("").With("Geolocation", strings.Join(values, ", ")).With("Geolocation-Routing", cmp.Or(l.Routing, "yes"))
}

// shedFor returns what to leave out for a host whose refusal may be due to this location. A call without one is better than none.
func (l *location) shedFor(status int) routing.Shed {
	ofHeader := []int{sipgo.StatusBadRequest, statusBadLocation, sipgo.StatusMessageTooLarge}
	ofBody := []int{sipgo.StatusRequestEntityTooLarge, sipgo.StatusUnsupportedMediaType, sipgo.StatusNotAcceptableHere}
	switch {
	case l.Document != nil && slices.Contains(slices.Concat(ofHeader, ofBody), status):
		return routing.ShedDocument
	case len(l.References) > 0 && slices.Contains(ofHeader, status):
		return routing.ShedAll
	}
	return routing.ShedNothing
}

// retrySmaller has a leg's host tried over UDP without the location document, if no other host takes the call with it.
func (d *dialler) retrySmaller(l *leg.Leg) {
	flow := l.Path.Flow
	flow.Transport = sip.UDP
	d.branchOf(l).Defer(hunt.Attempt{Trunk: l.Trunk, Flow: flow, Shed: routing.ShedDocument})
}
