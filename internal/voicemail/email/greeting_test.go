package email

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/voicemail/mailbox"
)

func TestAServerThatDoesNotGreetIsLeftSoon(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nettest.Must(t, err)
	defer listener.Close()
	sender, err := Open(config.Mail{Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).AddrPort().Port(), TLS: config.MailPlain, From: "voicemail@pbx.example"})
	nettest.Must(t, err)
	sender.leastToGreet = time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := sender.Send(ctx, "ann@acme.example", mailbox.Message{At: time.Now()}, nil); !strings.Contains(fmt.Sprint(err), "not greeted") {
		t.Error(err)
	}
}
