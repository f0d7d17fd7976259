package voicemail

import (
	"strings"
	"time"

	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/voicemail/mailbox"
)

const (
	keyWait = 5 * time.Second
	// maxTries is how often in a row a question is put to a caller who gives no valid answer.
	maxTries = 3
)

// Session is an owner's visit to a mailbox. It is in one of its parts at a time, and at the main menu if in none.
type Session struct {
	Extension string     `cbor:"1,keyasint,omitempty"`
	Login     *login     `cbor:"2,keyasint,omitempty"`
	Listening *listening `cbor:"3,keyasint,omitempty"`
	Greeting  *rewording `cbor:"4,keyasint,omitempty"`
	Rekeying  *rekeying  `cbor:"7,keyasint,omitempty"`
	// News is said before the main menu, and Tries counts the times that this has had no valid key.
	News  media.Sounds `cbor:"5,keyasint,omitempty"`
	Tries int          `cbor:"6,keyasint,omitempty"`
	// Earlier is that of the mailbox that the login opened.
	Earlier uint32 `cbor:"8,keyasint,omitempty"`
	// Resets is that of the PIN with which it did so, if that is known.
	Resets *uint32 `cbor:"9,keyasint,omitempty" level:"3"`
}

// NewSession opens an extension's mailbox, or asks for the extension if that is empty.
func NewSession(extension string) *Session {
	return &Session{Extension: extension, Login: &login{Own: extension != ""}}
}

// Next implements script.Program.
func (s *Session) Next(w script.World, last script.Outcome) []script.Verb {
	switch {
	case last.Of == script.Starts:
		return append([]script.Verb{script.Answer()}, s.Login.ask(w, s, "")...)
	case s.Login == nil && !s.permitted(w):
		return leave(spoken.Failure)
	case s.Greeting != nil:
		return s.Greeting.next(w, s, last)
	case last.Failed():
		return leave(spoken.Failure)
	case s.Login != nil:
		return s.Login.next(w, s, last)
	case s.Listening != nil:
		return s.Listening.next(w, s, last)
	case s.Rekeying != nil:
		return s.Rekeying.next(w, s, last)
	case last.Of == script.Asks:
		news := s.News + count(s.box(w).Read(last.Page))
		s.News = ""
		return []script.Verb{script.Gather(spoken.MailboxMenu, keyWait).After(news)}
	}
	switch last.Keys {
	case "1":
		s.Tries, s.Listening = 0, &listening{}
		return s.Listening.fetch(w, s)
	case "2":
		s.Tries, s.Greeting = 0, &rewording{}
		return s.Greeting.begin(w, s)
	case "3":
		s.Tries, s.Greeting = 0, &rewording{}
		return []script.Verb{read(s.box(w).Query())}
	case "4":
		return beginRekeying(w, s)
	}
	if s.Tries++; s.Tries == maxTries {
		return leave("")
	}
	return []script.Verb{script.Gather(spoken.MailboxMenu, keyWait).After(invalid(last.Keys))}
}

// Complete implements script.Program.
func (s *Session) Complete(_ script.World, keys string) bool {
	return s.Login == nil && s.Rekeying == nil || strings.HasSuffix(keys, "#")
}

// Confirms implements script.Confirming. A new message stays new unless its owner could hear it.
func (s *Session) Confirms() bool {
	return s.Listening != nil && s.Listening.Stage == hearing && s.Listening.Message.Folder == mailbox.New
}

func (s *Session) box(w script.World) mailbox.Box {
	return mailbox.Of(w.Directory, w.Tenant, s.Extension)
}

// permitted reports whether what let the caller in still holds.
func (s *Session) permitted(w script.World) bool {
	settings, _ := w.Directory.Mailbox(w.Tenant, s.Extension)
	_, resets := w.Directory.MailboxChanges(w.Tenant, s.Extension)
	return s.Earlier == s.box(w).Earlier && (s.Resets == nil || *s.Resets == resets) && (settings.PIN != "" || needsNoPIN(w, s.Extension))
}

// home leaves the present part for the main menu.
func (s *Session) home(w script.World, news media.Sounds) []script.Verb {
	*s = Session{Extension: s.Extension, News: news, Earlier: s.box(w).Earlier}
	_, resets := w.Directory.MailboxChanges(w.Tenant, s.Extension)
	s.Resets = &resets
	return []script.Verb{read(s.box(w).Query())}
}

func invalid(keys string) media.Sounds {
	if keys == "" {
		return ""
	}
	return spoken.Invalid
}

func count(state mailbox.State) media.Sounds {
	some := func(n int, one, many media.Sounds) media.Sounds {
		switch n {
		case 0:
			return spoken.No + many
		case 1:
			return spoken.Number(n) + one
		}
		return spoken.Number(n) + many
	}
	said := spoken.YouHave + some(state.New, spoken.NewMessage, spoken.NewMessages)
	if state.Saved > 0 {
		said += spoken.And + some(state.Saved, spoken.SavedMessage, spoken.SavedMessages)
	}
	return said + spoken.Pause
}
