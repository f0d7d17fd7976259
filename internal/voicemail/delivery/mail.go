package delivery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"stayline/internal/ledger/outbox"
	"stayline/internal/sounds"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/email"
	"stayline/internal/voicemail/mailbox"
)

var errNoServer = errors.New("a mailbox has an address, but this member has no `mail` in its configuration")

// othersFirst is how long a member without a mail server leaves a mail to the others, before it reports that the mail waits.
const othersFirst = 10 * time.Second

// mailer sends messages by e-mail.
type mailer struct{ Config }

func (m *mailer) sender(tasks *sync.WaitGroup) *sender {
	s := &sender{Config: m.Config, box: mailbox.MailPrefix, slots: make(chan struct{}, 4), tasks: tasks, trouble: "mail_failing", waiting: waitingMails, tries: mails, prepare: m.prepare}
	if m.Send == nil {
		s.holdsBack = othersFirst
	}
	return s
}

func (m *mailer) prepare(ctx context.Context, item outbox.Item) (*outgoing, error) {
	message, to, err := m.addressee(ctx, item)
	if to == "" {
		return nil, err
	}
	return &outgoing{
		what: fmt.Sprintf("the e-mail of mailbox %s of %s", message.Box.Extension, message.Box.Tenant.Name), id: message.File.ID, since: message.At,
		send: func(ctx context.Context) error { return m.send(ctx, to, message) },
	}, nil
}

// addressee returns no address if the mail is not to be sent.
func (m *mailer) addressee(ctx context.Context, item outbox.Item) (mailbox.Message, string, error) {
	message, err := m.Mailboxes.MessageAt(ctx, item.About)
	if errors.Is(err, voicemail.ErrNoMessage) {
		return message, "", nil
	} else if err != nil {
		return message, "", err
	}
	dir, err := m.Latest(ctx)
	if err != nil || message.Box.Tenant.Deleted(dir) || message.Box.Closed(dir) {
		return message, "", err
	}
	box, _ := dir.Mailbox(message.Box.Tenant.Name, message.Box.Extension)
	return message, box.Email, nil
}

func (m *mailer) send(ctx context.Context, to string, message mailbox.Message) (err error) {
	if m.Send == nil {
		return errNoServer
	}
	var audio []byte
	if message.File.Length() <= email.LongestAttached {
		if audio, err = m.Mailboxes.Files.Load(ctx, message.File); err != nil && !errors.Is(err, sounds.ErrMissing) {
			return err
		}
	}
	return m.Send(ctx, to, message, audio)
}
