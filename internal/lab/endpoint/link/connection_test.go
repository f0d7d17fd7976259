package link

import (
	"bufio"
	"errors"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFraming(t *testing.T) {
	messages := []string{"SIP/2.0 200 OK\r\nl: 4\r\n\r\n\r\n\r\n", "", "BYE sip:a SIP/2.0\r\ncontent-length : 0\r\n\r\n"}
	reader := bufio.NewReader(iotest.OneByteReader(strings.NewReader(messages[0] + "\r\n" + messages[2])))
	for _, want := range messages {
		if got, err := readMessage(reader); err != nil || string(got) != want {
			t.Fatalf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestLongMessageBreaksConnection(t *testing.T) {
	_, err := readMessage(bufio.NewReader(strings.NewReader("BYE sip:a SIP/2.0\r\nContent-Length: 60000\r\n\r\n")))
	if !errors.Is(err, errTooLong) {
		t.Errorf("got %v", err)
	}
}
