// Package delivery is what members do for mailboxes and recorded calls by themselves. They close the drafts of calls that have
// ended, send e-mail and webhooks, and delete what has expired and the notes of deleted tenants.
//
// All of its state is in the ledger and each change is conditional, so any member may do any of it, and die at any point.
package delivery

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

const (
	pollEvery      = 250 * time.Millisecond
	ledgerPatience = 10 * time.Second
	batchSize      = 500
)

// Recordings is the store's side that has the chunks.
type Recordings interface {
	Chunks(ctx context.Context, id sounds.ID) ([]sounds.Chunk, error)
	Make(ctx context.Context, making client.Making, audio []byte) error
}

// Sender sends one e-mail.
type Sender func(ctx context.Context, to string, m mailbox.Message, audio []byte) error

// Config describes one member's part.
type Config struct {
	Mailboxes  voicemail.Mailboxes
	Copy       ledger.Copy
	Recordings Recordings
	Send       Sender // Nil if no mail server is configured.
	// Directory returns the newest provisioning that the node has, and Latest one that is not behind.
	Directory func() directory.Directory
	Latest    func(context.Context) (directory.Directory, error)
	// Now is the cluster's time.
	Now func() time.Time
	// MayBeOld reports whether the member may run from an old image, and could destroy sound that other members keep.
	MayBeOld func() bool
	// Leads reports whether this member leads the store. Nothing is harmed if two think so.
	Leads    func() bool
	Troubles *trouble.Board
	Log      *slog.Logger
}

// Run returns once ctx has ended and its work has stopped.
func Run(ctx context.Context, cfg Config) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, task := range []chore.Chore{
		{Name: "voicemail_deliver", Every: pollEvery, Do: (&deliverer{Config: cfg, tasks: &tasks}).round},
		{Name: "voicemail_mail", Every: pollEvery, Do: (&mailer{cfg}).sender(&tasks).round},
		{Name: "recording_webhook", Every: pollEvery, Do: cfg.hooks(&tasks).round},
		{Name: "events_expire", Every: expireEvery, Do: cfg.forget},
		{Name: "voicemail_expire", Every: time.Second, Do: (&expirer{Config: cfg, relit: map[mailbox.Box]bool{}}).round},
	} {
		round := task.Do
		task.Do = func(ctx context.Context) error {
			if cfg.level() < level.Two {
				return nil
			}
			return round(ctx)
		}
		tasks.Go(func() { task.Repeat(ctx, cfg.Log) })
	}
}

func (c Config) level() (reached level.Level) {
	_ = c.Copy.Look(func(s *ledger.State) { reached = s.Level() }) // A copy that is not open is at none.
	return reached
}

// commit reports whether the first transaction was done.
func (c Config) commit(ctx context.Context, txns ...notes.Txn) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	results, err := c.Mailboxes.Commit(ctx, txns...)
	return len(results) > 0 && results[0].Done, err
}
