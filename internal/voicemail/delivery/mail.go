package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/email"
	"stayline/internal/voicemail/mailbox"
)

const (
	mailsAtOnce = 4
	// A member that tries a mail first puts it off by claimTime, and more for a long one. If it dies, another then goes on.
	claimTime = 30 * time.Second
	// The pause after a failure doubles between these bounds.
	firstRetry, longestRetry = 2 * time.Second, 10 * time.Minute
	// giveUpAfter is as long as mail servers try (RFC 5321 §4.5.4.1). The message itself stays.
	giveUpAfter = 5 * 24 * time.Hour
	countEvery  = 5 * time.Second
)

const mailFails trouble.Kind = "mail_failing"

var errNoServer = errors.New("a mailbox has an address, but this member has no `mail` in its configuration")

// mailer sends the mails that are due. Every member does, so one that cannot reach the server holds up none for long.
type mailer struct {
	Config
	countedAt time.Time
}

func (m *mailer) round(ctx context.Context) error {
	m.count(ctx)
	page, err := m.Copy.Find(ctx, notes.Query{Prefix: mailbox.MailPrefix, Limit: batchSize})
	var due []mailbox.Mail
	for _, note := range page.Notes {
		if mail := mailbox.ReadMail(note); mail != nil && !mail.Due.After(m.Now()) {
			due = append(due, *mail)
		}
	}
	var group errgroup.Group
	group.SetLimit(mailsAtOnce)
	for _, mail := range due {
		group.Go(func() error { return m.try(ctx, mail) })
	}
	return cmp.Or(group.Wait(), err)
}

func (m *mailer) count(ctx context.Context) {
	if time.Since(m.countedAt) < countEvery {
		return
	}
	waiting := 0
	for _, err := range ledger.EachNote(ctx, m.Copy, mailbox.MailPrefix) {
		if err != nil {
			return
		}
		waiting++
	}
	m.countedAt = time.Now()
	waitingMails.Set(float64(waiting))
}

func (m *mailer) try(ctx context.Context, mail mailbox.Mail) error {
	message, to, err := m.addressee(ctx, mail)
	if err != nil {
		return err
	}
	if to == "" {
		_, err := m.commit(ctx, mail.Remove())
		return err
	}
	patience := claimTime + min(message.File.Length(), email.LongestAttached)/4
	claimed := mailbox.Mail{Message: mail.Message, Tries: mail.Tries + 1, Due: m.Now().Add(patience)}
	sending, cancel := context.WithTimeout(ctx, patience-claimTime/6)
	defer cancel()
	if won, err := m.commit(ctx, mail.Replace(claimed)); !won {
		return err
	}
	failure, outcome := m.send(sending, to, message), claimed.Remove()
	switch {
	case failure == nil:
		mails.WithLabelValues("sent").Inc()
	case m.Now().Sub(message.At) > giveUpAfter:
		mails.WithLabelValues("given_up").Inc()
		m.Log.Error("a message's e-mail is given up", "message", message.File.ID, "tenant", message.Box.Tenant.Name, "error", failure)
	default:
		mails.WithLabelValues("failed").Inc()
		m.Troubles.Raise(mailFails, fmt.Sprintf("the e-mail of mailbox %s of %s waits: %v", message.Box.Extension, message.Box.Tenant.Name, failure))
		next := claimed
		next.Due = m.Now().Add(min(firstRetry<<min(mail.Tries, 16), longestRetry))
		outcome = claimed.Replace(next)
	}
	_, err = m.commit(ctx, outcome)
	return err
}

// addressee returns no address if the mail is not to be sent.
func (m *mailer) addressee(ctx context.Context, mail mailbox.Mail) (mailbox.Message, string, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	message, err := m.Mailboxes.MessageAt(ctx, mail.Message)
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
