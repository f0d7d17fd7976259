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

func TestAURIIsWrittenAsItCame(t *testing.T) {
	for _, text := range []string{
		"sip:gw@192.0.2.1;alias=10.0.0.1~5070~1;alias=10.0.0.2~5060~1", "sip:gw@[2001:db8::1]:5070;a=1;lr;a=2;lr", "sip:gw;a?b@h;x=;y=a=b;",
		"sip:gw@h;lr?a=1&b=&a=2", "sip:gw:secret@h;;X=%41", "tel:+15550100;a=1;a=2",
	} {
		request := requestWith(t, "Via: SIP/2.0/UDP a\r\nRecord-Route: <"+text+">\r\nContact: <"+text+">")
		for _, uri := range []*sipgo.Uri{&request.RecordRoute().Address, &request.Contact().Address} {
			if got := string(AppendURI(nil, uri)); got != text {
				t.Errorf("%s became %s", text, got)
			}
		}
	}
}

func TestQuotedParametersOfAnAddressAreRepeatedAsTheyCame(t *testing.T) {
	for _, params := range []string{`;methods="INVITE, ACK"`, `;x="a;expires=0"`, `;x="a=b c"`, `;x="a\", <b>"`, `;x=1;x=2`} {
		contact := `"A \"b, c" <sip:a@h>` + params + ";expires=60"
		request := requestWith(t, "Via: SIP/2.0/UDP a\r\nContact: "+contact)
		if got := string(AppendValue(nil, request.Contact())); got != contact || Expires(request, request.Contact(), 0) != 60 {
			t.Errorf("%s became %s", contact, got)
		}
	}
}

func TestAMessageTravelsInTheBytesThatCame(t *testing.T) {
	const text = "SIP/2.0 200 OK\r\nv: SIP/2.0/UDP a ;branch=1\r\nf: Ann <sip:a@x>\r\n ;TAG=1\r\nt: sip:b@x;tag=2\r\ni: c\r\nCSeq: 01 INVITE\r\n" +
		"m: <sip:b@h>;methods=\"INVITE, ACK\"\r\nRoute: <sip:p>;x=1\r\n\r\nbody"
	message, err := Parse([]byte(text))
	if err != nil || string(Text(message)) != text {
		t.Fatalf("%v: %q", err, Text(message))
	}
}

func TestWhichURIsAreTheSame(t *testing.T) {
	const uri = "sip:ann@host.test:5070;transport=tcp;line=1"
	for other, same := range map[string]bool{
		"SIP:%61nn@HOST.test:5070;Line=1;Transport=TCP": true, "sip:ann@host.test:5070;transport=tcp;ob": true,
		"sip:Ann@host.test:5070;transport=tcp": false, "sip:ann@host.test;transport=tcp": false, "sip:ann@host.test:5070": false,
		"sip:ann@host.test:5070;transport=tcp;line=2": false, "sips:ann@host.test:5070;transport=tcp": false, "tel:ann": false,
	} {
		if SameURI(uri, other) != same || SameURI(other, uri) != same {
			t.Errorf("%s: want %v", other, same)
		}
	}
}
