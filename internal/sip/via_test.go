package sip

import (
	"net/netip"
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
)

func requestWith(t *testing.T, headers string) *sipgo.Request {
	t.Helper()
	m, err := Parse([]byte("OPTIONS sip:a@x SIP/2.0\r\n" + headers + "\r\nFrom: <sip:b@x>;tag=1\r\nTo: <sip:a@x>\r\nCall-ID: c\r\nCSeq: 1 OPTIONS\r\n\r\n"))
	if err != nil {
		t.Fatalf("%s: %v", headers, err)
	}
	return m.(*sipgo.Request)
}

func TestQuotedViaParametersAreRepeatedAsTheyCame(t *testing.T) {
	flow := Flow{Remote: netip.MustParseAddrPort("198.51.100.1:5060")}
	for _, param := range []string{`oc;oc-algo="loss,rate"`, `x="a;branch=b"`, `x="a, b"`, `x="a\"b,c"`, `x=""`, `x="a=b";y="<"`} {
		via := "SIP/2.0/UDP 198.51.100.1;" + param + ";branch=z9hG4bK1"
		request := requestWith(t, "Via: "+via+", "+via)
		if got := string(AppendVias(nil, request, flow)); got != "Via: "+via+"\r\nVia: "+via+crlf || request.Via().Params.GetOr("branch", "") != "z9hG4bK1" {
			t.Errorf("%s: %q", param, got)
		}
	}
}

func TestQuotedParametersLeaveTheAddressesWhole(t *testing.T) {
	const params = `;x="a,b;c <d>"`
	request := requestWith(t, "Via: SIP/2.0/UDP h\r\nContact: <sip:a@h:1>"+params+"\r\nRecord-Route: <sip:p;lr>"+params)
	if contact, route := request.Contact().Address.String(), request.RecordRoute().Address.String(); contact != "sip:a@h:1" || route != "sip:p;lr" {
		t.Errorf("%s by %s", contact, route)
	}
}

func TestACarrierIsAnsweredOnThePortInItsVia(t *testing.T) {
	flow := Flow{Remote: netip.MustParseAddrPort("198.51.100.1:40000")}
	for sentBy, port := range map[string]uint16{
		"switch.test:5070": 5070, "switch.test": 5060, "198.51.100.1:5070": 5070, "203.0.113.1:5070": 5070,
		"switch.test:5070;rport": 40000, "10.0.0.1:5070": 40000,
	} {
		if got := ByVia(requestWith(t, "Via: SIP/2.0/UDP "+sentBy), flow).Remote; got != netip.AddrPortFrom(flow.Remote.Addr(), port) {
			t.Errorf("%s: %s", sentBy, got)
		}
	}
}

func TestAnIPv6SentByIsRepeatedAsItCame(t *testing.T) {
	for _, sentBy := range []string{"[fe80::1%4]:5060", "[fe80::1%eth0]", "[2001:db8::1]:5070", "[::ffff:192.0.2.1]:5060"} {
		got := string(AppendVias(nil, requestWith(t, "Via: SIP/2.0/UDP "+sentBy+";branch=z9hG4bK1"), Flow{Remote: netip.MustParseAddrPort("[2001:db8::1]:5060")}))
		if !strings.HasPrefix(got, "Via: SIP/2.0/UDP "+sentBy+";") {
			t.Errorf("%s: %q", sentBy, got)
		}
	}
}
