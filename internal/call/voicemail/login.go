package voicemail

import (
	"slices"
	"strings"

	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
	"stayline/internal/voicemail/mailbox"
)

// login finds out whose mailbox is wanted, and whether the caller may have it. It answers alike for one that does not exist.
type login struct {
	// Own says that the caller did not choose the mailbox.
	Own   bool   `cbor:"1,keyasint,omitempty"`
	Tries int    `cbor:"2,keyasint,omitempty"`
	PIN   string `cbor:"3,keyasint,omitempty"`
	// Verdict is told only once the ledger has counted the guess.
	Verdict mailbox.Verdict `cbor:"4,keyasint,omitempty"`
}

func (l *login) ask(w script.World, s *Session, news media.Sounds) []script.Verb {
	switch {
	case s.Extension == "":
		return []script.Verb{script.Gather(spoken.EnterMailbox, keyWait).After(news)}
	case needsNoPIN(w, s.Extension):
		return s.home(w, "")
	}
	return []script.Verb{script.Gather(spoken.EnterPIN, keyWait).After(news)}
}

// needsNoPIN reports whether a mailbox has none, and is the calling phone's own or that of one of its groups.
func needsNoPIN(w script.World, extension string) bool {
	settings, exists := w.Directory.Mailbox(w.Tenant, extension)
	group, _ := w.Directory.Group(w.Tenant, extension)
	caller := w.Caller.Extension
	return exists && settings.PIN == "" && w.Caller.Tenant == w.Tenant && caller != "" &&
		(caller == extension || slices.Contains(group.Members, directory.Destination(caller)))
}

func (l *login) next(w script.World, s *Session, last script.Outcome) []script.Verb {
	settings, exists := w.Directory.Mailbox(w.Tenant, s.Extension)
	keys := strings.TrimSuffix(last.Keys, "#")
	switch {
	case last.Of == script.Asks:
		box := s.box(w)
		verdict, txn := box.Read(last.Page).Guess(l.PIN, box.ProvisionedAs(w.Directory, settings.PIN), w.Now.UTC())
		l.Verdict = verdict
		return []script.Verb{script.Commit(txn)}
	case last.Of == script.Commits:
		return l.counted(w, s, last.Result.Done)
	case keys == "":
		return l.retry(w, s, "")
	case s.Extension == "":
		s.Extension = keys
		return l.ask(w, s, "")
	case !exists:
		return l.retry(w, s, spoken.WrongPIN)
	}
	l.PIN = keys
	return []script.Verb{read(s.box(w).Query())}
}

func (l *login) counted(w script.World, s *Session, done bool) []script.Verb {
	switch {
	case !done: // Another call has guessed meanwhile.
		return []script.Verb{read(s.box(w).Query())}
	case l.Verdict == mailbox.Right:
		return s.home(w, "")
	case l.Verdict == mailbox.Locked:
		return leave(spoken.MailboxLocked)
	}
	return l.retry(w, s, spoken.WrongPIN)
}

func (l *login) retry(w script.World, s *Session, news media.Sounds) []script.Verb {
	if l.Tries, l.PIN = l.Tries+1, ""; l.Tries == maxTries {
		return leave(news)
	}
	if news != "" && !l.Own {
		s.Extension = ""
	}
	return l.ask(w, s, news)
}
