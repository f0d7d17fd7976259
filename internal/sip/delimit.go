package sip

import (
	"bytes"
	"fmt"
)

// Delimit takes a message whose end is known, such as a WebSocket's, which needs no Content-Length (RFC 7118 §5). It returns
// one that its Content-Length frames exactly. Keep-alives stay as they are. The error is a *Malformed.
func Delimit(data []byte) ([]byte, error) {
	message := bytes.TrimLeft(data, "\r\n")
	if len(message) == 0 {
		return data, nil
	}
	head, body, complete := bytes.Cut(message, []byte(blankLine))
	if length, err := BodyLength(head); complete && err == nil && length == len(body) && len(message) <= MaxMessage {
		return message, nil
	}
	parsed, err := Parse(message)
	if err != nil {
		return nil, err
	}
	if extra := len(body) - len(parsed.Body()); extra > 0 {
		return message[:len(message)-extra], nil
	}
	message = fmt.Appendf(nil, "%s\r\nContent-Length: %d\r\n\r\n%s", head, len(body), body)
	if _, err := Parse(message); err != nil { // The header may have taken it past a limit.
		return nil, err
	}
	return message, nil
}
