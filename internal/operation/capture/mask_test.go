package capture

import (
	"strings"
	"testing"
)

func TestDigitsAreHiddenInEveryBody(t *testing.T) {
	const sdp = "v=0\r\nm=audio 4000 RTP/AVP 0\r\n"
	for _, rest := range []string{
		"Content-Type: application/dtmf\r\n\r\n7",
		"c: Application/DTMF-Relay\r\n\r\n Signal = 7\r\nDuration=160\r\n",
		"Content-Type: audio/telephone-event\r\n\r\n\x07\x8a\x00\xa0",
		"Content-Type: application/kpml-response+xml\r\n\r\n<kpml-response digits=\"7\"/>",
		"Content-Type: application/vnd.nortelnetworks.digits\r\n\r\nd=7",
		"Content-Type: ;;\r\n\r\n7",
		"Subject: no type\r\n\r\n7",
		"Refer-To: <tel:+1202;postd=pp77>\r\n\r\n",
		"Content-Type: multipart/mixed;\r\n boundary=b\r\n\r\n--b\r\nContent-Type: application/sdp\r\n\r\n" + sdp +
			"\r\n--b\r\nContent-Type: application/isup\r\n\r\n\x07\r\n--b\r\n\r\n7\r\n--b--\r\n",
	} {
		text := "INFO sip:a SIP/2.0\r\nCall-ID: kept\r\n" + rest
		data := []byte(text)
		mask(data)
		masked := string(data)
		if strings.ContainsAny(masked, "7\x07") || !strings.Contains(masked, "kept") || strings.Contains(text, sdp) != strings.Contains(masked, sdp) {
			t.Errorf("%q", masked)
		}
	}
}

func TestKeysAreHiddenInADescription(t *testing.T) {
	data := []byte("INVITE sip:a SIP/2.0\r\nContent-Type: application/sdp\r\n\r\nv=0\r\na=crypto:1 SUITE inline:HUSH|2^20\r\nk=clear:HUSH\r\n")
	if mask(data); strings.Contains(string(data), "HUSH") || !strings.Contains(string(data), "a=crypto:1 SUITE inline:xxxx|2^20") {
		t.Errorf("%q", data)
	}
}

func TestALocationInAHeaderIsHidden(t *testing.T) {
	for _, header := range []string{"Geolocation: <geo:77.7,-7.7>", "geolocation :<https://lis.test/7>,\r\n <geo:7,7>", "P-Access-Network-Info: IEEE-802.11;i-wlan-node-id=77"} {
		data := []byte("INVITE sip:a SIP/2.0\r\n" + header + "\r\nGeolocation-Routing: yes\r\n\r\n")
		if mask(data); strings.Contains(string(data), "7") || !strings.Contains(string(data), "Routing: yes") {
			t.Errorf("%q", data)
		}
	}
}

func TestACarriersProofOfThePasswordIsHidden(t *testing.T) {
	for _, name := range []string{"Authentication-Info", "proxy-authentication-info"} {
		data := []byte("SIP/2.0 200 OK\r\n" + name + ": qop=auth,\r\n rspauth=\"HUSH\"\r\nServer: kept\r\n\r\n")
		if mask(data); strings.Contains(string(data), "HUSH") || !strings.Contains(string(data), "kept") {
			t.Errorf("%q", data)
		}
	}
}

func TestAMobilesPushTokenIsHidden(t *testing.T) {
	data := []byte("REGISTER sip:a SIP/2.0\r\nContact: <sip:1@b;pn-param=HUSH;pn-provider=kept;PN-PRID=HUSH:HUSH>\r\n\r\n")
	if mask(data); strings.Contains(string(data), "HUSH") || !strings.Contains(string(data), "kept") {
		t.Errorf("%q", data)
	}
}
