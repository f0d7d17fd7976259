package sip

import (
	"math"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// usual reads headers as nearly every end spells them, in one pass and into one block of memory for the whole message.
// It declines any other spelling, right or wrong, which is then tidied and left to headerKind.parse.
type usual struct {
	via         sipgo.ViaHeader
	from        sipgo.FromHeader
	to          sipgo.ToHeader
	callID      sipgo.CallIDHeader
	cseq        sipgo.CSeqHeader
	contentType sipgo.ContentTypeHeader
	length      sipgo.ContentLengthHeader
	hops        sipgo.MaxForwardsHeader
	params      [5]sipgo.HeaderKV
	paramCount  uint8
	// taken has a bit for each syntax whose place above is in use.
	taken uint16
}

// syntax is the grammar of a header's value.
type syntax uint8

const (
	anyText syntax = iota
	viaSyntax
	fromSyntax
	toSyntax
	contactSyntax
	routeSyntax
	recordRouteSyntax
	referToSyntax
	callIDSyntax
	cseqSyntax
	typeSyntax
	lengthSyntax
	hopsSyntax
)

// place puts the first header of a syntax in the block, and any further one on the heap.
func place[H any](u *usual, s syntax, first *H, header H) *H {
	if u.taken&(1<<s) != 0 {
		first = new(H)
	}
	u.taken |= 1 << s
	*first = header
	return first
}

// read returns nil if it declines the value, which has no space at either end.
func (u *usual) read(name string, s syntax, value string) (header sipgo.Header) {
	c := cursor{rest: value}
	switch s {
	case anyText:
		return sipgo.NewHeader(name, value)
	case viaSyntax:
		header = place(u, s, &u.via, u.readVia(&c))
	case fromSyntax:
		header = place(u, s, &u.from, sipgo.FromHeader(u.readAddress(&c)))
	case toSyntax:
		header = place(u, s, &u.to, sipgo.ToHeader(u.readAddress(&c)))
	case contactSyntax, routeSyntax, recordRouteSyntax, referToSyntax:
		header = addressHeader(s, u.readAddress(&c))
	case callIDSyntax:
		header = place(u, s, &u.callID, sipgo.CallIDHeader(c.take(len(value))))
	case typeSyntax:
		header = place(u, s, &u.contentType, sipgo.ContentTypeHeader(c.take(len(value))))
	case cseqSyntax:
		seq := c.number(math.MaxInt32)
		c.expect(" ")
		header = place(u, s, &u.cseq, sipgo.CSeqHeader{SeqNo: uint32(seq), MethodName: sipgo.RequestMethod(c.word(anyCase))})
	case lengthSyntax:
		header = place(u, s, &u.length, sipgo.ContentLengthHeader(c.number(math.MaxInt32)))
	case hopsSyntax:
		header = place(u, s, &u.hops, sipgo.MaxForwardsHeader(c.number(math.MaxInt32)))
	}
	if !c.done() {
		return nil
	}
	return header
}

// readVia takes SIP/2.0/transport host[:port][;params].
func (u *usual) readVia(c *cursor) sipgo.ViaHeader {
	c.expect("SIP/2.0/")
	via := sipgo.ViaHeader{ProtocolName: "SIP", ProtocolVersion: "2.0", Transport: c.word(anyCase)}
	c.expect(" ")
	via.Host, via.Port, via.Params = c.word(anyCase), c.port(), u.readParams(c, lowerCase)
	return via
}

// readAddress takes ["name" ]<URI>[;params].
func (u *usual) readAddress(c *cursor) (address sipgo.ContactHeader) {
	if c.accept(`"`) {
		address.DisplayName = c.take(strings.IndexAny(c.rest, `"\`))
		c.expect(`" `)
	}
	c.expect("<")
	address.Address = u.readURI(c)
	c.expect(">")
	address.Params = u.readParams(c, lowerCase)
	return address
}

// readURI takes sip[s]:[user@]host[:port][;params].
func (u *usual) readURI(c *cursor) sipgo.Uri {
	uri := sipgo.Uri{Scheme: "sip"}
	if !c.accept("sip:") {
		c.expect("sips:")
		uri.Scheme = "sips"
	}
	if uri.Host = c.word(anyCase); c.accept("@") {
		uri.User = uri.Host
		uri.Host = c.word(anyCase)
	}
	uri.Port, uri.UriParams = c.port(), u.readParams(c, anyCase)
	return uri
}

func (u *usual) readParams(c *cursor, names letters) sipgo.HeaderParams {
	const most = 16
	params := sipgo.HeaderParams(u.params[u.paramCount:u.paramCount])
	for count := 0; count < most && c.accept(";"); count++ {
		name, value := c.word(names), ""
		if c.accept("=") {
			value = c.word(anyCase)
		}
		params = append(params, sipgo.HeaderKV{K: name, V: value})
	}
	if len(params) == 0 {
		return nil
	}
	u.paramCount = uint8(min(int(u.paramCount)+len(params), len(u.params)))
	return params[:len(params):len(params)]
}

// letters is a set of the bytes that have no meaning of their own anywhere in a header.
type letters uint8

const (
	anyCase letters = 1 << iota
	lowerCase
)

var lettersOf = func() (sets [256]letters) {
	for _, c := range "abcdefghijklmnopqrstuvwxyz0123456789-.!%_+'~" {
		sets[c] = anyCase | lowerCase
	}
	for c := 'A'; c <= 'Z'; c++ {
		sets[c] = anyCase
	}
	return sets
}()

// cursor moves through a value, and remembers if anything that was asked for was not there.
type cursor struct {
	rest   string
	missed bool
}

func (c *cursor) done() bool { return !c.missed && c.rest == "" }

func (c *cursor) accept(prefix string) (found bool) {
	c.rest, found = strings.CutPrefix(c.rest, prefix)
	return found
}

func (c *cursor) expect(prefix string) {
	if !c.accept(prefix) {
		c.missed = true
	}
}

// take expects at least one byte.
func (c *cursor) take(n int) (taken string) {
	if n <= 0 {
		c.missed = true
		return ""
	}
	taken, c.rest = c.rest[:n], c.rest[n:]
	return taken
}

func (c *cursor) word(of letters) string {
	rest, n := c.rest, 0
	for n < len(rest) && lettersOf[rest[n]]&of != 0 {
		n++
	}
	return c.take(n)
}

func (c *cursor) number(limit int64) int {
	var value int64
	for _, digit := range []byte(c.word(anyCase)) {
		if value = 10*value + int64(digit-'0'); digit-'0' > 9 || value > limit {
			c.missed = true
			return 0
		}
	}
	return int(value)
}

func (c *cursor) port() int {
	if !c.accept(":") {
		return 0
	}
	return c.number(math.MaxUint16)
}
