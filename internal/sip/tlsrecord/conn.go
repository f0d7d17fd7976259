package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
)

// A record is:
//
//	0      1         3        5
//	| type | version | length | explicit nonce, if any | ciphertext and tag |
//
// Under TLS 1.3 the true type follows the content, inside the ciphertext, and may be padded with zeros.
const (
	headerSize    = 5
	maxContent    = 1 << 14
	maxCiphertext = maxContent + 2048

	typeAlert, typeHandshake, typeData = 21, 22, 23
)

// The messages that may follow a TLS 1.3 handshake (RFC 8446 §4.6).
const (
	messageHeader = 4
	maxMessage    = 1 << 16

	newSessionTicket, keyUpdate = 4, 24
	// rekeyAfter keeps AES-GCM within its limit of 2^24.5 records (RFC 8446 §5.5).
	rekeyAfter = 1 << 24
)

const alertWarning, closeNotify, userCanceled = 1, 0, 90

var errBadRecord = errors.New("tls: bad record")

// State is all that a connection needs to go on. Whoever resumes it must be the only one ever to do so,
// and the connection that it came from must send no record that it seals later: else a nonce is used twice.
type State struct {
	Version uint16 `cbor:"1,keyasint"`
	Suite   uint16 `cbor:"2,keyasint"`
	In      Keys   `cbor:"3,keyasint"`
	Out     Keys   `cbor:"4,keyasint"`
	// Partial has been received and not decrypted, and Content decrypted and not read.
	Partial []byte `cbor:"5,keyasint,omitempty"`
	Content []byte `cbor:"6,keyasint,omitempty"`
	// Message is the start of a handshake message.
	Message    []byte `cbor:"7,keyasint,omitempty"`
	OwesUpdate bool   `cbor:"8,keyasint,omitempty"`
}

// Conn is a connection after its handshake. One goroutine may read while another writes. A read that failed
// beneath it can be tried again; after any other error it must be closed. Closing sends no alert.
type Conn struct {
	net.Conn
	version, suite            uint16
	in, out                   direction
	partial, content, message []byte
	owesUpdate                atomic.Bool
}

// Resume goes on from a state, over the same byte stream.
func Resume(conn net.Conn, state State) (*Conn, error) {
	suite, known := suites[state.Suite]
	if !known {
		return nil, fmt.Errorf("tls: cannot resume %s", tls.CipherSuiteName(state.Suite))
	}
	c := &Conn{
		Conn: conn, version: state.Version, suite: state.Suite, in: direction{suite: suite}, out: direction{suite: suite},
		partial: state.Partial, content: state.Content, message: state.Message,
	}
	c.owesUpdate.Store(state.OwesUpdate)
	if err := errors.Join(c.in.install(state.In), c.out.install(state.Out)); err != nil {
		return nil, err
	}
	return c, nil
}

// Input is for the reader, between reads. It returns a State that lacks only Out, and that later reads leave alone.
func (c *Conn) Input() State {
	return State{
		Version: c.version, Suite: c.suite, In: c.in.Keys,
		Partial: bytes.Clone(c.partial), Content: bytes.Clone(c.content), Message: bytes.Clone(c.message), OwesUpdate: c.owesUpdate.Load(),
	}
}

// Output is for the writer, between writes. It returns State's Out.
func (c *Conn) Output() Keys { return c.out.Keys }

// cutRecord takes a record off the front of buffer. It returns nil if none is whole.
func cutRecord(buffer *[]byte) ([]byte, error) {
	data := *buffer
	if len(data) < headerSize {
		return nil, nil
	}
	size := headerSize + int(binary.BigEndian.Uint16(data[3:]))
	if size > headerSize+maxCiphertext || data[1] != tls.VersionTLS12>>8 {
		return nil, errBadRecord
	}
	if len(data) < size {
		return nil, nil
	}
	*buffer = data[size:]
	return data[:size:size], nil
}

// fill reads once.
func fill(from io.Reader, buffer *[]byte) error {
	const readAhead = 1024
	data := slices.Grow(*buffer, readAhead)
	n, err := from.Read(data[len(data):cap(data)])
	*buffer = data[:len(data)+n]
	return err
}

// nextRecord is cutRecord that first fills the buffer as need be.
func nextRecord(from io.Reader, buffer *[]byte) ([]byte, error) {
	for {
		record, err := cutRecord(buffer)
		if record != nil || err != nil {
			return record, err
		}
		if err := fill(from, buffer); err != nil {
			return nil, err
		}
	}
}

// Receive appends one record's content to text, or reads once if no record is whole. Unlike Read it may add
// nothing, so its caller learns of every byte that has left the connection beneath.
func (c *Conn) Receive(text []byte) ([]byte, error) {
	var err error
	if len(c.content) == 0 {
		var record []byte
		if record, err = cutRecord(&c.partial); record != nil {
			err = c.receive(record)
		} else if err == nil {
			err = fill(c.Conn, &c.partial)
		}
	}
	text, c.content = append(text, c.content...), nil
	return text, err
}

// Buffered reports whether bytes have been read from the socket that Receive has yet to give. A nil Conn has none.
func (c *Conn) Buffered() bool { return c != nil && len(c.partial)+len(c.content) > 0 }

func (c *Conn) Read(p []byte) (int, error) {
	for len(c.content) == 0 {
		c.content = nil
		record, err := nextRecord(c.Conn, &c.partial)
		if err == nil {
			err = c.receive(record)
		}
		if err != nil {
			return 0, err
		}
	}
	n := copy(p, c.content)
	c.content = c.content[n:]
	return n, nil
}

func (c *Conn) receive(record []byte) error {
	kind, content, err := c.open(record)
	switch {
	case err != nil:
		return err
	case kind == typeHandshake && c.version == tls.VersionTLS13 && len(content) > 0: // RFC 8446 §5.1
		return c.receiveMessages(content)
	case len(c.message) > 0: // Nothing may come between a message's parts.
	case kind == typeData:
		c.content = content
		return nil
	case kind == typeAlert && len(content) == 2:
		if content[1] == closeNotify {
			return io.EOF
		}
		// TLS 1.3 has no levels, and one alert that is no error (RFC 8446 §6.1).
		if modern := c.version == tls.VersionTLS13; modern && content[1] == userCanceled || !modern && content[0] == alertWarning {
			return nil
		}
		return tls.AlertError(content[1])
	}
	return fmt.Errorf("tls: unexpected record of type %d", kind)
}

func (c *Conn) open(record []byte) (kind byte, content []byte, err error) {
	if c.in.cbc != nil {
		content, err = c.in.cbc.open(record[headerSize:], func(size int) []byte { return c.additional(record, c.in.next(), size) })
		if err != nil || len(content) > maxContent {
			return 0, nil, errBadRecord
		}
		return record[0], content, nil
	}
	header, body, explicit := record[:headerSize], record[headerSize:], c.in.explicit()
	if len(body) < explicit+c.in.aead.Overhead() {
		return 0, nil, errBadRecord
	}
	number := c.in.next()
	varying := number
	if explicit > 0 {
		varying, body = body[:explicit], body[explicit:]
	}
	content, err = c.in.aead.Open(body[:0], c.in.nonce(varying), body, c.additional(header, number, len(body)-c.in.aead.Overhead()))
	if kind = header[0]; err == nil && c.version == tls.VersionTLS13 {
		padded := len(content)
		if content = bytes.TrimRight(content, "\x00"); len(content) == 0 || kind != typeData || padded > maxContent+1 {
			return 0, nil, errBadRecord
		}
		kind, content = content[len(content)-1], content[:len(content)-1]
	}
	if err != nil || len(content) > maxContent {
		return 0, nil, errBadRecord
	}
	return kind, content, nil
}

// additional returns what is authenticated beside a record's content.
func (c *Conn) additional(header, number []byte, size int) []byte {
	if c.version == tls.VersionTLS13 {
		return slices.Clone(header)
	}
	return binary.BigEndian.AppendUint16(slices.Concat(number, header[:3]), uint16(size))
}

func (c *Conn) receiveMessages(content []byte) error {
	for c.message = append(c.message, content...); len(c.message) >= messageHeader; {
		kind, size := c.message[0], messageHeader+int(binary.BigEndian.Uint32(c.message)&0xffffff)
		switch {
		case size > maxMessage:
			return errBadRecord
		case len(c.message) < size:
			return nil
		case kind == keyUpdate && size == messageHeader+1 && len(c.message) == size && c.message[messageHeader] <= 1:
			if c.message[messageHeader] == 1 {
				c.owesUpdate.Store(true)
			}
			c.message = nil
			return c.in.update()
		case kind != newSessionTicket:
			return fmt.Errorf("tls: unexpected handshake message of type %d", kind)
		}
		c.message = c.message[size:]
	}
	return nil
}

func (c *Conn) Write(p []byte) (int, error) {
	records, err := c.Seal(p)
	if err == nil {
		_, err = c.Conn.Write(records)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// Seal is Write that leaves the sending to its caller, who must send these records before any others.
func (c *Conn) Seal(p []byte) (records []byte, err error) {
	if c.owesUpdate.Swap(false) || c.version == tls.VersionTLS13 && c.out.Sequence >= rekeyAfter {
		records = c.seal(records, typeHandshake, []byte{keyUpdate, 0, 0, 1, 0})
		if err := c.out.update(); err != nil {
			return nil, err
		}
	}
	for content := range slices.Chunk(p, maxContent) {
		records = c.seal(records, typeData, content)
	}
	return records, nil
}

// seal appends a record.
func (c *Conn) seal(records []byte, kind byte, content []byte) []byte {
	if c.version == tls.VersionTLS13 {
		kind, content = typeData, append(slices.Clip(content), kind)
	}
	number, explicit := c.out.next(), c.out.explicit()
	header := binary.BigEndian.AppendUint16([]byte{kind}, tls.VersionTLS12)
	if c.out.cbc != nil {
		body := c.out.cbc.seal(c.additional(header, number, len(content)), content)
		return slices.Concat(records, binary.BigEndian.AppendUint16(header, uint16(len(body))), body)
	}
	header = binary.BigEndian.AppendUint16(header, uint16(explicit+len(content)+c.out.aead.Overhead()))
	records = append(append(records, header...), number[:explicit]...)
	return c.out.aead.Seal(records, c.out.nonce(number), content, c.additional(header, number, len(content)))
}
