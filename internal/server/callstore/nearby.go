package callstore

import (
	"cmp"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/registrar"
)

// farApart is the round trip between servers from which a read that needs a majority is worth a second one beside it.
const farApart = 5 * time.Millisecond

// LocateNearby may give a phone's contacts sooner than a look-up, and may never answer. They may be stale, so a call
// that goes by them must be admitted with their Premise.
func (s *Store) LocateNearby(dir directory.Directory, phone call.Phone, done func(peer.Lookup)) {
	if s.env.RoundTrip < farApart {
		return
	}
	registrar.LookupNearby(s.ledger, dir, phone.Tenant, phone.Extension, func(contacts []registrar.Contact, premise registrar.Premise) {
		s.env.Loop.Post(func() { done(peer.Lookup{Phone: phone, Contacts: contacts, Premise: premise}) })
	})
}

func (s *Store) admit(commit *ledger.Commit, premises []registrar.Premise, done func(ledger.Committed, error)) {
	command := &ledger.Admit{Commit: *commit}
	for _, premise := range premises {
		command.Phones = append(command.Phones, ledger.Phone{Path: premise.Path, Serial: premise.Serial})
	}
	ledger.Submit(s.ledger, ledger.Usual, command, via(s.env.Loop.Post, func(answer ledger.Committed, err error) {
		done(answer, cmp.Or(err, refusals[answer.Saved.Refusal]))
	}))
}
