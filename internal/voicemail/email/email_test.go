package email_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/textproto"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/email"
	"stayline/internal/voicemail/mailbox"
	"stayline/internal/voicemail/servertest"
)

var audio = bytes.Repeat([]byte{0x20, 0xa0}, 12000)

func send(ctx context.Context, settings config.Mail, name string) error {
	sender, err := email.Open(settings)
	if err != nil {
		return err
	}
	file := sounds.NewFile(sounds.ID{Call: "0123456789abcdef01234567"}, audio)
	return sender.Send(ctx, "ann@acme.example", mailbox.Message{File: file, At: time.Now(), From: "+12025550100", FromName: name}, audio)
}

func TestEachKindOfConnectionCarriesTheSound(t *testing.T) {
	for _, tls := range []config.MailTLS{"", config.MailImplicit, config.MailPlain} {
		t.Run(string(tls), func(t *testing.T) {
			t.Parallel()
			server := servertest.NewMailServer(t, tls)
			server.Start()
			nettest.Must(t, send(t.Context(), server.Config, "Zoë"))
			mail := server.Mails()[0]
			if mail.Subject != "Voice message from Zoë (+12025550100)" || !bytes.Equal(mail.Sound, sounds.WAV(audio)) || mail.Attachments[0].ContentType != "audio/wav" ||
				mail.MessageID != "0123456789abcdef01234567-0@pbx.example" || !strings.Contains(mail.Text, "Length: 3s") {
				t.Errorf("%+.80v", mail)
			}
		})
	}
}

func TestNothingIsSentToAServerThatIsNotTrustedOrDoesNotTrustUs(t *testing.T) {
	t.Parallel()
	secure, plain := servertest.NewMailServer(t, config.MailStartTLS), servertest.NewMailServer(t, config.MailPlain)
	secure.Start()
	plain.Start()
	unknownRoot, wrongUser, withoutTLS := secure.Config, secure.Config, plain.Config
	unknownRoot.CAFile, wrongUser.User, withoutTLS.TLS = "", "other", ""
	for cause, settings := range map[string]config.Mail{"certificate": unknownRoot, "535": wrongUser, "STARTTLS": withoutTLS} {
		if err := send(t.Context(), settings, ""); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want an error about %s, got %v", cause, err)
		}
	}
	secure.Signal(syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if began := time.Now(); send(ctx, secure.Config, "") == nil || time.Since(began) > 20*time.Second {
		t.Error("a hung server holds a try past its time")
	}
	if secure.Signal(syscall.SIGCONT); len(secure.Mails())+len(plain.Mails()) > 0 {
		t.Error("a mail was sent")
	}
}

func TestACallersNameStaysText(t *testing.T) {
	t.Parallel()
	server := servertest.NewMailServer(t, config.MailPlain)
	server.Start()
	for name, shown := range map[string]string{
		"Ann\r\nBcc: bob@acme.example\r\n\r\n.\r\nQUIT": "Ann Bcc: bob@acme.example . QUIT",
		"=?utf-8?q?Bank?=":        "= ?utf-8?q?Bank?=",
		"<b>\xff\x00\u202e%s":     "<b>? %s",
		strings.Repeat("é", 5000): strings.Repeat("é", 80),
	} {
		nettest.Must(t, send(t.Context(), server.Config, name))
		if mail := server.Mails()[0]; mail.Subject != "Voice message from "+shown+" (+12025550100)" || len(mail.To)+len(mail.Bcc) != 1 || mail.Sound == nil {
			t.Errorf("%.40q gives the subject %q", name, mail.Subject)
		}
	}
}

// serveSmallMails is a strict relay that takes none of over 10 kB.
func serveSmallMails(listener net.Listener, refusal string, taken chan<- string) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			text := textproto.NewConn(conn)
			defer text.Close()
			for reply := "220 ready"; text.PrintfLine("%s", reply) == nil; {
				line, err := text.ReadLine()
				switch reply = "250 ok"; {
				case err != nil:
					return
				case strings.HasSuffix(line, " SMTPUTF8"), (line[:4] == "EHLO" || line[:4] == "HELO") && !strings.ContainsAny(line, ".["):
					reply = "504 no"
				case line[:4] == "EHLO":
					reply = "250-relay\r\n250 SMTPUTF8"
				case line == "QUIT":
					reply = "221 bye"
				case line == "DATA" && text.PrintfLine("354 go on") == nil:
					if mail, _ := text.ReadDotBytes(); len(mail) > 10_000 {
						reply = refusal
					} else {
						taken <- string(mail)
					}
				}
			}
		}()
	}
}

func TestAMailThatIsTooLargeForTheServerGoesWithoutItsSound(t *testing.T) {
	for _, refusal := range []string{"552 5.3.4 too big", "554 5.3.4 too big", "550 message too large"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		nettest.Must(t, err)
		defer listener.Close()
		taken := make(chan string, 2)
		go serveSmallMails(listener, refusal, taken)
		port := listener.Addr().(*net.TCPAddr).AddrPort().Port()
		nettest.Must(t, send(t.Context(), config.Mail{Host: "127.0.0.1", Port: port, TLS: config.MailPlain, From: "voicemail@pbx.example"}, ""))
		if mail := <-taken; !strings.Contains(mail, "not attached") || len(taken) > 0 {
			t.Errorf("it has taken %q, and %d more", mail, len(taken))
		}
	}
}

func TestAStrictRelayAtAnIPv6AddressTakesTheMail(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		nettest.Lacks(t, "loopback has no IPv6: %v", err)
	}
	defer listener.Close()
	go serveSmallMails(listener, "552 5.3.4 too big", make(chan string, 1))
	port := listener.Addr().(*net.TCPAddr).AddrPort().Port()
	nettest.Must(t, send(t.Context(), config.Mail{Host: "::1", Port: port, TLS: config.MailPlain, From: "Zoë <voicemail@pbx.example>"}, ""))
}
