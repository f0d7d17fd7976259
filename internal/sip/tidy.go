package sip

import (
	"bytes"
	"iter"
	"strings"
)

// sipgo reads the usual spelling of each header. This file brings the other spellings that RFC 3261 §7.3
// and §25 allow into that form: folded lines, compact names, lists, and space around separators.

// headerKind says how a header is spelt and tidied.
type headerKind struct {
	name      string
	compact   string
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
		{name: "Via", compact: "v", list: true, separators: ";=/:"},
		{name: "From", compact: "f", single: true, separators: address, addresses: true},
		{name: "To", compact: "t", single: true, separators: address, addresses: true},
		{name: "Contact", compact: "m", list: true, separators: address, addresses: true},
		{name: "Route", list: true, addresses: true},
		{name: "Record-Route", list: true, addresses: true},
		{name: "Call-ID", compact: "i", single: true},
		{name: "CSeq", single: true, separators: " "},
		{name: "Content-Length", compact: "l", single: true},
		{name: "Content-Type", compact: "c"},
		{name: "Content-Encoding", compact: "e"},
		{name: "Max-Forwards"},
		{name: "Expires"},
		{name: "Authorization"},
		{name: "Supported", compact: "k"},
		{name: "Subject", compact: "s"},
		{name: "Event", compact: "o"},
		{name: "Allow-Events", compact: "u"},
		{name: "Refer-To", compact: "r", list: true, addresses: true},
		{name: "Referred-By", compact: "b"},
		{name: "Session-Expires", compact: "x"},
	} {
		kinds[strings.ToLower(kind.name)] = kind
		if kind.compact != "" {
			kinds[kind.compact] = kind
		}
	}
	return kinds
}()

func kindOf(name []byte) headerKind {
	lower := make([]byte, 0, 32)
	for _, c := range name {
		lower = append(lower, toLower(c))
	}
	if kind, known := knownKinds[string(lower)]; known {
		return kind
	}
	return headerKind{name: string(name)}
}

// unfold yields each header field as one line.
func unfold(fields []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := fields; len(rest) > 0; {
			var field []byte
			field, rest, _ = bytes.Cut(rest, crlf)
			field = field[:len(field):len(field)] // Appending must not write into the caller's data.
			for len(rest) > 0 && isSpace(rest[0]) {
				var more []byte
				more, rest, _ = bytes.Cut(rest, crlf)
				field = append(append(field, ' '), bytes.TrimLeft(more, " \t")...)
			}
			if !yield(field) {
				return
			}
		}
	}
}

// items yields each value of a list, or the whole value of any other header.
func (k headerKind) items(value []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		start := 0
		for i := 0; k.list && i < len(value); i = skipEnclosed(value, i) {
			if value[i] == ',' {
				if !yield(bytes.TrimSpace(value[start:i])) {
					return
				}
				start = i + 1
			}
		}
		yield(bytes.TrimSpace(value[start:]))
	}
}

// appendTidy appends value with single spaces, none of them beside a separator, and with the names of its
// parameters in lower case. Quoted strings and URIs in angle brackets stay as they are.
func (k headerKind) appendTidy(out, value []byte) []byte {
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
func skipEnclosed(value []byte, i int) int {
	switch value[i] {
	case '<':
		if end := bytes.IndexByte(value[i:], '>'); end >= 0 {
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
