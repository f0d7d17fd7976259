package voicemail_test

import (
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

func TestNoFileIsMadeOfACallWhoseSoundStillWaitsOnAServer(t *testing.T) {
	s := newSite(t, nil)
	announce := func(server ident.NodeName, calls ...ident.CallID) {
		must(s.Commit(t.Context(), notes.Txn{Put: []notes.Note{sounds.Waiting{At: s.now(), Calls: calls}.Note(server)}}))
	}
	returns, gone := s.call("acme").speak().markEnd(), s.call("acme").speak().markEnd()
	announce("a", returns.draft.ID.Call)
	announce("b", gone.draft.ID.Call)
	returns.hangUp()
	gone.hangUp()
	for range 2 { // They would have been made by then.
		other := s.call("acme").speak().markEnd()
		other.hangUp()
		other.heard()
	}
	returns.speak().markEnd()
	announce("a")
	returns.heard()
	s.ahead.Store(int64(sounds.WaitingLasts))
	gone.heard()
}
