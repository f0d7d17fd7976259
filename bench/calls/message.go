package main

import (
	"iter"
	"strconv"
	"strings"
)

// message is a datagram as far as the ends read it. They share no parser with the system that they measure, and cost much less.
type message struct {
	method, target string // Of a request.
	status         int    // Of a response.
	seq            uint32
	from, to       string
	head, body     string
}

// readMessage returns nil for anything but SIP.
func readMessage(text string) *message {
	first, rest, _ := strings.Cut(text, "\r\n")
	word, first, _ := strings.Cut(first, " ")
	second, _, _ := strings.Cut(first, " ")
	m := &message{method: word, target: second}
	if word == "SIP/2.0" {
		m.status, _ = strconv.Atoi(second)
		m.method, m.target = "", ""
	}
	m.head, m.body, _ = strings.Cut(rest, "\r\n\r\n")
	for name, value := range m.headers() {
		switch name {
		case "From":
			m.from = value
		case "To":
			m.to = value
		case "CSeq":
			digits, _, _ := strings.Cut(value, " ")
			seq, _ := strconv.ParseUint(digits, 10, 32)
			m.seq = uint32(seq)
		}
	}
	if m.from == "" || m.to == "" {
		return nil
	}
	return m
}

func (m *message) headers() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(m.head) {
			if name, value, _ := strings.Cut(line, ":"); !yield(name, strings.TrimSpace(value)) {
				return
			}
		}
	}
}

// header returns the first value of that name, or nothing.
func (m *message) header(wanted string) string {
	for name, value := range m.headers() {
		if name == wanted {
			return value
		}
	}
	return ""
}

func (m *message) succeeds() bool { return m.status/100 == 2 }

// between returns what follows the first mark, up to any of the closing characters.
func between(text, mark, closing string) string {
	_, text, _ = strings.Cut(text, mark)
	if end := strings.IndexAny(text, closing); end >= 0 {
		return text[:end]
	}
	return text
}

func tagOf(party string) string  { return between(party, ";tag=", ";") }
func userOf(party string) string { return between(party, "sip:", "@") }
