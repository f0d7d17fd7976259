package sip

import (
	"iter"
	"strings"
)

// sipgo reads the usual spelling of each header. This file brings the other spellings that RFC 3261 §7.3
// and §25 allow into that form: folded lines, compact names, lists, and space around separators.

// headerKind says how a header is spelt and tidied.
type headerKind struct {
	name      string
	compact   string
	syntax    syntax
	single    bool // It may appear once.
	list      bool // Commas separate values.
	addresses bool // Its values have URIs.
	// separators may have space around them, which is removed. Empty leaves the value as it is.
	separators string
}

var knownKinds = func() map[string]headerKind {
	const address = ";="
	kinds := map[string]headerKind{}
	for _, kind := range []headerKind{
		{name: "Via", syntax: viaSyntax, compact: "v", list: true, separators: ";=/:"},
		{name: "From", syntax: fromSyntax, compact: "f", single: true, separators: address, addresses: true},
		{name: "To", syntax: toSyntax, compact: "t", single: true, separators: address, addresses: true},
		{name: "Contact", syntax: contactSyntax, compact: "m", list: true, separators: address, addresses: true},
		{name: "Route", syntax: routeSyntax, list: true, addresses: true},
		{name: "Record-Route", syntax: recordRouteSyntax, list: true, addresses: true},
		{name: "Call-ID", syntax: callIDSyntax, compact: "i", single: true},
		{name: "CSeq", syntax: cseqSyntax, single: true, separators: " "},
		{name: "Content-Length", syntax: lengthSyntax, compact: "l", single: true},
		{name: "Content-Type", syntax: typeSyntax, compact: "c"},
		{name: "Content-Encoding", compact: "e"},
		{name: "Max-Forwards", syntax: hopsSyntax},
		{name: "Expires"},
		{name: "Authorization"},
		{name: "Supported", compact: "k"},
		{name: "Subject", compact: "s"},
		{name: "Event", compact: "o"},
		{name: "Allow-Events", compact: "u"},
		{name: "Refer-To", syntax: referToSyntax, compact: "r", list: true, addresses: true},
		{name: "Referred-By", compact: "b"},
		{name: "Session-Expires", compact: "x"},
	} {
		kinds[kind.name], kinds[strings.ToLower(kind.name)] = kind, kind
		if kind.compact != "" {
			kinds[kind.compact] = kind
		}
	}
	return kinds
}()

// kindOf takes what stands before a field's colon.
func kindOf(name string) headerKind {
	if kind, known := knownKinds[name]; known {
		return kind
	}
	name = strings.TrimRight(name, " \t")
	lower := make([]byte, 0, 32)
	for _, c := range []byte(name) {
		lower = append(lower, toLower(c))
	}
	if kind, known := knownKinds[string(lower)]; known {
		return kind
	}
	return headerKind{name: name}
}

// unfold yields each header field as one line.
func unfold(fields string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := fields; rest != ""; {
			var field string
			if field, rest = cutField(rest); !yield(field) {
				return
			}
		}
	}
}

func cutField(fields string) (field, rest string) {
	if field, rest, _ = strings.Cut(fields, crlf); rest == "" || !isSpace(rest[0]) {
		return field, rest
	}
	joined := []byte(field)
	for rest != "" && isSpace(rest[0]) {
		field, rest, _ = strings.Cut(rest, crlf)
		joined = Append(joined, " ", strings.TrimLeft(field, " \t"))
	}
	return string(joined), rest
}

// items yields each value of a list, or the whole value of any other header.
func (k headerKind) items(value string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start, several := 0, k.list && strings.Contains(value, ",")
		for i := 0; several && i < len(value); i = skipEnclosed(value, i) {
			if value[i] == ',' {
				if !yield(strings.TrimSpace(value[start:i])) {
					return
				}
				start = i + 1
			}
		}
		yield(strings.TrimSpace(value[start:]))
	}
}

// appendTidy appends value with single spaces, none of them beside a separator, and with the names of its
// parameters in lower case. Quoted strings and URIs in angle brackets stay as they are.
func (k headerKind) appendTidy(out []byte, value string) []byte {
	if k.separators == "" {
		return append(out, value...)
	}
	var spaced, afterSeparator, inName bool
	for len(value) > 0 {
		end := skipEnclosed(value, 0)
		c, enclosed := value[0], value[1:end]
		value = value[end:]
		if isSpace(c) {
			spaced = true
			continue
		}
		separator := strings.IndexByte(k.separators, c) >= 0
		if spaced && !separator && !afterSeparator {
			out = append(out, ' ')
		}
		spaced, afterSeparator = false, separator
		if inName = c == ';' || inName && c != '='; inName {
			c = toLower(c)
		}
		out = append(append(out, c), enclosed...)
	}
	return out
}

// skipEnclosed returns the index after the byte at i, or after the quoted string or <URI> that starts there.
func skipEnclosed(value string, i int) int {
	switch value[i] {
	case '<':
		if end := strings.IndexByte(value[i:], '>'); end >= 0 {
			return i + end + 1
		}
	case '"':
		for i++; i < len(value); i++ {
			switch value[i] {
			case '\\':
				i++
			case '"':
				return i + 1
			}
		}
	default:
		return i + 1
	}
	return len(value)
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' }

func toLower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + 'a' - 'A'
	}
	return c
}

func isToken(text string) bool {
	for _, c := range []byte(text) {
		if c = toLower(c); (c < 'a' || c > 'z') && (c < '0' || c > '9') && strings.IndexByte("-.!%*_+`'~", c) < 0 {
			return false
		}
	}
	return text != ""
}
