package takeover

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip/txn"
)

// withLoans names as heirs the standbys that have the audio, since any other would have to wait for their loans to end.
func (t *Takeover) withLoans(inc ident.Incarnation, heirs []cluster.Heir) []cluster.Heir {
	for i, heir := range heirs {
		if l := t.Loans[heir.IP]; l.Holder == inc && l.Standby.Epoch == heir.Epoch && t.View.Live(l.Standby.Server) {
			heirs[i] = l.Standby.Heir()
		}
	}
	return heirs
}

// noteLoans is called when a loss's addresses pass to their heirs. It dates the return of the audio, if standbys have had them all.
func (t *Takeover) noteLoans(l *loss) {
	var last time.Time
	for _, ip := range l.addresses {
		lent := t.Loans[ip]
		if lent.Holder != l.account.Lost {
			return
		}
		last = txn.Latest(last, lent.Since)
	}
	l.account.LentAt = last
}

// LentAt returns since when standbys have carried the audio of those addresses whose holders are lost. It is zero if one
// had no standby, or none is lost.
func (t *Takeover) LentAt(ips ...netip.Addr) (last time.Time) {
	for _, ip := range ips {
		switch l := t.lossAt(ip); {
		case l == nil:
		case l.account.LentAt.IsZero():
			return time.Time{}
		default:
			last = txn.Latest(last, l.account.LentAt)
		}
	}
	return last
}
