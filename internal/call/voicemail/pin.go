package voicemail

import (
	"regexp"
	"strings"

	"stayline/internal/call/script"
	"stayline/internal/media/spoken"
)

var pinForm = regexp.MustCompile(`^\d{4,12}$`)

// rekeying has the owner enter a new PIN twice.
type rekeying struct {
	First string `cbor:"1,keyasint,omitempty"`
}

// beginRekeying is only for a mailbox with a PIN. One without is open to a whole group, whom a member could lock out.
func beginRekeying(w script.World, s *Session) []script.Verb {
	if settings, _ := w.Directory.Mailbox(w.Tenant, s.Extension); settings.PIN == "" {
		return s.home(w, spoken.Failure)
	}
	s.Rekeying = &rekeying{}
	return []script.Verb{script.Gather(spoken.NewPIN, keyWait)}
}

func (r *rekeying) next(w script.World, s *Session, last script.Outcome) []script.Verb {
	settings, _ := w.Directory.Mailbox(w.Tenant, s.Extension)
	switch keys := strings.TrimSuffix(last.Keys, "#"); {
	case last.Of == script.Commits:
		return s.home(w, spoken.Saved)
	case r.First == "" && pinForm.MatchString(keys):
		r.First = keys
		return []script.Verb{script.Gather(spoken.RepeatPIN, keyWait)}
	case r.First == "" || keys != r.First:
		return s.home(w, spoken.PINUnchanged)
	}
	box := s.box(w)
	return []script.Verb{script.Commit(box.SetPIN(r.First, box.ProvisionedAs(w.Directory, settings.PIN)))}
}
