package relay

import (
	"maps"
	"net/netip"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// A standby has a lost holder's address on loan until the store has the fence. It relays like a holder, but only until
// the loan's end, and it reports nothing: the address's epoch has not changed, and is not its own.

// loan is what every relay knows of one.
type loan struct {
	holder, standby ident.Incarnation
}

// Lend sends the audio for a lost holder's address to its standby, for as long as the view shows that holder. Without a
// standby it undoes that.
func (r *Relay) Lend(ip netip.Addr, holder, standby ident.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := (loan{holder, standby}); r.loans[ip] != l {
		if r.loans == nil {
			r.loans = map[netip.Addr]loan{}
		}
		r.loans[ip] = l
		maps.DeleteFunc(r.loans, func(_ netip.Addr, l loan) bool { return l.standby == 0 })
		r.publishPlaces(ip)
	}
}

// relayer returns the server that relays an address's audio.
func (r *Relay) relayer(address cluster.Address) ident.Incarnation {
	if l, lent := r.loans[address.IP]; lent && l.holder == address.Holder {
		return l.standby
	}
	if r.lapsed[address.Holder] {
		return 0
	}
	return address.Holder
}

// StandIn is Hold until a time, which a later call may move. Hold makes it last.
func (r *Relay) StandIn(ip netip.Addr, until clock.Boot) error { return r.hold(ip, until) }

// extend moves the end of a loan, or takes it away.
func (r *Relay) extend(ip netip.Addr, until clock.Boot) {
	if t := r.tenures[ip]; t.until != 0 {
		t.until = until
		r.tenures[ip] = t
		r.publishPlaces(ip)
	}
}

// StandDown ends what StandIn began, and forgets the address's anchors.
func (r *Relay) StandDown(ip netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tenures[ip].until == 0 {
		return
	}
	r.tenures[ip] = tenure{since: r.now()}
	r.publishPlaces(ip)
	for a := range r.anchors.On(ip) {
		r.discard(a)
	}
}

// onLoan reports whether an anchor's news must wait until its address is held for good.
func (r *Relay) onLoan(a *anchor) bool {
	p := r.routes.Load().place(a.at.Addr())
	return p != nil && p.until != 0
}

// mayRelay reports whether a place is this server's for good, or its loan still runs. In that case the worker sends
// nothing that it has gathered once the loan is over.
func (w *worker) mayRelay(p *place) bool {
	if p == nil || p.until == 0 {
		return true
	}
	if clock.BootNow() >= p.until {
		return false
	}
	if w.lentUntil == 0 || p.until < w.lentUntil {
		w.lentUntil = p.until
	}
	return true
}
