package part

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
)

// Loan is an address that the grantors have lent to a standby, because its holder's lease has run out.
type Loan struct {
	Holder  ident.Incarnation
	Standby cluster.Standby
	Since   time.Time
}

// NoteLoan takes the verdicts Lent and LoanOver.
func (e *Env) NoteLoan(verdict lease.Verdict) {
	ip := verdict.Standby.IP
	switch known := e.Loans[ip].Holder == verdict.Incarnation && e.Loans[ip].Standby == verdict.Standby; {
	case verdict.Kind == lease.Lent && !known:
		if e.Loans == nil {
			e.Loans = map[netip.Addr]Loan{}
		}
		e.Loans[ip] = Loan{verdict.Incarnation, verdict.Standby, e.Now()}
	case verdict.Kind == lease.LoanOver && known:
		delete(e.Loans, ip)
	}
}
