// Package voicemail has the programs that take a message, and that let a mailbox's owner hear it. Package mailbox has
// what they store.
package voicemail

import (
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// Deposit takes one message. Once its draft is committed the cluster delivers it however the call ends, so this
// program delivers it only in order to tell a caller who is still there.
type Deposit struct {
	Extension string         `cbor:"1,keyasint"`
	Stage     depositStage   `cbor:"2,keyasint,omitempty"`
	Draft     *mailbox.Draft `cbor:"3,keyasint,omitempty"`
}

// depositStage is what a Deposit waits for. The values are stored.
type depositStage uint8

const (
	arriving depositStage = iota
	readingBox
	greeting
	beginning
	recording
	sealing
	delivering
)

// Next implements script.Program.
func (d *Deposit) Next(w script.World, last script.Outcome) []script.Verb {
	settings, exists := w.Directory.Mailbox(w.Tenant, d.Extension)
	box, stage := mailbox.Of(w.Directory, w.Tenant, d.Extension), d.Stage
	switch d.Stage++; {
	case stage == arriving:
		return []script.Verb{script.Answer(), read(box.Query())}
	case stage >= recording && last.Failed():
		return leave(spoken.MessageNotSaved)
	case stage < recording && (last.Failed() || !exists):
		return leave(spoken.Failure)
	}
	switch stage {
	case readingBox:
		state := box.Read(last.Page)
		if state.New+state.Saved >= settings.Room() {
			return leave(absence(d.Extension) + spoken.MailboxFull)
		}
		return d.greet(state.Greeting)
	case greeting:
		if last.Unplayed {
			return d.greet(nil)
		}
		tenant, _ := w.Directory.Tenant(w.Tenant)
		d.Draft = &mailbox.Draft{Box: box, ID: w.NewFile(), At: w.Now.UTC().Truncate(time.Second), From: w.Shown.Visible(), FromName: w.Shown.Name}
		return []script.Verb{script.Commit(d.Draft.Begin(settings.Room(), tenant.Quota()))}
	case beginning:
		if !last.Result.Done {
			return leave(refusal(last.Result))
		}
		return []script.Verb{script.Play(spoken.Beep), script.Record(d.Draft.ID, settings.Longest())}
	case recording:
		return []script.Verb{seal(d.Draft)}
	case sealing:
		if last.File.Samples == 0 {
			return leave(spoken.MessageNotSaved)
		}
		return []script.Verb{script.Commit(d.Draft.Deliver(last.File))}
	}
	if !last.Result.Done {
		return leave(spoken.MessageNotSaved)
	}
	return leave(spoken.MessageSaved)
}

// Complete implements script.Program.
func (*Deposit) Complete(script.World, string) bool { return true }

func absence(extension string) media.Sounds {
	return spoken.Extension + spoken.Digits(extension) + spoken.NotAvailable
}

// greet plays the mailbox's own greeting, or else the standard one. Any key skips it.
func (d *Deposit) greet(own *sounds.File) []script.Verb {
	greet := script.Gather(absence(d.Extension)+spoken.LeaveMessage, 0)
	if d.Stage, greet.Lenient = greeting, true; own != nil {
		greet.Sounds = media.File(own.Name())
	}
	return []script.Verb{greet}
}

// refusal says why a draft could not begin.
func refusal(result notes.Result) media.Sounds {
	if result.Failed == sounds.UnavailableKey {
		return spoken.Failure
	}
	return spoken.MailboxFull
}

func read(query notes.Query) script.Verb { return script.Ask(script.Question{Notes: &query}) }
func seal(d *mailbox.Draft) script.Verb  { return script.Ask(script.Question{Seal: new(d.ID)}) }

func leave(last media.Sounds) []script.Verb {
	return []script.Verb{script.Play(last + spoken.Goodbye), script.HangUp(routing.Completed)}
}
