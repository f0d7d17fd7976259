package takeover

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/server/callstore"
	"stayline/internal/server/plan"
	"stayline/internal/sip/txn"
)

// keptLosses is more than can come between two saves of a call.
const keptLosses = 32

// loss is one fenced incarnation that is still in the view.
type loss struct {
	account   cluster.Takeover
	addresses []netip.Addr // What it held.
	// inherited has the losses by which it came to hold some of those, which this server may be too young to have seen.
	inherited []call.Lapse
	lastAlive time.Time
	// relayedUntil is set if it kept its way to the ends. It then carried audio until its last renewal, or else until it was fenced.
	relayedUntil time.Time
	unlisted     []func() // What waits for the first list of its calls.
	quiet        bool
	listing      bool
	// taken is the share of the last list that was taken. It is nil if all has to be reopened.
	taken *plan.Share
	// inheriting holds the calls that this server has listed as its share, until their claims are settled.
	inheriting map[ident.CallID]bool
	resweep    loop.Timer
	accounted  int // The calls and addresses in the account as last written; -1 before that.
}

// Quiet says that a majority of grantors have applied the incarnation's fence and that their grants have run
// out. Only then may a survivor act on what it had.
func (t *Takeover) Quiet(inc ident.Incarnation) {
	if inc == t.Self || t.View.Fenced(inc) && t.lost[inc] == nil {
		return
	}
	if l := t.lossOf(inc); !l.quiet {
		l.quiet, l.account.QuietAt = true, t.Now()
		t.noteLoans(l)
		t.Reconcile()
	}
}

// IsQuiet reports whether a survivor may act on what the server had.
// It also waits for the fence in the server's own view, so that whatever it lists is at or after the fence.
func (t *Takeover) IsQuiet(inc ident.Incarnation) bool {
	return t.lost[inc] != nil && t.lost[inc].quiet && t.View.Fenced(inc)
}

func (t *Takeover) lossOf(inc ident.Incarnation) *loss {
	if t.lost[inc] == nil {
		t.lost[inc] = &loss{accounted: -1, inheriting: map[ident.CallID]bool{}, account: cluster.Takeover{
			Lost: inc, Survivor: t.Self, SurvivorName: t.Name, Lease: t.Lease,
		}}
	}
	return t.lost[inc]
}

// NoteFences is called for each new view. It opens a loss for each server that is newly fenced, and closes that of each
// that has been removed.
func (t *Takeover) NoteFences() {
	for _, server := range t.View.SortedServers() {
		if !server.Fenced || server.Incarnation == t.Self {
			continue
		}
		if l := t.lossOf(server.Incarnation); l.account.FencedAt.IsZero() {
			l.account.LostName, l.account.FencedAt = server.Name, t.Now()
			report := t.reported[server.Incarnation]
			l.account.ReportedAt, l.account.Unheard = cmp.Or(report.at, t.Now()), report.unheard
			if report.unheard == 0 && !server.HeardAt.IsZero() {
				l.account.Unheard = max(0, l.account.ReportedAt.Sub(server.HeardAt))
			}
			if ((server.Asked || server.Standing.SetAside()) && l.account.Unheard == 0 || report.unheard > 0) && !server.Ends.Silent() {
				l.relayedUntil = l.account.ReportedAt.Add(-l.account.Unheard)
			}
			for _, address := range t.View.SortedAddresses() {
				if address.Holder == server.Incarnation || address.From == server.Incarnation {
					l.addresses = append(l.addresses, address.IP)
				}
				if at := address.Handover.At; address.Holder == server.Incarnation && !address.Planned && !at.IsZero() {
					l.inherited = append(l.inherited, call.Lapse{IP: address.IP, Outage: call.Outage{From: at, To: at}})
				}
			}
			t.recent = append(t.recent[max(0, len(t.recent)-keptLosses+1):], l)
			t.fenceLedger(server.Incarnation)
			t.do.Fenced(server.Incarnation)
			t.Log.Warn("server fenced", "server", server.Name, "fenced_incarnation", server.Incarnation)
		}
	}
	maps.DeleteFunc(t.reported, func(inc ident.Incarnation, _ report) bool { return t.View.Fenced(inc) })
	for _, inc := range slices.Sorted(maps.Keys(t.lost)) {
		if _, listed := t.View.Servers[inc]; !listed && inc <= t.View.Last {
			t.listed(t.lost[inc])
			t.writeAccount(t.lost[inc])
			delete(t.lost, inc)
			delete(t.final, inc)
		}
	}
}

func (t *Takeover) writeAccount(l *loss) {
	account := l.account
	// Grantors that have restarted, as after an outage, do not know when it stopped. Its heartbeat does, but less exactly.
	if idle := account.ReportedAt.Sub(l.lastAlive); !l.lastAlive.IsZero() && idle > account.Unheard+callstore.HeartbeatEvery {
		account.Unheard = idle
	}
	if taken := account.Calls + account.Addresses; taken > 0 && taken != l.accounted {
		l.accounted = taken
		t.Log.Info("took over", "server", account.LostName, "calls", account.Calls, "addresses", account.Addresses,
			"claimed_after_ms", cmp.Or(account.ClaimedAt, account.AddressesAt).Sub(account.ReportedAt).Milliseconds())
		t.do.Record(account)
	}
}

// Active reports whether any lost server is still in the view.
func (t *Takeover) Active() bool { return len(t.lost) > 0 }

// ReportedAt returns when a quiet server was reported.
func (t *Takeover) ReportedAt(inc ident.Incarnation) time.Time { return t.lost[inc].account.ReportedAt }

// FencedAt returns when this server saw the other's fence, or zero.
func (t *Takeover) FencedAt(inc ident.Incarnation) time.Time {
	if l := t.lost[inc]; l != nil {
		return l.account.FencedAt
	}
	return time.Time{}
}

// Inherited says that this server has begun to hold an address.
func (t *Takeover) Inherited(ip netip.Addr) {
	if l := t.lossAt(ip); l != nil {
		l.account.Addresses++
		l.account.AddressesAt = t.Now()
	}
}

// AwaitList reports whether the address's holder was lost and its calls are not listed yet. If so, it runs then once they are.
func (t *Takeover) AwaitList(ip netip.Addr, then func()) bool {
	l := t.lossAt(ip)
	if l == nil || !l.account.ListedAt.IsZero() {
		return false
	}
	l.unlisted = append(l.unlisted, then)
	return true
}

// LastAlive returns when the address's holder last worked, if it was lost. The list of its calls tells.
func (t *Takeover) LastAlive(ip netip.Addr) (at time.Time, lost bool) {
	if l := t.lossAt(ip); l != nil {
		return l.lastAlive, true
	}
	return time.Time{}, false
}

// RelayedUntil returns until when the address's lost holder is known to have carried audio, or zero.
func (t *Takeover) RelayedUntil(ip netip.Addr) time.Time {
	if l := t.lossAt(ip); l != nil {
		return l.relayedUntil
	}
	return time.Time{}
}

// lossAt returns the first of the lost servers that held the address, or nil.
func (t *Takeover) lossAt(ip netip.Addr) (first *loss) {
	for inc, l := range t.lost {
		if slices.Contains(l.addresses, ip) && (first == nil || inc < first.account.Lost) {
			first = l
		}
	}
	return first
}

// listed releases what waited for the loss's first list, to run after the audio has been reopened.
func (t *Takeover) listed(l *loss) {
	l.account.ListedAt = cmp.Or(l.account.ListedAt, t.Now())
	for _, f := range l.unlisted {
		t.Loop.Post(f)
	}
	l.unlisted = nil
}

// stoppedAt returns when the server stopped working, between its last heartbeat and the one that never came. Its last
// renewal tells when, unless its lease outlasted its work. The middle then halves the error.
func (l *loss) stoppedAt(heartbeat time.Time, write time.Duration) time.Time {
	renewed := l.account.ReportedAt.Add(-l.account.Unheard)
	if l.account.Unheard == 0 || renewed.Sub(heartbeat) > callstore.HeartbeatEvery+write {
		return heartbeat.Add(callstore.HeartbeatEvery / 2)
	}
	// Unheard is by a grantor's clock. Beyond that error, it wrote the heartbeat on waking, before it saw that its lease was over.
	if heartbeat.Sub(renewed) > txn.T1+lease.ClockError(l.account.Unheard) {
		return renewed
	}
	return heartbeat.Add(max(0, renewed.Sub(heartbeat)))
}

// Lapses returns the times in which addresses lay with a lost server. A call's owner may have been lost before it had
// saved one, so its heir must know them too.
func (t *Takeover) Lapses(ips []netip.Addr) (lapses []call.Lapse) {
	for _, l := range t.recent {
		for _, lapse := range l.inherited {
			if slices.Contains(ips, lapse.IP) {
				lapses = append(lapses, lapse)
			}
		}
		for _, ip := range l.addresses {
			if slices.Contains(ips, ip) {
				from := cmp.Or(l.lastAlive, l.account.ReportedAt.Add(-l.account.Unheard))
				lapses = append(lapses, call.Lapse{IP: ip, Outage: call.Outage{From: from, To: l.account.FencedAt}})
			}
		}
	}
	return lapses
}
