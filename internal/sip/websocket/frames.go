// Package websocket is the server's side of SIP over WebSocket (RFC 7118, RFC 6455), without compression. Its state is
// plain data, so another server can go on in the middle of a frame.
package websocket

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"stayline/internal/sip"
)

// maxMessage is above SIP's own limit, so that a request which is somewhat too large gets 513 and keeps its connection.
const maxMessage = 2 * sip.MaxMessage

// State is what has come from a client and is not yet a message. Bytes are only ever added, so copies may share them.
type State struct {
	// Partial begins with a frame's header. The reader appends to it.
	Partial []byte `cbor:"1,keyasint,omitempty"`
	// Opcode is that of a message whose last frame has not come, or 0. Fragments is its text so far.
	Opcode    ws.OpCode `cbor:"2,keyasint,omitempty"`
	Fragments []byte    `cbor:"3,keyasint,omitempty"`
	// Pong answers the last ping. An heir sends it again, which does no harm (RFC 6455 §5.5.3).
	Pong []byte `cbor:"4,keyasint,omitempty"`
}

// Input is what the next frames amount to. The zero value says that more bytes are needed.
type Input struct {
	Message []byte
	// Reply is a control frame to send. If it is the Last, the connection ends.
	Reply []byte
	Last  bool
	// Fault is set if the client has broken the protocol.
	Fault error
}

var (
	errTooLarge = errors.New("message too large")
	errNotText  = errors.New("text is not UTF-8")
)

// Buffered reports whether a message has begun and not ended. A nil State has none.
func (s *State) Buffered() bool { return s != nil && (len(s.Partial) > 0 || s.Opcode != 0) }

// Next takes frames off Partial until they amount to something. A bad header is refused before its payload comes.
func (s *State) Next() Input {
	for {
		rest, side := bytes.NewReader(s.Partial), ws.StateServerSide
		header, err := ws.ReadHeader(rest)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return Input{}
		}
		if s.Opcode != 0 {
			side |= ws.StateFragmented
		}
		if err == nil {
			err = ws.CheckHeader(header, side)
		}
		switch {
		case err != nil:
			return refusal(ws.StatusProtocolError, err)
		case header.OpCode.IsData() && header.Length > int64(maxMessage-len(s.Fragments)):
			return refusal(ws.StatusMessageTooBig, errTooLarge)
		case header.Length > int64(rest.Len()):
			return Input{}
		}
		body := s.Partial[len(s.Partial)-rest.Len():]
		payload := slices.Clone(body[:header.Length])
		ws.Cipher(payload, header.Mask, 0)
		if s.Partial = body[header.Length:]; len(s.Partial) == 0 {
			s.Partial = nil
		}
		if in := s.take(header, payload); len(in.Message)+len(in.Reply) > 0 {
			return in
		}
	}
}

func (s *State) take(header ws.Header, payload []byte) Input {
	switch header.OpCode {
	case ws.OpPong:
		return Input{}
	case ws.OpPing:
		s.Pong = ws.MustCompileFrame(ws.NewPongFrame(payload))
		return Input{Reply: s.Pong}
	case ws.OpClose:
		return farewell(payload)
	case ws.OpText, ws.OpBinary:
		s.Opcode, s.Fragments = header.OpCode, payload
	case ws.OpContinuation:
		s.Fragments = append(s.Fragments, payload...)
	}
	if !header.Fin {
		return Input{}
	}
	message, isText := s.Fragments, s.Opcode == ws.OpText
	if s.Opcode, s.Fragments = 0, nil; isText && !utf8.Valid(message) {
		return refusal(ws.StatusInvalidFramePayloadData, errNotText)
	}
	return Input{Message: message}
}

// farewell answers a Close frame with its own status, if it has one.
func farewell(payload []byte) Input {
	if err := ws.CheckCloseFrameData(ws.ParseCloseFrameData(payload)); err != nil && len(payload) > 0 {
		return refusal(ws.StatusProtocolError, err)
	}
	return Input{Reply: ws.MustCompileFrame(ws.NewCloseFrame(payload[:min(2, len(payload))])), Last: true}
}

func refusal(status ws.StatusCode, fault error) Input {
	return Input{Reply: ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(status, fault.Error()))), Last: true, Fault: fault}
}

// Frame returns a message as one frame. It is text if it can be, since a browser ends a connection at text that is not UTF-8.
func Frame(message []byte) []byte {
	if utf8.Valid(message) {
		return ws.MustCompileFrame(ws.NewTextFrame(message))
	}
	return ws.MustCompileFrame(ws.NewBinaryFrame(message))
}
