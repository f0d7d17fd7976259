package dialog

import (
	"net/netip"
	"slices"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

func TestRouting(t *testing.T) {
	const target = "sip:bob@198.51.100.9:5070"
	for name, c := range map[string]struct {
		routes, sent []string
		uri, hop     string
	}{
		"direct":   {uri: target, hop: "198.51.100.9:5070"},
		"loose":    {[]string{"sip:198.51.100.1;lr", "sip:far.test;lr"}, []string{"<sip:198.51.100.1;lr>", "<sip:far.test;lr>"}, target, "198.51.100.1:5060"},
		"capitals": {[]string{"sip:p.test;LR;MADDR=198.51.100.1"}, []string{"<sip:p.test;LR;MADDR=198.51.100.1>"}, target, "198.51.100.1:5060"},
		"strict":   {[]string{"sip:198.51.100.1", "sip:far.test"}, []string{"<sip:far.test>", "<" + target + ">"}, "sip:198.51.100.1", "198.51.100.1:5060"},
	} {
		d := Dialog{CallID: "c", LocalTag: "l", RemoteTag: "r", Local: "<sip:a@x>", Remote: "<sip:b@x>", Target: target, Routes: c.routes}
		m, err := sip.Parse(d.Write(Origin{Address: netip.MustParseAddrPort("192.0.2.1:5060")}, Request{Method: sipgo.BYE, Seq: d.Next()}))
		if err != nil {
			t.Fatal(err)
		}
		hop, _ := sip.UDP.Literal(d.NextHop().Address(sip.UDP).Name)
		if m.(*sipgo.Request).Recipient.String() != c.uri || !slices.Equal(sip.Values(m, "Route"), c.sent) || hop.String() != c.hop {
			t.Errorf("%s: to %s:\n%s", name, hop, m)
		}
	}
}

func TestContactFollowsTheEndsScheme(t *testing.T) {
	origin := Origin{Transport: sip.TLS, Address: netip.MustParseAddrPort("192.0.2.1:5061")}
	for want, dialogs := range map[string][]Dialog{
		"<sip:call@192.0.2.1:5061;transport=tls>": {{Target: "sip:a@x"}},
		"<sips:call@192.0.2.1:5061>":              {{Target: "sips:a@x"}, {Target: "sip:a@x", Secure: true}, {Routes: []string{"sips:p;lr"}}},
	} {
		for _, d := range dialogs {
			if got := d.Contact(origin); got != want {
				t.Errorf("%+v: %s", d, got)
			}
		}
	}
}
