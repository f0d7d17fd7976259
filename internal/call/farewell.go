package call

import (
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/records"
)

// Farewell tells the followers of each of a call's tenants that it has ended, when nothing but its summary can be read.
func Farewell(env *Env, id ident.CallID, summary cluster.CallSummary, cause string) (txns []notes.Txn) {
	for _, seen := range append([]cluster.CallSummary{summary}, summary.Others...) {
		c := &call{}
		c.Record = records.Record{ID: id, Tenant: seen.Tenant, From: seen.From, To: seen.To, StartedAt: seen.StartedAt}
		if s := c.newStep(env); !s.outlives(seen.Tenant) && s.logsOf(seen.Tenant) != nil {
			s.addEvent(&txns, fact{Is: live, Tenant: seen.Tenant}, told[live][1], cause)
		}
		cause = "" // Only its own tenant is told that.
	}
	return txns
}
