package site

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/trace"
)

// ReadLoans reads from a member's log what it has lent to standbys.
func ReadLoans(path string, member ident.NodeName) (loans []judge.Loan, err error) {
	lines, err := readLog[struct {
		Address      netip.Addr
		Standby      ident.NodeName
		Since, Until time.Time
	}](path, "address lent")
	for _, l := range lines {
		loans = append(loans, judge.Loan{Member: member, Standby: l.Standby, IP: l.Address, From: trace.At(l.Since), To: trace.At(l.Until)})
	}
	return loans, err
}
