package callstore

import (
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
)

// MaxClaims is more than a share usually has. It bounds the answer, which holds each call's value.
const MaxClaims = 4096

// Claim replaces a call's ownership record, if that is still at the serial of Was.
type Claim struct{ Was, Owned cluster.Owned }

// Claimed is the outcome of a Claim.
type Claimed struct {
	Won     bool
	Version Version
	Value   []byte
	Machine call.Machine // Decoded from Value.
	Err     error        // It was won, but its stored value is unreadable.
}

// Claim takes and reads the calls in one step. Each is won or lost by itself. After an error none is won,
// though the ledger may have applied the claim.
func (s *Store) Claim(claims []Claim, done func([]Claimed, error)) {
	command := ledger.Claim{Seen: s.env.View.Rev, Bids: make([]ledger.Bid, len(claims))}
	for i, claim := range claims {
		command.Bids[i] = ledger.Bid{ID: claim.Was.ID, Serial: claim.Was.Serial, Via: claim.Owned.Via, LastAlive: claim.Owned.LastAlive}
	}
	ledger.Submit(s.ledger, ledger.Urgent, &command, via(s.env.Loop.Hurry, func(answer ledger.Claimed, err error) {
		outcomes := make([]Claimed, len(claims))
		for i, value := range answer.Values {
			if outcome := &outcomes[i]; value != nil && err == nil {
				stored := new(parts)
				outcome.Won, outcome.Version = true, Version{answer.Serial, stored}
				if outcome.Value, stored.value, outcome.Err = s.sealer.read(claims[i].Was.ID, value); outcome.Err == nil {
					outcome.Machine, outcome.Err = call.Decode(outcome.Value)
				}
			}
		}
		done(outcomes, err)
	}))
}
