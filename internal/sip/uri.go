package sip

import (
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// maxParams is for one URI or one value of a header.
const maxParams = 256

var errTooManyParams = errors.New("too many parameters")

// ParseURI reads a URI that stands alone. Its parameters and headers stay as they came, in order and with any repeats,
// since only their writer knows what they mean. sipgo would keep one for each name.
func ParseURI(text string, uri *sipgo.Uri) error {
	scheme, rest, _ := strings.Cut(text, ":")
	if !strings.EqualFold(scheme, "sip") && !strings.EqualFold(scheme, "sips") {
		return sipgo.ParseUri(text, uri)
	}
	if at := strings.IndexAny(rest, "@["); at >= 0 && rest[at] == '@' { // A user may have either separator, but no bracket.
		rest = rest[at:]
	}
	end := strings.IndexAny(rest, ";?")
	if end < 0 {
		return sipgo.ParseUri(text, uri)
	}
	tail := rest[end:]
	if strings.Count(tail, ";")+strings.Count(tail, "&") > maxParams {
		return errTooManyParams
	}
	err := sipgo.ParseUri(strings.TrimSuffix(text, tail), uri)
	params, headers, hasHeaders := strings.Cut(tail, "?")
	if params != "" {
		uri.UriParams = splitPairs(params[1:], ";")
	}
	if hasHeaders {
		uri.Headers = splitPairs(headers, "&")
	}
	return err
}

// splitPairs leaves the equals sign of an empty value in the name, so that it is written again.
func splitPairs(text, separator string) (pairs sipgo.HeaderParams) {
	for pair := range strings.SplitSeq(text, separator) {
		name, value, _ := strings.Cut(pair, "=")
		if value == "" {
			name = pair
		}
		pairs = append(pairs, sipgo.HeaderKV{K: name, V: value})
	}
	return pairs
}

// Param finds one of a URI's parameters, whose names have no case (RFC 3261 §19.1.4).
func Param(uri *sipgo.Uri, name string) (value string, found bool) {
	for _, param := range uri.UriParams {
		if strings.EqualFold(strings.TrimSuffix(param.K, "="), name) {
			return param.V, true
		}
	}
	return "", false
}

// decisiveParams make two URIs differ even if only one has them.
var decisiveParams = []string{"transport", "user", "ttl", "method", "maddr"}

// SameURI reports whether two contacts are equivalent (RFC 3261 §19.1.4). Their headers do not count.
func SameURI(first, second string) bool {
	var a, b sipgo.Uri
	if ParseURI(first, &a) != nil || ParseURI(second, &b) != nil || a.Raw() != "" {
		return first == second
	}
	return a.Scheme == b.Scheme && unescaped(a.User) == unescaped(b.User) && a.Password == b.Password &&
		strings.EqualFold(a.Host, b.Host) && a.Port == b.Port && paramsAgree(&a, &b) && paramsAgree(&b, &a)
}

func paramsAgree(a, b *sipgo.Uri) bool {
	return !slices.ContainsFunc(a.UriParams, func(param sipgo.HeaderKV) bool {
		own, _ := Param(a, param.K)
		other, shared := Param(b, param.K)
		return !strings.EqualFold(unescaped(own), unescaped(other)) && (shared || slices.Contains(decisiveParams, strings.ToLower(param.K)))
	})
}

// unescaped returns text as it is if its escapes are wrong.
func unescaped(text string) string {
	plain, _ := url.PathUnescape(text)
	return cmp.Or(plain, text)
}
