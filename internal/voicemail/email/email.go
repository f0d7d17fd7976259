// Package email sends a message to its mailbox's address, with the sound attached.
package email

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"
	"unicode"

	"github.com/wneessen/go-mail"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// LongestAttached keeps a mail under 20 MB, which is what many servers take.
const LongestAttached = 15 * time.Minute

// A server has stepTime to take a mail. RFC 5321 §4.5.3.2.6 gives it 10 minutes after the final dot, since a client that leaves
// sooner sends the mail twice. A session ends after sessionTime, however the server drags it out.
const stepTime, sessionTime, quitTime = 15 * time.Minute, 45 * time.Minute, 5 * time.Second

// Leaving before the greeting sends nothing twice. So the wait for that grows with the message's age, up to what §4.5.3.2.1 allows.
const leastToGreet, mostToGreet = 45 * time.Second, 5 * time.Minute

// Sender is safe for concurrent use.
type Sender struct {
	settings     config.Mail
	password     string
	tls          *tls.Config
	leastToGreet time.Duration
}

// Open contacts nobody. It returns nil if no server is configured.
func Open(settings config.Mail) (s *Sender, err error) {
	if settings.Host == "" {
		return nil, nil
	}
	s = &Sender{settings: settings, leastToGreet: leastToGreet, tls: &tls.Config{ServerName: settings.Host, MinVersion: tls.VersionTLS12}}
	if settings.PasswordFile != "" {
		if s.password, err = config.ReadSecret(settings.PasswordFile); err != nil {
			return nil, err
		}
	}
	if settings.CAFile != "" {
		roots, err := os.ReadFile(settings.CAFile)
		if err != nil {
			return nil, err
		}
		if s.tls.RootCAs = x509.NewCertPool(); !s.tls.RootCAs.AppendCertsFromPEM(roots) {
			return nil, fmt.Errorf("%s holds no certificate in PEM form", settings.CAFile)
		}
	}
	return s, nil
}

// Send returns nil once the server has taken the mail. Without audio the mail says where to hear the message.
// So does one that the server refuses for good, since servers have many codes for one that is too large.
func (s *Sender) Send(ctx context.Context, to string, m mailbox.Message, audio []byte) error {
	const permanent = 500 // RFC 5321 §4.2.1.
	err := s.send(ctx, to, m, audio)
	if refusal, is := errors.AsType[*mail.SendError](err); is && refusal.ErrorCode() >= permanent && audio != nil {
		return s.send(ctx, to, m, nil)
	}
	return err
}

func (s *Sender) send(ctx context.Context, to string, m mailbox.Message, audio []byte) error {
	letter, err := s.compose(to, m, audio)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sessionTime)
	defer cancel()
	client, err := s.client(ctx, letter.GetFrom()[0].Address+letter.GetTo()[0].Address)
	if err != nil {
		return err
	}
	patience := min(max(clock.Now().Sub(m.At.Add(m.File.Length())), s.leastToGreet), mostToGreet)
	impatient := time.AfterFunc(patience, cancel)
	if err = client.DialWithContext(ctx); !impatient.Stop() {
		return fmt.Errorf("the mail server has not greeted within %v", patience.Round(time.Second))
	} else if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	defer impatient.Reset(quitTime)
	if err = client.Send(letter); letter.IsDelivered() { // What fails after that must not send it again.
		return nil
	}
	return err
}

// client makes a connection that ends with ctx.
func (s *Sender) client(ctx context.Context, addresses string) (client *mail.Client, _ error) {
	port, policy, dial := uint16(587), mail.TLSMandatory, new(net.Dialer).DialContext
	switch s.settings.TLS {
	case config.MailImplicit:
		port, policy, dial = 465, mail.NoTLS, (&tls.Dialer{Config: s.tls}).DialContext
	case config.MailPlain:
		port, policy = 25, mail.NoTLS
	}
	address := net.JoinHostPort(strings.Trim(s.settings.Host, "[]"), fmt.Sprint(cmp.Or(s.settings.Port, port)))
	options := []mail.Option{
		mail.WithTLSPolicy(policy), mail.WithTLSConfig(s.tls), mail.WithTimeout(stepTime),
		mail.WithDialContextFunc(func(dialling context.Context, network, _ string) (net.Conn, error) {
			conn, err := dial(dialling, network, address)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
				err = mail.WithHELO(ownName(conn))(client)
			}
			return conn, err
		}),
	}
	if !strings.ContainsFunc(addresses, func(r rune) bool { return r > unicode.MaxASCII }) { // RFC 6531 §3.4.
		options = append(options, mail.WithoutSMTPUTF8())
	}
	if s.settings.User != "" {
		options = append(options, mail.WithSMTPAuth(mail.SMTPAuthAutoDiscover), mail.WithUsername(s.settings.User), mail.WithPassword(s.password),
			mail.WithOpportunisticSMTPAuth(mail.SMTPAuthPlain, mail.SMTPAuthLogin))
	}
	return mail.NewClient(s.settings.Host, options...)
}

// ownName is the machine's full name, or else an address literal (RFC 5321 §4.1.4).
func ownName(conn net.Conn) string {
	if name, _ := os.Hostname(); strings.Contains(name, ".") {
		return name
	}
	local, _ := netip.ParseAddrPort(conn.LocalAddr().String()) // It is a TCP connection.
	if local.Addr().Is6() {
		return fmt.Sprintf("[IPv6:%v]", local.Addr().WithZone(""))
	}
	return fmt.Sprintf("[%v]", local.Addr())
}

func (s *Sender) compose(to string, m mailbox.Message, audio []byte) (*mail.Msg, error) {
	letter, caller := mail.NewMsg(mail.WithNoDefaultUserAgent()), callerOf(m)
	if err := cmp.Or(letter.From(s.settings.From), letter.To(to)); err != nil {
		return nil, err
	}
	sender := letter.GetFrom()[0].Address
	id := m.File.ID.String() // A repeat has the same, but not a message that has got more sound since.
	if m.Merged {
		id += "." + m.File.Sum
	}
	letter.SetMessageIDWithValue(id + sender[strings.LastIndex(sender, "@"):])
	letter.SetDateWithValue(m.At.UTC())
	letter.SetGenHeader("Auto-Submitted", "auto-generated") // RFC 3834: nobody answers it with an out-of-office note.
	letter.Subject("Voice message from " + caller)
	text := fmt.Sprintf("Mailbox %s has a new voice message.\n\nFrom: %s\nTime: %s\nLength: %v\n",
		m.Box.Extension, caller, m.At.UTC().Format("2006-01-02 15:04 UTC"), m.File.Length().Round(time.Second))
	if audio == nil {
		letter.SetBodyString(mail.TypeTextPlain, text+"\nIts sound is not attached. Call your mailbox to hear it.\n")
		return letter, nil
	}
	letter.SetBodyString(mail.TypeTextPlain, text)
	name := "message-" + m.At.UTC().Format("20060102-150405") + ".wav"
	return letter, letter.AttachReader(name, bytes.NewReader(sounds.WAV(audio)), mail.WithFileContentType("audio/wav"))
}

func callerOf(m mailbox.Message) string {
	number, name := plain(m.From), plain(m.FromName)
	if name != "" && number != "" && name != number {
		return name + " (" + number + ")"
	}
	return cmp.Or(number, name, "an unknown caller")
}

// plain makes one short line of what a caller has sent, in which a mail program finds no encoded word (RFC 2047).
func plain(text string) string {
	const most = 80
	words := strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) })
	return strings.ReplaceAll(fmt.Sprintf("%.*s", most, strings.Join(words, " ")), "=?", "= ?")
}
