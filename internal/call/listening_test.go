package call_test

import (
	"testing"

	"stayline/internal/ledger/notes"
	"stayline/internal/voicemail/mailbox"
)

func TestAVisitPlaysEachMessageOnceWhereverTheSavedOnesLie(t *testing.T) {
	scripted(t, func(w *world) {
		w.withMenus(withMailboxes)
		w.leaveMessages(4)
		all := mailbox.ReadMessages(w.books.read(notes.Query{Prefix: w.mailbox("101").Box.Messages(), Limit: 4}))
		w.books.transact(new(all[1].Move(mailbox.Saved)))
		a := w.logIn(w.phone("101"))
		w.choose(a, "mailbox_menu", "1", "earlier-0")
		w.choose(a, "message_menu", "9", "earlier-2")
		w.choose(a, "message_menu", "#", "earlier-3")
		w.choose(a, "message_menu", "#", "saved_message from one zero zero pause earlier-1")
		w.choose(a, "message_menu", "#", "no_more_messages")
	})
}
