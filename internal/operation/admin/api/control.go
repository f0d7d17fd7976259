package api

import "stayline/internal/base/ident"

// NewCall asks for a call.
type NewCall struct {
	Tenant string `json:"tenant,omitempty" doc:"A tenant's token needs none."`
	From   string `json:"from" doc:"The extension of the phone that is rung first."`
	To     string `json:"to" doc:"What that phone would dial."`
}

// PlacedCall answers a NewCall.
type PlacedCall struct {
	ID ident.CallID `json:"id"`
}

// BlindTransfer asks for one.
type BlindTransfer struct {
	Party string `json:"party,omitempty" doc:"The extension of the phone that gives the call away. It is needed only if the call has two of the tenant's."`
	To    string `json:"to" doc:"What that phone would dial."`
}
