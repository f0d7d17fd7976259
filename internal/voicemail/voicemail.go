// Package voicemail reads and changes mailboxes from outside a call, as the API does. Package mailbox says what their
// notes are, and package delivery does what happens to them by itself.
package voicemail

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

var (
	// ErrNoMessage says that there is no such message, or no longer.
	ErrNoMessage = errors.New("there is no such message")
	// ErrOverQuota refuses a greeting.
	ErrOverQuota = errors.New("the greeting would take the tenant past its storage_mb; delete some messages first")
	// ErrUnavailable refuses new sound.
	ErrUnavailable = errors.New("no majority of members can store sound; `stayline status` says why")
)

// Files stores finished sound files.
type Files interface {
	Save(ctx context.Context, file sounds.File, audio []byte) error
	Load(ctx context.Context, file sounds.File) ([]byte, error)
}

// Mailboxes is every mailbox of the cluster. It needs level 2.
type Mailboxes struct {
	ledger.Notebook
	Files Files
}

// done commits one transaction. A failure may be that of its own repeat, so callers read again.
func (m Mailboxes) done(ctx context.Context, txn notes.Txn) (bool, error) {
	results, err := m.Commit(ctx, txn)
	return err == nil && results[0].Done, err
}

// Message finds a message by its recording.
func (m Mailboxes) Message(ctx context.Context, id sounds.ID) (mailbox.Message, error) {
	page, err := m.Find(ctx, notes.Query{Prefix: sounds.FilePrefix + id.String() + "-", Limit: 1})
	if err == nil && len(page.Notes) > 0 {
		return m.MessageAt(ctx, sounds.Entry(page.Notes[0].Value).User())
	}
	return mailbox.Message{}, cmp.Or(err, ErrNoMessage)
}

// MessageAt reads a message by its key.
func (m Mailboxes) MessageAt(ctx context.Context, key string) (mailbox.Message, error) {
	page, err := m.Find(ctx, notes.Named(key))
	if found := mailbox.ReadMessages(page); len(found) > 0 {
		return found[0], nil
	}
	return mailbox.Message{}, cmp.Or(err, ErrNoMessage)
}

// Move puts a message in a folder.
func (m Mailboxes) Move(ctx context.Context, message mailbox.Message, to mailbox.Folder) (_ mailbox.Message, err error) {
	for err == nil && message.Folder != to {
		if _, err = m.Commit(ctx, message.Move(to)); err == nil {
			message, err = m.MessageAt(ctx, message.Key())
		}
	}
	return message, err
}

// Delete returns once the message is gone.
func (m Mailboxes) Delete(ctx context.Context, message mailbox.Message) error {
	for {
		done, err := m.done(ctx, message.Delete())
		if done || err != nil {
			return err
		}
		if message, err = m.MessageAt(ctx, message.Key()); errors.Is(err, ErrNoMessage) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// State reads a mailbox.
func (m Mailboxes) State(ctx context.Context, box mailbox.Box) (mailbox.State, error) {
	page, err := m.Find(ctx, box.Query())
	return box.Read(page), err
}

// Used returns the bytes that count against a tenant's quota.
func (m Mailboxes) Used(ctx context.Context, tenant notes.Tenant) (int64, error) {
	page, err := m.Find(ctx, notes.Named(mailbox.UsedKey(tenant)))
	return notes.Count(page.Value(mailbox.UsedKey(tenant))), err
}

// SetGreeting replaces a mailbox's greeting.
func (m Mailboxes) SetGreeting(ctx context.Context, box mailbox.Box, audio []byte, quota int64) error {
	state, stateErr := m.State(ctx, box)
	used, err := m.Used(ctx, box.Tenant)
	if err = cmp.Or(stateErr, err); err != nil || used >= roomFor(state, len(audio), quota).N {
		return cmp.Or(err, ErrOverQuota)
	}
	var random [12]byte
	_, _ = rand.Read(random[:]) // Documented never to fail.
	file := sounds.NewFile(sounds.ID{Call: ident.CallID(hex.EncodeToString(random[:]))}, audio)
	if err := m.upload(ctx, []Item{{File: &file, Audio: audio}}); err != nil {
		return err
	}
	return m.replaceGreeting(ctx, box, &file, quota)
}

// roomFor is true while a new greeting, in place of the present one, keeps the tenant within its quota.
func roomFor(state mailbox.State, bytes int, quota int64) notes.Condition {
	if state.Greeting != nil {
		bytes -= state.Greeting.Samples
	}
	return notes.Condition{Key: mailbox.UsedKey(state.Box.Tenant), Test: notes.Below, N: quota - int64(bytes) + 1}
}

// ClearGreeting goes back to the spoken one.
func (m Mailboxes) ClearGreeting(ctx context.Context, box mailbox.Box) error {
	return m.replaceGreeting(ctx, box, nil, 0)
}

func (m Mailboxes) replaceGreeting(ctx context.Context, box mailbox.Box, file *sounds.File, quota int64) error {
	for {
		state, err := m.State(ctx, box)
		if err != nil || state.Greeting == nil && file == nil {
			return err
		}
		txn := state.SetGreeting(file)
		if file != nil {
			txn.If = append(txn.If, roomFor(state, file.Samples, quota))
		}
		results, err := m.Commit(ctx, txn)
		if err != nil || results[0].Done {
			return err
		}
		if file != nil { // Only this very transaction can have ended so young a draft.
			if page, err := m.Find(ctx, notes.Named(sounds.DraftKey(file.ID))); err != nil || len(page.Notes) == 0 {
				return err
			}
			if results[0].Failed == mailbox.UsedKey(box.Tenant) {
				_, err := m.Commit(ctx, uploadOf(*file).Discard())
				return cmp.Or(err, ErrOverQuota)
			}
		}
	}
}

// ResetPIN unlocks a mailbox, and goes back to its provisioned PIN.
func (m Mailboxes) ResetPIN(ctx context.Context, box mailbox.Box) error {
	_, err := m.Commit(ctx, box.ResetPIN())
	return err
}

// Empty deletes a mailbox's messages, its greeting and a PIN that was set by phone, and those of the closed ones before it.
func (m Mailboxes) Empty(ctx context.Context, box mailbox.Box) error {
	for ; ; box.Earlier-- {
		if err := m.empty(ctx, box); err != nil || box.Earlier == 0 {
			return err
		}
	}
}

func (m Mailboxes) empty(ctx context.Context, box mailbox.Box) error {
	for {
		page, err := m.Find(ctx, notes.Query{Prefix: box.Messages(), Limit: batchSize})
		if err != nil {
			return err
		}
		txns := []notes.Txn{box.ResetPIN()}
		for _, message := range mailbox.ReadMessages(page) {
			txns = append(txns, message.Delete())
		}
		if _, err := m.Commit(ctx, txns...); err != nil {
			return err
		}
		if len(txns) == 1 {
			return m.ClearGreeting(ctx, box)
		}
	}
}

func uploadOf(file sounds.File) mailbox.Draft {
	return mailbox.Draft{ID: file.ID, At: clock.Now(), Upload: true}
}
