package sip_test

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

const invite = "INVITE sip:101@acme.test SIP/2.0\r\n" +
	"Via: SIP/2.0/UDP 192.168.1.9:5060;branch=z9hG4bK1;rport\r\n" +
	"From: \"Ann\" <sip:100@acme.test>;tag=a\r\n" +
	"To: <sip:101@acme.test>\r\n" +
	"Call-ID: one\r\n" +
	"CSeq: 7 INVITE\r\n" +
	"Contact: <sip:100@192.168.1.9>\r\n" +
	"Content-Length: 4\r\n\r\nbody"

var flow = sip.Flow{Local: netip.MustParseAddrPort("192.0.2.1:5060"), Remote: netip.MustParseAddrPort("198.51.100.7:41000")}

func edited(old, replacement string) []byte {
	return []byte(strings.Replace(invite, old, replacement, 1))
}

func TestOtherSpellingsReadAlike(t *testing.T) {
	want := siptest.Parse[*sipgo.Request](t, []byte(invite)).String()
	for name, data := range map[string][]byte{
		"leading line ends": []byte("\r\n" + invite),
		"trailing bytes":    []byte(invite + "\r\nmore"),
		"compact name":      edited("Call-ID:", "i :"),
		"spaced Via":        edited("SIP/2.0/UDP 192.168.1.9:5060;branch=", "SIP / 2.0\r\n /UDP \t192.168.1.9 : 5060 ; Branch = "),
		"spaced tag":        edited(">;tag=a", ">\r\n\t;  TAG =  a"),
		"padded CSeq":       edited("7 INVITE", "0007  \tINVITE"),
		"no length":         edited("Content-Length: 4\r\n", ""),
	} {
		if got := siptest.Parse[*sipgo.Request](t, data).String(); got != want {
			t.Errorf("%s:\n%s", name, got)
		}
	}
}

func TestListsAreSplitOutsideQuotes(t *testing.T) {
	request := siptest.Parse[*sipgo.Request](t, edited("<sip:100@192.168.1.9>", `"a, b" <sip:x,y@h>;expires=5 , <sip:z@h>;p="1,2"`))
	contacts := sip.Contacts(&request.MessageData)
	if len(contacts) != 2 || contacts[0].Address.User != "x,y" || sip.Expires(request, contacts[0], 9) != 5 || sip.Expires(request, contacts[1], 9) != 9 {
		t.Fatal(contacts)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		data       []byte
		code       int
		answerable bool
	}{
		"no From":          {edited("From:", "Form:"), 400, true},
		"two Call-IDs":     {edited("CSeq:", "i: two\r\nCSeq:"), 400, true},
		"other method":     {edited("7 INVITE", "7 BYE"), 400, true},
		"huge CSeq":        {edited("7 INVITE", "2147483648 INVITE"), 400, true},
		"short body":       {edited("Length: 4", "Length: 5"), 400, true},
		"negative length":  {edited("Length: 4", "Length: -4"), 400, true},
		"injected line":    {edited("Ann", "Ann\nRoute: <sip:evil>"), 400, true},
		"bad target":       {edited("sip:101@acme.test SIP", "<sip:101@acme.test> SIP"), 400, true},
		"other version":    {edited("SIP/2.0\r\n", "SIP/7.0\r\n"), 505, true},
		"too long":         {edited("CSeq:", "Subject: "+strings.Repeat("x", sip.MaxMessage)+"\r\nCSeq:"), 513, true},
		"too many headers": {edited("Contact:", strings.Repeat("X: y\r\n", sip.MaxHeaders)+"Contact:"), 513, true},
		"no Via":           {edited("Via:", "Vie:"), 400, false},
		"bad ACK":          {edited("INVITE sip", "ACK sip"), 400, false},
		"not SIP":          {[]byte("GET / HTTP/1.1\r\nVia: SIP/2.0/UDP h\r\n\r\n"), 400, false},
		"bad status":       {edited("INVITE sip:101@acme.test SIP/2.0", "SIP/2.0 4294967301 Big"), 400, false},
	} {
		_, err := sip.Parse(c.data)
		if fault, ok := errors.AsType[*sip.Malformed](err); !ok || fault.Code != c.code || (fault.Request != nil) != c.answerable {
			t.Errorf("%s: %v, want %d and answerable %v", name, err, c.code, c.answerable)
		}
	}
}

// tortureFiles are RFC 4475's messages, as sipgo's module carries them.
func tortureFiles(t testing.TB, kind string) map[string][]byte {
	dir, err := exec.Command("go", "list", "-deps", "-f", `{{if eq .ImportPath "github.com/emiago/sipgo/sip"}}{{.Dir}}{{end}}`).Output()
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(strings.TrimSpace(string(dir)), "testdata", "torture", kind, "*.dat"))
	files := map[string][]byte{}
	for _, path := range paths {
		if files[strings.TrimSuffix(filepath.Base(path), ".dat")], err = os.ReadFile(path); err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func TestRFC4475ValidMessages(t *testing.T) {
	files := tortureFiles(t, "valid")
	if len(files) != 13 {
		t.Fatalf("found %d of the 13 messages of §3.1.1", len(files))
	}
	for name, data := range files {
		if _, err := sip.Parse(data); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	odd := siptest.Parse[*sipgo.Request](t, files["wsinv"])
	got := []string{odd.From().Params.GetOr("tag", ""), odd.To().Params.GetOr("tag", ""), odd.Via().Host, odd.Via().Params.GetOr("branch", "")}
	if want := []string{"98asjd8", "1918181833n", "192.0.2.2", "390skdjuw"}; !slices.Equal(got, want) || len(sip.Values(odd, "Via")) != 3 {
		t.Errorf("wsinv: %q, want %q", got, want)
	}
}

func TestReplyIsStatelessAndFollowsTheFlow(t *testing.T) {
	reply := func() sip.Packet {
		return sip.Reply(siptest.Parse[*sipgo.Request](t, []byte(invite)), flow, 486, "Busy Here")
	}
	packet := reply()
	response := siptest.Parse[*sipgo.Response](t, packet.Data)
	via := response.Via().Params
	if packet.Flow != flow || via.GetOr("rport", "") != "41000" || via.GetOr("received", "") != "198.51.100.7" || !response.To().Params.Has("tag") {
		t.Errorf("%s", packet.Data)
	}
	if !slices.Equal(packet.Data, reply().Data) {
		t.Error("a retransmission got another answer")
	}
}

func TestUser(t *testing.T) {
	for text, want := range map[string]string{"sip:%2B1555;npdi@h": "+1555", "tel:+1555;isub=1": "+1555", "sip:h": "", "sip:10%@h": "10%"} {
		var uri sipgo.Uri
		if err := sipgo.ParseUri(text, &uri); err != nil || sip.User(uri) != want {
			t.Errorf("%s: %q, %v", text, sip.User(uri), err)
		}
	}
}

// FuzzParse checks that nothing panics, and that no input gets a line of its own into an answer.
func FuzzParse(f *testing.F) {
	f.Add([]byte(invite))
	for _, data := range tortureFiles(f, "*") {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = sip.BodyLength(data)
		message, err := sip.Parse(data)
		request, _ := message.(*sipgo.Request)
		if err != nil {
			fault, _ := errors.AsType[*sip.Malformed](err)
			if request = fault.Request; fault.Code == sipgo.StatusInternalServerError {
				t.Fatal("the parser panicked")
			}
		} else if message.Via() == nil || message.From() == nil || message.To() == nil || message.CallID() == nil || message.CSeq() == nil {
			t.Fatal("a mandatory header is missing")
		}
		if request == nil {
			return
		}
		head := strings.TrimSuffix(string(sip.Reply(request, flow, 400, "Bad").Data), "\r\n\r\n")
		for _, line := range strings.Split(head, "\r\n")[1:] {
			name, _, _ := strings.Cut(line, ":")
			if strings.ContainsAny(line, "\r\n") || !slices.Contains([]string{"Via", "From", "To", "Call-ID", "CSeq", "Content-Length"}, name) {
				t.Fatalf("the answer has the line %q", line)
			}
		}
	})
}
