package sdp

import "testing"

func TestRTCPGoesToItsOwnAddressUnlessANATHasMissedThat(t *testing.T) {
	for attribute, want := range map[string]string{
		"4001 IN IP4 198.51.100.2": "198.51.100.2:4001", "5000 IN IP4 198.51.100.2": "198.51.100.2:5000", "5000": "198.51.100.1:5000",
		"5000 IN IP4 10.0.0.2": "198.51.100.1:5000", "5000 IN IP4 127.0.0.1": "198.51.100.1:5000", "5000 IN IP6 2001:db8::1": "198.51.100.1:5000",
		"4000 IN IP4 198.51.100.2": "198.51.100.1:4000",
	} {
		d, err := Parse([]byte(head + "m=audio 4000 RTP/AVP 0\r\nc=IN IP4 198.51.100.1\r\na=rtcp:" + attribute + "\r\n"))
		if err != nil || d.RTCP().String() != want {
			t.Errorf("a=rtcp:%s gives %v, %v", attribute, d.RTCP(), err)
		}
	}
}
