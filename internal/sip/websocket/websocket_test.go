package websocket

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"pgregory.net/rapid"

	"stayline/internal/base/codec"
)

func frame(opcode ws.OpCode, last bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(opcode, last, []byte(payload)), [4]byte{1, 2, 3, 4}))
}

// decode gives the state to an heir after each piece.
func decode(pieces ...[]byte) (inputs []Input) {
	var state State
	for _, piece := range pieces {
		state.Partial = append(state.Partial, piece...)
		for in := state.Next(); in.Message != nil || in.Reply != nil; in = state.Next() {
			if inputs = append(inputs, in); in.Last {
				return inputs
			}
		}
		if len(state.Partial)+len(state.Fragments) > maxMessage+ws.MaxHeaderSize+ws.MaxControlFramePayloadSize {
			panic("the state has outgrown its bound")
		}
		state, _ = codec.Decode[State](codec.Encode(state))
	}
	return inputs
}

func TestMessagesComeWholeHoweverTheyAreCutAndMoved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		var want []Input
		for _, message := range rapid.SliceOfN(rapid.StringN(1, 300, -1), 1, 4).Draw(t, "messages") {
			opcode := rapid.SampledFrom([]ws.OpCode{ws.OpText, ws.OpBinary}).Draw(t, "opcode")
			for rest := message; rest != ""; opcode = ws.OpContinuation {
				if rapid.Bool().Draw(t, "ping") {
					stream = slices.Concat(stream, frame(ws.OpPing, true, "p"), frame(ws.OpPong, true, "q"))
					want = append(want, Input{Reply: []byte("\x8a\x01p")})
				}
				left := rapid.IntRange(0, len(rest)).Draw(t, "left")
				stream, rest = append(stream, frame(opcode, left == 0, rest[:len(rest)-left])...), rest[len(rest)-left:]
			}
			want = append(want, Input{Message: []byte(message)})
		}
		if got := decode(slices.Collect(slices.Chunk(stream, rapid.IntRange(1, 200).Draw(t, "piece")))...); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

var endings = map[string]struct {
	stream []byte
	status ws.StatusCode
}{
	"a goodbye":                  {frame(ws.OpClose, true, "\x03\xe9bye"), ws.StatusGoingAway},
	"a goodbye without a status": {frame(ws.OpClose, true, ""), 0},
	"half a status":              {frame(ws.OpClose, true, "\x03"), ws.StatusProtocolError},
	"no mask":                    {Frame([]byte("a")), ws.StatusProtocolError},
	"compression":                {[]byte("\xc1\x81mask"), ws.StatusProtocolError},
	"an unknown opcode":          {frame(3, true, ""), ws.StatusProtocolError},
	"a stray continuation":       {frame(ws.OpContinuation, true, "a"), ws.StatusProtocolError},
	"a message inside another":   {append(frame(ws.OpText, false, ""), frame(ws.OpText, true, "b")...), ws.StatusProtocolError},
	"a long ping":                {frame(ws.OpPing, true, strings.Repeat("a", 126))[:8], ws.StatusProtocolError},
	"a negative length":          {[]byte("\x81\xff\xff\xff\xff\xff\xff\xff\xff\xffmask"), ws.StatusProtocolError},
	"the header of a huge frame": {[]byte("\x81\xff\x7f\xff\xff\xff\xff\xff\xff\xffmask"), ws.StatusMessageTooBig},
	"too many fragments":         {append(frame(ws.OpText, false, strings.Repeat("a", maxMessage)), frame(ws.OpContinuation, false, "a")...), ws.StatusMessageTooBig},
	"Latin-1 as text":            {frame(ws.OpText, true, "\xe9"), ws.StatusInvalidFramePayloadData},
}

func TestEachEndingGetsItsStatus(t *testing.T) {
	for name, c := range endings {
		got := decode(c.stream)
		if len(got) != 1 || !got[0].Last {
			t.Fatalf("%s: %v", name, got)
		}
		if status, _ := ws.ParseCloseFrameData(got[0].Reply[2:]); status != c.status {
			t.Errorf("%s: status %d, want %d", name, status, c.status)
		}
	}
}

func TestOnlyUTF8IsSentAsText(t *testing.T) {
	if got := slices.Concat(Frame([]byte("é")), Frame([]byte("\xe9"))); string(got) != "\x81\x02é\x82\x01\xe9" {
		t.Errorf("%q", got)
	}
}

func FuzzFrames(f *testing.F) {
	for _, c := range endings {
		f.Add(append(frame(ws.OpText, true, "first"), c.stream[:min(len(c.stream), 200)]...), uint16(3))
	}
	f.Fuzz(func(t *testing.T, stream []byte, at uint16) {
		cut := int(at) % (len(stream) + 1)
		if whole, moved := decode(stream), decode(stream[:cut], stream[cut:]); !reflect.DeepEqual(whole, moved) {
			t.Errorf("%v whole, but %v after a move", whole, moved)
		}
	})
}

// opening has the key of RFC 6455 §1.3.
const opening = "GET /any HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\nSec-WebSocket-Version: 13\r\n" +
	"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Extensions: permessage-deflate\r\nSec-WebSocket-Protocol: xmpp, sip\r\n\r\n"

func accept(request string) (*State, string) {
	var response strings.Builder
	state, _ := Accept(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(request), &response})
	return state, response.String()
}

func TestOpeningRequests(t *testing.T) {
	state, response := accept(opening + string(frame(ws.OpText, true, "early")))
	if !strings.Contains(response, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=") || !strings.Contains(response, "Protocol: sip\r\n") || strings.Contains(response, "deflate") ||
		string(state.Next().Message) != "early" {
		t.Error(response)
	}
	for request, want := range map[string]string{
		strings.Replace(opening, ", sip", "", 1):                      "subprotocol sip",
		strings.Replace(opening, "13", "8", 1):                        "Version: 13",
		"GET / HTTP/1.1\r\nHost: a\r\nConnection: keep-alive\r\n\r\n": visitorText,
		"REGISTER sip:a SIP/2.0\r\n":                                  " 400 ",
		"GET / HTTP/1.1\r\n" + strings.Repeat("a: b\r\n", maxRequest): " 431 ",
	} {
		if state, response := accept(request); state != nil || !strings.Contains(response, want) {
			t.Errorf("%.40q got %q, want %q", request, response, want)
		}
	}
}

func FuzzAccept(f *testing.F) {
	f.Add(opening)
	f.Fuzz(func(t *testing.T, request string) {
		if state, response := accept(request); (state != nil) != strings.HasPrefix(response, "HTTP/1.1 101 ") {
			t.Errorf("state %v with %q", state, response)
		}
	})
}
