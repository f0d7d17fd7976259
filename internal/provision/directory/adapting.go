package directory

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The settings by which a trunk is adapted to its carrier, and a route's weights.

const maxHeaders = 16

var (
	dialPrefix = newForm(`[\w*#+.-]{1,32}`, "up to 32 digits or letters, which may include * # + . and -")
	uriUser    = newForm(`[\w*#+.-]+`, "digits or letters, such as 12025550100")
	codecName  = newForm(`(?i)pcmu|pcma|g722|g729|opus`, "pcmu, pcma, g722, g729 or opus")
	headerName = newForm(`[A-Za-z][\w-]+`, "a header's whole name, such as X-Account")
)

// ownHeaders are those that the cluster writes itself, or that would change how a request is routed, read or trusted.
var ownHeaders = strings.Fields(`accept allow authorization call-id contact content-disposition content-encoding content-length content-type
	cseq date diversion expires from geolocation geolocation-routing identity max-forwards min-se p-asserted-identity p-called-party-id priority privacy
	proxy-authorization proxy-require rack record-route replaces require route rseq session-expires supported to via`)

func (e *edit) checkAdaptation(at place, t Trunk) {
	e.optional(at, "prefix", t.Prefix, dialPrefix)
	e.optional(at, "from_user", t.FromUser, uriUser)
	e.optional(at, "contact_host", t.ContactHost, hostName)
	e.positive(at, "calls_per_s", t.CallsPerSecond, maxCount)
	for i, name := range bounded(e, at, "codecs", t.Codecs, 0, maxHeaders) {
		e.match(at, fmt.Sprint("codecs.", i), name, codecName)
	}
	for i, name := range bounded(e, at, "pass_headers", t.PassHeaders, 0, maxHeaders) {
		e.checkHeaderName(at, fmt.Sprint("pass_headers.", i), name)
	}
	for _, name := range bounded(e, at, "headers", slices.Sorted(maps.Keys(t.Headers)), 0, maxHeaders) {
		e.checkHeaderName(at, "headers", name)
		e.match(at, "headers", t.Headers[name], password) // It may be a token, which no message must repeat.
	}
}

func (e *edit) checkHeaderName(at place, field, name string) {
	e.match(at, field, name, headerName)
	if lower := strings.ToLower(name); slices.Contains(ownHeaders, lower) || strings.HasPrefix(lower, "x-stayline-") {
		e.fail(at, field, "%s is a header that Stayline writes itself", name)
	}
}

func (e *edit) checkWeights(at place, route Route) {
	for _, trunk := range slices.Sorted(maps.Keys(route.Weights)) {
		if weight := route.Weights[trunk]; !slices.Contains(route.Trunks, trunk) {
			e.fail(at, "weights", "weights names %.80q, which is not among the route's trunks", trunk)
		} else if weight < 0 || weight > maxCount {
			e.fail(at, "weights", "the weight of %s must be between 0 and %d", trunk, maxCount)
		}
	}
}
