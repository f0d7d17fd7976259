package sip

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/panics"
)

// The limits on one message. Past them a request gets 513.
const (
	MaxMessage = 32 << 10
	MaxHeaders = 256 // Each value of a Via, Contact or route list counts.
)

// Malformed says why a message was refused.
type Malformed struct {
	Code   int
	Reason string // Our own words, fit for a status line.
	// Request is set if enough of a request was read to answer it with Reply.
	Request *sipgo.Request
}

func (m *Malformed) Error() string { return fmt.Sprintf("%d %s", m.Code, m.Reason) }

func badRequest(reason string) *Malformed {
	return &Malformed{Code: sipgo.StatusBadRequest, Reason: reason}
}

func tooLarge() *Malformed {
	return &Malformed{Code: sipgo.StatusMessageTooLarge, Reason: "Message Too Large"}
}

const (
	crlf      = "\r\n"
	blankLine = "\r\n\r\n"
)

// headerParser leaves Referred-By as text, since nothing reads it.
var headerParser = func() sipgo.HeadersParser {
	parsers := maps.Clone(sipgo.DefaultHeadersParser())
	delete(parsers, "referred-by")
	return parsers
}()

// Parse reads one message, and keeps no reference to data. The message has a Via and exactly one From, To,
// Call-ID and CSeq. Compact header names are spelt out, and the names of those headers' and Contact's
// parameters are in lower case. The error is a *Malformed.
func Parse(data []byte) (message sipgo.Message, err error) {
	if panics.Contain(panics.Message, slog.Default(), func() { message, err = parse(data) }) {
		return nil, &Malformed{Code: sipgo.StatusInternalServerError, Reason: "Server Internal Error"}
	}
	return message, err
}

// Text returns a message in the bytes that Parse read, so that whoever parses them reads the same. Parse keeps the head in
// sipgo's field for the source, of which nothing else makes use. Only a message that was put together is printed.
func Text(message sipgo.Message) []byte { return AppendText(nil, message) }

// AppendText is Text into the caller's buffer.
func AppendText(out []byte, message sipgo.Message) []byte {
	head := dataOf(message).Source()
	if head == "" {
		return append(out, message.String()...)
	}
	return append(Append(slices.Grow(out, len(head)+len(blankLine)+len(message.Body())), head, blankLine), message.Body()...)
}

func dataOf(message sipgo.Message) *sipgo.MessageData {
	if request, is := message.(*sipgo.Request); is {
		return &request.MessageData
	}
	return &message.(*sipgo.Response).MessageData
}

// parser reads one message's head.
type parser struct {
	*usual
	// apart gives each line memory of its own. Otherwise whoever keeps one value keeps the whole head.
	apart bool
}

// maxShared is the longest head whose values share its memory.
const maxShared = 2048

func (p parser) own(line string) string {
	if p.apart {
		return strings.Clone(line)
	}
	return line
}

func parse(data []byte) (sipgo.Message, error) {
	head, body, complete := bytes.Cut(bytes.TrimLeft(data, crlf), []byte(blankLine))
	text := string(head)
	startLine, fields, _ := strings.Cut(text, crlf)
	// A server keeps far more registrations and subscriptions than calls.
	p := parser{new(usual), len(head) > maxShared || strings.HasPrefix(startLine, "REGISTER") || strings.HasPrefix(startLine, "SUBSCRIBE")}
	message, fault := p.startLine(p.own(startLine))
	if message == nil {
		return nil, fault
	}
	// The headers are read even after a fault, because a refusal has to repeat them.
	headerFault := p.headers(message, fields)
	switch {
	case len(data) > MaxMessage:
		fault = tooLarge()
	case fault != nil:
	case headerFault != nil:
		fault = headerFault
	case !complete:
		fault = badRequest("Missing Empty Line")
	default:
		fault = finish(message, body)
	}
	if fault == nil {
		dataOf(message).SetSource(text)
		return message, nil
	}
	if request, ok := message.(*sipgo.Request); ok && !request.IsAck() && request.Via() != nil {
		fault.Request = request
	}
	return nil, fault
}

// startLine returns no message if the line is not SIP at all.
func (p parser) startLine(line string) (sipgo.Message, *Malformed) {
	first, rest, _ := strings.Cut(line, " ")
	if hasLineEnd(line) {
		return nil, badRequest("Bad Line Ending")
	}
	if strings.EqualFold(first, "SIP/2.0") {
		digits, reason, _ := strings.Cut(rest, " ")
		code, err := strconv.Atoi(digits)
		if err != nil || code < 100 || code > 699 {
			return nil, badRequest("Bad Status Code")
		}
		return sipgo.NewResponse(code, reason), nil
	}
	target, version, _ := strings.Cut(rest, " ")
	if !isToken(first) || !strings.Contains(strings.ToUpper(version), "SIP/") {
		return nil, badRequest("Not SIP")
	}
	request := sipgo.NewRequest(sipgo.RequestMethod(first), sipgo.Uri{})
	switch {
	case !p.target(target, &request.Recipient) || strings.Contains(version, " "):
		return request, badRequest("Bad Request Line")
	case !strings.EqualFold(version, "SIP/2.0"):
		return request, &Malformed{Code: sipgo.StatusVersionNotSupported, Reason: "Version Not Supported"}
	}
	return request, nil
}

func (p parser) target(text string, uri *sipgo.Uri) bool {
	c := cursor{rest: text}
	if read := p.readURI(&c); c.done() {
		*uri = read
		return true
	}
	return ParseURI(text, uri) == nil && validURI(uri)
}

// headers adds every header that it can read, and returns the first fault.
func (p parser) headers(message sipgo.Message, fields string) (fault *Malformed) {
	var count, seen int // The second has a bit for each syntax.
	for field := range unfold(fields) {
		name, value, found := strings.Cut(p.own(field), ":")
		kind := kindOf(name)
		if !found || kind.syntax == anyText && !isToken(kind.name) || hasLineEnd(value) {
			fault = firstOf(fault, badRequest("Bad Header Line"))
			continue
		}
		if kind.single && seen&(1<<kind.syntax) != 0 {
			fault = firstOf(fault, badRequest("Repeated "+kind.name))
			continue
		}
		seen |= 1 << kind.syntax
		for item := range kind.items(value) {
			if count++; count > MaxHeaders {
				return tooLarge()
			}
			header := p.read(kind.name, kind.syntax, item)
			if header == nil {
				header = kind.parse(item)
			}
			if header == nil {
				fault = firstOf(fault, badRequest("Bad "+kind.name))
				continue
			}
			message.AppendHeader(withRouteParams(header, item))
		}
	}
	return fault
}

// withRouteParams keeps a Record-Route as text if it has parameters after its URI, for which sipgo's type has no room.
func withRouteParams(header sipgo.Header, item string) sipgo.Header {
	route, is := header.(*sipgo.RecordRouteHeader)
	for i := 0; is && i < len(item); i = skipEnclosed(item, i) {
		if item[i] == ';' && strings.HasSuffix(strings.TrimSpace(item[:i]), ">") {
			return sipgo.NewHeader(route.Name(), string(Append(AppendURI([]byte("<"), &route.Address), ">", item[i:])))
		}
	}
	return header
}

// parse reads one value in any spelling. It returns nil for a bad one.
func (k headerKind) parse(item string) sipgo.Header {
	value, params := string(k.appendTidy(make([]byte, 0, len(item)), item)), ""
	if k.addresses {
		address, ok := parseAddress(value)
		if header := addressHeader(k.syntax, address); ok && valid(header) {
			return header
		}
		return nil
	}
	if k.syntax == viaSyntax {
		value, params, _ = strings.Cut(value, ";")
	}
	parsed, err := headerParser.ParseHeader(make([]sipgo.Header, 0, 1), Append(nil, k.name, ":", value))
	if err != nil || len(parsed) != 1 || !valid(parsed[0]) {
		return nil
	}
	if via, ok := parsed[0].(*sipgo.ViaHeader); ok {
		if via.Params, ok = parseParams(params); !ok {
			return nil
		}
	}
	return parsed[0]
}

func hasLineEnd(text string) bool {
	return strings.IndexByte(text, '\r') >= 0 || strings.IndexByte(text, '\n') >= 0
}

func firstOf(earlier, later *Malformed) *Malformed {
	if earlier != nil {
		return earlier
	}
	return later
}

// valid catches what sipgo's parser lets through.
func valid(header sipgo.Header) bool {
	switch h := header.(type) {
	case *sipgo.ViaHeader:
		return h.Host != "" && h.Transport != "" && validPort(h.Port)
	case *sipgo.FromHeader:
		return validURI(&h.Address)
	case *sipgo.ToHeader:
		return validURI(&h.Address)
	case *sipgo.ContactHeader:
		return h.Address.Wildcard || validURI(&h.Address)
	case *sipgo.RecordRouteHeader:
		return validURI(&h.Address)
	}
	return true
}

func validURI(uri *sipgo.Uri) bool {
	const delimiters = " \t<>\""
	return uri.Scheme != "" && (uri.Host != "" || uri.Raw() != "") && !uri.Wildcard && validPort(uri.Port) &&
		!strings.ContainsAny(uri.User, delimiters) && !strings.ContainsAny(uri.Host, delimiters) &&
		!strings.ContainsAny(uri.Raw(), delimiters)
}

func validPort(port int) bool { return 0 <= port && port <= 65535 }

// finish checks the mandatory headers (RFC 3261 §8.1.1) and attaches the body (§18.3).
func finish(message sipgo.Message, body []byte) *Malformed {
	if message.Via() == nil || message.From() == nil || message.To() == nil || message.CallID() == nil || message.CSeq() == nil {
		return badRequest("Missing Via, From, To, Call-ID or CSeq")
	}
	if request, ok := message.(*sipgo.Request); ok && request.CSeq().MethodName != request.Method {
		return badRequest("CSeq Names Another Method")
	}
	if length := message.ContentLength(); length != nil {
		if int(*length) > len(body) {
			return badRequest("Body Shorter Than Content-Length")
		}
		body = body[:*length]
	}
	if len(body) > 0 {
		message.SetBody(bytes.Clone(body))
	}
	return nil
}

// BodyLength returns the Content-Length of a message's head, which frames it on a stream. Without that
// header there is no body. The error is a *Malformed.
func BodyLength(head []byte) (int, error) {
	for field := range unfold(string(head)) {
		name, value, _ := strings.Cut(field, ":")
		if kindOf(name).name != "Content-Length" {
			continue
		}
		length, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32)
		if err == nil && len(head)+int(length) <= MaxMessage {
			return int(length), nil
		}
		fault := tooLarge()
		if err != nil {
			fault = badRequest("Bad Content-Length")
		}
		_, err = Parse(head)
		if parsed, bad := errors.AsType[*Malformed](err); bad {
			fault.Request = parsed.Request
		}
		return 0, fault
	}
	return 0, nil
}
