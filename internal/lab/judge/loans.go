package judge

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/trace"
)

// Loan is a stretch in which one member lent an address to a standby.
type Loan struct {
	Member  ident.NodeName `json:"member"`
	Standby ident.NodeName `json:"standby"`
	IP      netip.Addr     `json:"ip"`
	From    trace.Time     `json:"from"`
	To      trace.Time     `json:"to"`
}

// onLoan reports whether a majority had lent the sender its source at an emission's last packet. It also returns the
// latest start and end of any such loan before that.
func (j *judge) onLoan(emission Emission) (lent bool, began, ended trace.Time) {
	var lenders []ident.NodeName
	for _, loan := range j.observed.Loans {
		if loan.IP != emission.Source || loan.Standby != emission.Node || loan.From > emission.To {
			continue
		}
		if began = max(began, loan.From); loan.To < emission.To {
			ended = max(ended, loan.To)
		} else if !slices.Contains(lenders, loan.Member) {
			lenders = append(lenders, loan.Member)
		}
	}
	return len(lenders) > j.scenario.StoreMembers/2, began, ended
}

// relayedOn is how long P3 lets a holder relay audio after its hand-over.
const relayedOn = time.Second

// inherited reports whether the sender of an emission has held its source since a time or until just before, or is the next to. An heir
// serves an address before the store shows that.
func (j *judge) inherited(emission Emission, since trace.Time) bool {
	for _, held := range j.history.addresses[emission.Source] {
		if held.node == emission.Node && (held.from >= since || held.from <= emission.To && emission.To.Add(-relayedOn) < held.to) {
			return true
		}
		if held.from > emission.To.Add(historyLag) {
			break
		}
	}
	return false
}
