package sip

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// User returns a SIP URI's user or a tel URI's number, unescaped and without its parameters.
func User(uri sipgo.Uri) string {
	user := uri.User
	if uri.Scheme == "tel" {
		user = uri.Raw()
	}
	user, _, _ = strings.Cut(user, ";")
	return unescaped(user)
}

// Values returns the value of each header of a parsed message that has the name, in order.
func Values(message sipgo.Message, name string) []string {
	var values []string
	for _, header := range headersOf(message) {
		if isNamed(header, name) {
			values = append(values, header.Value())
		}
	}
	return values
}

func isNamed(header sipgo.Header, name string) bool {
	own := header.Name()
	return len(own) == len(name) && strings.EqualFold(own, name)
}

// Options returns the tokens of a header such as Supported or Require, in lower case.
func Options(message sipgo.Message, name string) []string {
	return strings.FieldsFunc(strings.ToLower(strings.Join(Values(message, name), ",")), func(c rune) bool {
		return c == ',' || c == ' ' || c == '\t'
	})
}

// HasOption reports whether a header such as Supported or Require lists the option.
func HasOption(message sipgo.Message, name, option string) bool {
	return slices.Contains(Options(message, name), strings.ToLower(option))
}

// Contacts returns all Contact headers in order; sipgo's Contact method gives only the last.
func Contacts(message *sipgo.MessageData) []*sipgo.ContactHeader {
	var contacts []*sipgo.ContactHeader
	for _, header := range message.Headers() {
		if contact, ok := header.(*sipgo.ContactHeader); ok {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

// Expires returns the seconds for which a REGISTER asks or its response grants a contact: the contact's own
// parameter, else the Expires header, else otherwise (RFC 3261 §10.2.1.1).
func Expires(message sipgo.Message, contact *sipgo.ContactHeader, otherwise uint32) uint32 {
	text, found := contact.Params.Get("expires")
	if !found {
		text = strings.Join(Values(message, "Expires"), ",")
	}
	seconds, err := strconv.ParseUint(text, 10, 32)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		return otherwise
	}
	return uint32(seconds)
}
