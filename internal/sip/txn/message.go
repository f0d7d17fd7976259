package txn

import "stayline/internal/sip"

// Fields are header lines, each with its CRLF.
type Fields string

// With returns the fields and one more, or the same fields if value is empty.
func (f Fields) With(name, value string) Fields {
	if value == "" {
		return f
	}
	return Fields(string(f) + name + ": " + value + "\r\n")
}

// Content is what a message carries beyond the headers of its transaction and dialog.
type Content struct {
	Fields Fields `cbor:"1,keyasint,omitempty"`
	Type   string `cbor:"2,keyasint,omitempty"`
	Body   []byte `cbor:"3,keyasint,omitempty"`
}

// After returns a whole message, given its start line and the headers of its transaction and dialog. It appends to head.
func (c Content) After(head []byte) []byte {
	if head = append(head, c.Fields...); c.Type != "" {
		head = sip.Append(head, "Content-Type: ", c.Type, "\r\n")
	}
	head = append(sip.AppendNumber(head, "Content-Length: ", len(c.Body)), "\r\n\r\n"...)
	return append(append(make([]byte, 0, len(head)+len(c.Body)), head...), c.Body...)
}
