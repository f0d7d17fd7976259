package dialog

import (
	"slices"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

func TestAResponseRepeatsEachRecordRouteWithItsParameters(t *testing.T) {
	const routes = "Record-Route: <sip:a.test;lr>\r\nRecord-Route: <sip:b.test;lr>;Did=\"1,>\";x\r\nRecord-Route: <sip:c.test;lr>\r\n"
	m, err := sip.Parse([]byte("INVITE sip:1@x SIP/2.0\r\nVia: SIP/2.0/UDP h;branch=z9hG4bK1\r\nFrom: <sip:a@x>;tag=a\r\nTo: <sip:1@x>\r\nCall-ID: c\r\nCSeq: 1 INVITE\r\n" + routes + "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	if d := Accept(m.(*sipgo.Request), "tag"); d.RecordRoute() != routes || !slices.Equal(d.Routes, []string{"sip:a.test;lr", "sip:b.test;lr", "sip:c.test;lr"}) {
		t.Errorf("the routes are %q, and a response has\n%s", d.Routes, d.RecordRoute())
	}
}
