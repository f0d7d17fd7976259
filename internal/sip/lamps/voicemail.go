package lamps

import (
	"fmt"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/voicemail/mailbox"
)

// Changed asks for the notes that say which of the cluster's own mailboxes have changed. They are for Relight.
var Changed = notes.Query{Prefix: mailbox.LampPrefix, Limit: pageSize}

// Relight tells the phones of the mailboxes that a page of Changed names, and calls done once those notes are deleted or
// the store has failed. Any server may do it. An errand is stored before a note goes, and the phones are told after
// that, so neither a crash nor a change meanwhile is missed.
func (s *Service) Relight(page notes.Page, done func()) {
	left := len(page.Notes) + 1
	finish := func() {
		if left--; left == 0 {
			done()
		}
	}
	for _, note := range page.Notes {
		box, _ := mailbox.BoxOf(note.Key)
		s.mailboxes.relight(Phone{box.Tenant.Name, box.Extension}, note.Key, finish)
	}
	finish()
}

func (m *mailboxes) relight(phone Phone, key string, done func()) {
	e := m.env
	var errand storedErrand
	errand = m.errands.store(phone, func(err error) {
		e.Loop.Post(func() {
			if err != nil {
				m.errands.cancel(errand)
				done()
				return
			}
			e.Store.PutMailbox(key, "", func(error) { // If the note stays, the phones are only told again.
				e.Loop.Post(func() {
					m.publish(phone)
					m.errands.begin(errand)
					done()
				})
			})
		})
	})
}

// readMailbox asks for the summary of the cluster's own mailbox, if the phone has one, or else for a feature server's.
func (e *env) readMailbox(phone Phone, done func(summary string, err error)) {
	dir := e.Directory()
	if _, own := dir.Mailbox(phone.Tenant, phone.Extension); !own {
		e.Store.Mailbox(mailboxKey(dir, phone), done)
		return
	}
	e.Store.Voicemail(mailbox.Of(dir, phone.Tenant, phone.Extension), func(state mailbox.State, err error) {
		waiting := "no"
		if state.New > 0 {
			waiting = "yes"
		}
		done(fmt.Sprintf("Messages-Waiting: %s\r\nVoice-Message: %d/%d\r\n", waiting, state.New, state.Saved), err)
	})
}

// Voicemail implements Store.
func (l Ledger) Voicemail(box mailbox.Box, done func(mailbox.State, error)) {
	ledger.Ask(l.Session, ledger.Usual, new(ledger.FindNotes(box.Query())), func(found ledger.FoundNotes, err error) {
		done(box.Read(notes.Page(found)), err)
	})
}
