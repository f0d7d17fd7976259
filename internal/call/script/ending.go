package script

import (
	"slices"

	"stayline/internal/call/routing"
)

// Ending returns the cause with which the script is about to hang up, if it is only saying why.
func (s *Script) Ending() (cause routing.Failure) {
	rest := slices.DeleteFunc(slices.Clone(s.Verbs), func(v Verb) bool { return v.Kind == Plays || v.Kind == Commits })
	if len(rest) == 1 && rest[0].Kind == HangsUp {
		cause = rest[0].Cause
	}
	return cause
}
