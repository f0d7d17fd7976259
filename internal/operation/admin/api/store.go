package api

import "stayline/internal/base/ident"

// Member is one member of the store.
type Member struct {
	Name         ident.NodeName `json:"name"`
	Endpoint     string         `json:"endpoint"`
	Role         string         `json:"role" enum:"leader,follower,down,joining,leaving"`
	LeadsLedger  bool           `json:"leads_ledger,omitempty" doc:"It leads the ledger. That is the root's leader, but for 2 s after an election."`
	LacksRecords string         `json:"lacks_records,omitempty" hidden:"true" doc:"Why a member that is up does not hold every call record."`
}

// Identity tells clusters apart.
type Identity struct {
	ID string `json:"id" doc:"The same for all nodes that share a secret."`
}
