package api

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

// Member is one member of the store.
type Member struct {
	Name         ident.NodeName `json:"name"`
	Endpoint     string         `json:"endpoint"`
	Role         string         `json:"role" enum:"leader,follower,down,joining,leaving"`
	LeadsLedger  bool           `json:"leads_ledger,omitempty" doc:"It leads the ledger. That is the root's leader, but for 2 s after an election."`
	LacksRecords string         `json:"lacks_records,omitempty" doc:"Why a member that is up does not hold every call record."`
}

// Identity tells clusters apart.
type Identity struct {
	ID     string      `json:"id" doc:"The same for all nodes that share a secret."`
	Level  level.Level `json:"level" doc:"The cluster's level."`
	Others []string    `json:"others,omitempty" doc:"The id that a cluster would have if it were founded with any later secret of this one."`
}

// SharesASecret reports whether two clusters have ever had the same one.
func (i Identity) SharesASecret(other Identity) bool {
	return slices.ContainsFunc(append([]string{i.ID}, i.Others...), func(id string) bool { return id == other.ID || slices.Contains(other.Others, id) })
}
