package sip

import (
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestBracketsAfterTheHostStayWhereTheyAre(t *testing.T) {
	for _, text := range []string{
		"sip:198.51.100.1:5060;lr;peer=[2001:db8::1]", "sips:proxy.test;peer=[::1]:5060;lr", "sip:user@proxy.test;peer=[::1]",
		"sip:[2001:db8::2]:5060;peer=[::1]", "sip:proxy.test?x=[1]", "sip:+1;x=y@[::1]",
	} {
		request := requestWith(t, "Via: SIP/2.0/UDP a\r\nRecord-Route: <"+text+">\r\nContact: \"[a]\" <"+text+">;+sip.instance=\"[b]\"")
		var alone sipgo.Uri
		if err := ParseURI(text, &alone); err != nil {
			t.Error(err)
		}
		for _, uri := range []sipgo.Uri{request.RecordRoute().Address, request.Contact().Address, alone} {
			if uri.String() != text {
				t.Errorf("%s became %s", text, uri.String())
			}
		}
	}
}
