package agent

import (
	"net/netip"
	"testing"
	"time"

	"stayline/audit/history"
)

const mark = "audio"

func TestAudioThatWaitsForItsReaderKeepsItsTimeOfArrival(t *testing.T) {
	conn, err := listenForAudio(netip.MustParseAddr("127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// The kernel begins to date packets a moment after the machine's first socket has asked for that.
	for range 100 {
		sent := history.Now()
		if _, err := conn.WriteTo([]byte(mark), conn.LocalAddr()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
		read := history.Now()
		packet, _, at, err := readAudio(conn, make([]byte, 1500))
		if err != nil || string(packet) != mark || at < sent {
			t.Fatalf("sent at %v, and got %q at %v: %v", sent, packet, at, err)
		}
		if at < read {
			return
		}
	}
	t.Error("each packet was dated when it was read")
}
