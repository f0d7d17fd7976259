package txn

import "strconv"

// Fields are header lines, each with its CRLF.
type Fields string

// With returns the fields and one more, or the same fields if value is empty.
func (f Fields) With(name, value string) Fields {
	if value == "" {
		return f
	}
	return f + Fields(name+": "+value+"\r\n")
}

// Content is what a message carries beyond the headers of its transaction and dialog.
type Content struct {
	Fields Fields `cbor:"1,keyasint,omitempty"`
	Type   string `cbor:"2,keyasint,omitempty"`
	Body   []byte `cbor:"3,keyasint,omitempty"`
}

// Write returns a whole message.
func Write(startLine string, fields Fields, content Content) []byte {
	framing := Fields("").With("Content-Type", content.Type).With("Content-Length", strconv.Itoa(len(content.Body)))
	data := make([]byte, 0, len(startLine)+len(fields)+len(content.Fields)+len(framing)+len(content.Body)+4)
	for _, part := range [...]Fields{Fields(startLine), "\r\n", fields, content.Fields, framing, "\r\n"} {
		data = append(data, part...)
	}
	return append(data, content.Body...)
}
