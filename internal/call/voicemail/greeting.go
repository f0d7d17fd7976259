package voicemail

import (
	"time"

	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

const longestGreeting = 2 * time.Minute

// rewording records a greeting or, without a draft, goes back to the standard one. The old one stays until the caller
// has chosen to keep the new.
type rewording struct {
	Draft *mailbox.Draft `cbor:"1,keyasint,omitempty"`
	// File is the draft's, once that is sealed.
	File  *sounds.File `cbor:"2,keyasint,omitempty"`
	Tries int          `cbor:"3,keyasint,omitempty"`
}

func (g *rewording) begin(w script.World, s *Session) []script.Verb {
	tenant, _ := w.Directory.Tenant(w.Tenant)
	*g = rewording{Draft: &mailbox.Draft{Box: s.box(w), ID: w.NewFile(), At: w.Now.UTC(), Greeting: true}}
	return []script.Verb{script.Commit(g.Draft.Begin(0, tenant.Quota()))}
}

func (g *rewording) next(w script.World, s *Session, last script.Outcome) []script.Verb {
	unrecorded := g.Draft != nil && g.File == nil
	switch {
	case last.Failed(), last.Of == script.Commits && !last.Result.Done:
		return g.giveUp(w, s, spoken.Failure)
	case last.Of == script.Commits && unrecorded:
		return []script.Verb{script.Play(spoken.RecordGreeting + spoken.Beep), script.Record(g.Draft.ID, longestGreeting), seal(g.Draft)}
	case last.Of == script.Commits:
		return s.home(w, spoken.Saved)
	case last.Of == script.Asks && !unrecorded:
		return []script.Verb{script.Commit(s.box(w).Read(last.Page).SetGreeting(g.File))}
	case last.Of == script.Asks && last.File.Samples == 0:
		return g.giveUp(w, s, spoken.Failure)
	case last.Of == script.Asks:
		g.File = &last.File
		return []script.Verb{script.Gather(spoken.GreetingMenu, keyWait)}
	}
	switch last.Keys {
	case "1":
		return []script.Verb{read(s.box(w).Query())}
	case "2":
		g.Tries = 0
		return []script.Verb{script.Gather(media.File(g.File.Name())+spoken.Pause+spoken.GreetingMenu, keyWait)}
	case "3":
		discard := script.Commit(g.Draft.Discard())
		return append([]script.Verb{discard}, g.begin(w, s)...)
	}
	if g.Tries++; g.Tries == maxTries || last.Keys == "*" {
		return g.giveUp(w, s, "")
	}
	return []script.Verb{script.Gather(spoken.GreetingMenu, keyWait).After(invalid(last.Keys))}
}

func (g *rewording) giveUp(w script.World, s *Session, news media.Sounds) (verbs []script.Verb) {
	if g.Draft != nil {
		verbs = append(verbs, script.Commit(g.Draft.Discard()))
	}
	return append(verbs, s.home(w, news)...)
}
