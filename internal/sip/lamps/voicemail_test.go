package lamps

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/voicemail/mailbox"
)

func (w *world) Voicemail(_ mailbox.Box, done func(mailbox.State, error)) {
	state := w.voicemail
	w.After(delay, func() { done(state, nil) })
}

func TestOwnMailboxesLampIsRightAfterALossAtAnyMoment(t *testing.T) {
	const key = "lamp/tenant/acme/0/mailbox/100/"
	for moment := range 8 {
		for _, lost := range []ident.Incarnation{1, 3} {
			w, file := newWorld(t, 1), provisioning()
			file.Tenants[0].Phones[0].Voicemail = &directory.Voicemail{}
			w.provision(file)
			w.Advance(time.Minute)
			desk := w.device("100", 1)
			relight := func(by ident.Incarnation) {
				if w.mailboxes[key] != "" {
					w.services[by].Relight(notes.Page{Notes: []notes.Note{{Key: key}}}, func() {})
				}
			}
			w.voicemail, w.mailboxes[key] = mailbox.State{New: 2, Saved: 1}, "changed"
			relight(3)
			w.Advance(time.Duration(moment) * delay)
			w.move(lost, 2, true)
			w.Advance(10 * time.Second)
			relight(2)
			w.Advance(time.Second)
			w.want(fmt.Sprint("the lamp after the loss of ", lost, " at ", moment), desk.unasked+w.mailboxes[key], "Messages-Waiting: yes\r\nVoice-Message: 2/1\r\n")
		}
	}
}
