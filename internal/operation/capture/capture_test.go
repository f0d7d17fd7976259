package capture

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"stayline/internal/sip"
)

const invite = "INVITE sip:100@a SIP/2.0\r\nProxy-Authorization: Digest username=\"u\",\r\n response=\"HUSH\"\r\nAUTHORIZATION : Digest response=HUSH\r\n" +
	"Call-ID: kept\r\n\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:HUSH+/=|2^20;inline:HUSH\r\nk=clear:HUSH\r\nSignal=HUSH\r\n"

func checkMasked(t *testing.T, data []byte) {
	t.Helper()
	if text := string(data); strings.Contains(text, "HUSH") || !strings.Contains(text, "Call-ID: kept") || len(text) != len(invite) {
		t.Errorf("badly masked:\n%s", text)
	}
}

func TestRecorderMasksAndForgets(t *testing.T) {
	var r Recorder
	r.Record(Message{Call: "first", Data: []byte(invite)})
	r.Record(Message{Call: "other", Data: []byte("mentions first")})
	messages := r.Messages("first")
	if len(messages) != 1 {
		t.Fatalf("%d messages", len(messages))
	}
	checkMasked(t, messages[0].Data)
	for range 2 * maxSegments * segmentSize / 60000 {
		r.Record(Message{Call: "flood", Data: make([]byte, 60000)})
	}
	r.Record(Message{Call: "last"})
	if len(r.segments) != maxSegments || r.Messages("first") != nil || len(r.Messages("last")) != 1 {
		t.Errorf("%d segments", len(r.segments))
	}
}

func TestHEP(t *testing.T) {
	collector, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer collector.Close()
	var r Recorder
	go func() { _ = r.ExportHEP(t.Context(), collector.LocalAddr().(*net.UDPAddr).AddrPort(), "s1") }()
	flow := sip.Flow{Transport: sip.TLS, Local: netip.MustParseAddrPort("192.0.2.1:5061"), Remote: netip.MustParseAddrPort("192.0.2.2:258")}
	packet, size := make([]byte, 2000), 0
	for deadline := time.Now().Add(30 * time.Second); size == 0 && time.Now().Before(deadline); {
		r.Record(Message{Call: "id", At: time.Unix(1, 2000), Sent: true, Flow: flow, Data: []byte(invite)})
		_ = collector.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
		size, _ = collector.Read(packet)
	}
	if !bytes.HasPrefix(packet, []byte("HEP3")) || int(binary.BigEndian.Uint16(packet[4:])) != size {
		t.Fatalf("header % x", packet[:6])
	}
	chunks := map[byte][]byte{}
	for rest := packet[6:size]; len(rest) > 0; rest = rest[binary.BigEndian.Uint16(rest[4:]):] {
		chunks[rest[3]] = rest[6:binary.BigEndian.Uint16(rest[4:])]
	}
	for kind, want := range map[byte]string{1: "\x02", 2: "\x06", 3: "\xc0\x00\x02\x01", 8: "\x01\x02", 9: "\x00\x00\x00\x01", 10: "\x00\x00\x00\x02", 11: "\x01", 17: "id", 19: "s1"} {
		if string(chunks[kind]) != want {
			t.Errorf("chunk %d is %q, want %q", kind, chunks[kind], want)
		}
	}
	checkMasked(t, chunks[15])
}

func TestNoSegmentIsReusedWhileItIsRead(t *testing.T) {
	var r Recorder
	r.Record(Message{Call: "first", Data: []byte(invite)})
	segments, done := r.read()
	defer done()
	before := bytes.Clone(segments[0])
	for range 2 * maxSegments * segmentSize / 60000 {
		r.Record(Message{Call: "flood", Data: make([]byte, 60000)})
	}
	if !bytes.Equal(segments[0], before) {
		t.Error("the segment has changed")
	}
}
