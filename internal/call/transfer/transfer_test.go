package transfer

import (
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
)

const other = "0123456789abcdef01234567"

func read(t *testing.T, extension, headers string) (*Transfer, int) {
	t.Helper()
	m, err := sip.Parse([]byte("REFER sip:call@192.0.2.1 SIP/2.0\r\nVia: SIP/2.0/UDP 198.51.100.1;branch=z9hG4bK1\r\nFrom: <sip:100@acme.test>;tag=a\r\n" +
		"To: <sip:x@acme.test>;tag=b\r\nCall-ID: c\r\nCSeq: 7 REFER\r\n" + headers + "Content-Length: 0\r\n\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	transfer, reply := Read(m.(*sipgo.Request), &leg.Leg{Party: routing.Party{Tenant: "acme", Extension: extension}})
	return transfer, reply.Status
}

func TestOnlyAPhonesReferForACallOfOursIsAccepted(t *testing.T) {
	for _, c := range []struct {
		extension, headers string
		status             int
	}{
		{"100", "Refer-To: <sip:101@acme.test>\r\n", 202},
		{"", "Refer-To: <sip:101@acme.test>\r\n", 403},
		{"100", "", 400},
		{"100", "Refer-To: <sip:101@acme.test;method=BYE>\r\n", 403},
		{"100", "Refer-To: <sip:101@acme.test?Replaces=c%3Bto-tag%3Dx%3Bfrom-tag%3Dy>\r\n", 403},
	} {
		if transfer, status := read(t, c.extension, c.headers); status != c.status || (transfer != nil) != (status == 202) {
			t.Errorf("%+v gets %d", c, status)
		}
	}
}

func TestAttendedTransferJoinsRingsAndRecallsOnce(t *testing.T) {
	transfer, _ := read(t, "100", "Refer-To: <sip:101@acme.test?Replaces=c%3Bto-tag%3Dx%3Bfrom-tag%3D"+other+"-1>\r\n")
	if transfer.Stage() != Joining || transfer.Other != other || transfer.Replaces.Theirs != "x" {
		t.Fatalf("%+v", transfer)
	}
	if transfer.Joined(other, "101"); transfer.Stage() != Ringing {
		t.Fatalf("%+v", transfer)
	}
	if !transfer.Abandon() || transfer.Stage() != Recalling || transfer.Abandon() {
		t.Errorf("%+v", transfer)
	}
}

func TestFinalStatusEndsTheSubscriptionIfThereIsOne(t *testing.T) {
	transfer, _ := read(t, "100", "Refer-To: <sip:101@acme.test>\r\n")
	if content, wanted := transfer.Notification(486); !wanted || !strings.Contains(string(content.Fields), "terminated") || !strings.HasPrefix(string(content.Body), "SIP/2.0 486") {
		t.Errorf("%+v", content)
	}
	transfer, _ = read(t, "100", "Refer-To: <sip:101@acme.test>\r\nRefer-Sub: false\r\n")
	if _, wanted := transfer.Notification(200); wanted {
		t.Error("a transferor that wants no NOTIFY gets one")
	}
}
