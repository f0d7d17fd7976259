package call

import (
	"slices"
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// shares are the times in which other tenants than the call's own have had it. Each second counts once for a tenant,
// however many legs that has, and in the call that those were in at the time.
type shares struct {
	// Whole says that every owner has kept them.
	Whole bool    `cbor:"1,keyasint,omitempty"`
	List  []share `cbor:"2,keyasint,omitempty"`
}

type share struct {
	Tenant string   `cbor:"1,keyasint"`
	Time   timeline `cbor:"2,keyasint"`
}

// share notes that a tenant had the call for a time, by a leg or by a script.
func (b *billing) share(tenant string, from, to time.Time) {
	if tenant == b.Record.Tenant || !to.After(from) {
		return
	}
	i := slices.IndexFunc(b.Shares.List, func(s share) bool { return s.Tenant == tenant })
	if i < 0 {
		i, b.Shares.List = len(b.Shares.List), append(b.Shares.List, share{Tenant: tenant})
	}
	b.Shares.List[i].Time.add(Outage{From: from, To: to})
}

// shareLeg is share for a leg that has ended, or goes on in another call.
func (b *billing) shareLeg(l *leg.Leg, until time.Time) {
	if l.Life.Answered() {
		b.share(l.Party.Tenant, txn.Latest(l.Life.Start(), l.Place.JoinedAt), until)
	}
}

// close puts them into an answered call's record.
func (all shares) close(r *records.Record, silence *timeline) {
	for _, s := range all.List {
		if reached := r.ReachedAt(s.Tenant); reached != nil && all.Whole {
			reached.AnsweredAt = txn.Earliest(txn.Latest(s.Time.spans()[0].From, *r.AnsweredAt), r.EndedAt).UTC()
			reached.BillableMS = s.Time.within(*r.AnsweredAt, r.EndedAt).Milliseconds()
			for _, had := range s.Time.spans() {
				reached.SilentMS += silence.within(txn.Latest(had.From, *r.AnsweredAt), txn.Earliest(had.To, r.EndedAt)).Milliseconds()
			}
		}
	}
}
