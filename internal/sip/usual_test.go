package sip

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
)

var usualFields = []string{
	"Via: SIP/2.0/UDP 192.0.2.9:5060;branch=z9hG4bK1;rport",
	"Via: SIP/2.0/TLS proxy.test;received=192.0.2.1;rport=1;a;b=c;d;a=2",
	`From: "Ann, <é>" <sip:+1312@acme.test;user=phone>;tag=A-1`,
	"To: <sips:acme.test:5061>",
	"Contact: <sip:100@192.0.2.9:5060;Transport=tcp;ob>;expires=60",
	"Route: <sip:192.0.2.1;lr>",
	"Record-Route: <sip:p@proxy.test;lr>",
	"Refer-To: <sip:101@acme.test>",
	"Call-ID: one@host", "CSeq: 2147483647 INVITE", "Max-Forwards: 70", "Content-Type: application/sdp", "User-Agent: a phone", "Content-Length: 0",
}

const usualStart = "INVITE sip:101@acme.test SIP/2.0\r\n"

// agrees compares a field's reading and writing with sipgo's, and reports whether it was spelt as usual.
func agrees(t *testing.T, field string) bool {
	name, value, _ := strings.Cut(field, ":")
	kind, value := kindOf(name), strings.TrimSpace(value)
	if !isToken(name) || hasLineEnd(value) {
		return false
	}
	var want []sipgo.Header
	for item := range kind.items(value) {
		header := kind.parse(item)
		if want = append(want, header); header != nil {
			writesAlike(t, header)
		}
	}
	got := new(usual).read(kind.name, kind.syntax, value)
	if got != nil && !reflect.DeepEqual([]sipgo.Header{got}, want) {
		t.Fatalf("%q is read as %#v, but by sipgo as %v", field, got, want)
	}
	return got != nil
}

func writesAlike(t *testing.T, header sipgo.Header) {
	if got := string(AppendHeader(nil, header)); got != header.String()+crlf {
		t.Fatalf("%q is written as %q", header, got)
	}
	via, is := header.(*sipgo.ViaHeader)
	if !is {
		return
	}
	want := *via
	if want.Params = via.Params.Clone(); via.Params.Has("rport") {
		want.Params.Add("rport", "7")
	}
	if via.Params.Has("rport") || via.Host != "192.0.2.9" {
		want.Params.Add("received", "192.0.2.9")
	}
	if got := string(appendStamped(nil, via, netip.MustParseAddrPort("192.0.2.9:7"))); got != want.Value() {
		t.Fatalf("%q is stamped as %q, not %q", header, got, want.Value())
	}
}

func TestUsualHeadersAreReadAndWrittenAsBySipgo(t *testing.T) {
	const alphabet = " \t\"\\<>[],;=:@/?&*%+-0129aZ\xa0\x00"
	random := rand.New(rand.NewPCG(1, 2))
	for _, field := range usualFields {
		if !agrees(t, field) {
			t.Errorf("%q is not taken as usual", field)
		}
		for range 10000 {
			changed := field
			for range 1 + random.IntN(3) {
				at := random.IntN(len(changed) + 1)
				changed = changed[:at] + alphabet[random.IntN(len(alphabet)):][:random.IntN(2)] + changed[min(at+random.IntN(3), len(changed)):]
			}
			agrees(t, changed)
		}
	}
}

func TestHeadersOfOneMessageShareNoParameters(t *testing.T) {
	for _, start := range []string{usualStart, "SIP/2.0 200 OK\r\n"} {
		text := strings.Replace(start+strings.Join(usualFields, crlf)+blankLine, ";a;b=c;d;a=2", "", 1)
		message, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		message.Via().Params.Add("x", "")
		if got := message.String(); got != strings.Replace(text, ";rport", ";rport;x", 1) {
			t.Error(got)
		}
	}
}

func FuzzUsualHeaders(f *testing.F) {
	for _, field := range usualFields {
		f.Add(field)
	}
	f.Fuzz(func(t *testing.T, field string) { agrees(t, field) })
}

func BenchmarkParse(b *testing.B) {
	data := []byte(usualStart + strings.Join(usualFields, crlf) + blankLine)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Parse(data); err != nil {
			b.Fatal(err)
		}
	}
}
