package sip

import (
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
)

func TestAPacketsLabelIsThatOfItsMessageWhateverItsText(t *testing.T) {
	const body = "CSeq: 9 BYE\r\nTo: <sip:b@c>;tag=x\r\n"
	data := []byte("INVITE sip:b@c SIP/2.0\r\nVia: SIP/2.0/TCP a;branch=z9hG4bK1\r\nFrom: <sip:a@c>;tag=1\r\nTo: \">;tag=\" <sip:b@c>\r\n" +
		"Call-ID: id\r\nCSeq: 7 INVITE\r\nSubject: 1 REGISTER\r\nContent-Type: text/plain\r\nContent-Length: 34\r\n\r\n" + body)
	request, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	want := Label{Transaction: Transaction{"id", 7, sipgo.INVITE}}
	if got := (Packet{Data: data}).Label(); got != want || LabelOf(request) != want {
		t.Errorf("the request is %+v as a packet, and %+v once parsed", got, LabelOf(request))
	}
	want.Status, want.InDialog = 180, true
	if got := Reply(request.(*sipgo.Request), Flow{}, 180, "Ringing").Label(); got != want {
		t.Errorf("the response is %+v", got)
	}
	if got := (Packet{Data: []byte(crlf)}).Label(); got != (Label{}) {
		t.Errorf("a keep-alive is %+v", got)
	}
}
