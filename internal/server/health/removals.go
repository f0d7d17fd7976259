package health

import (
	"cmp"
	"net/netip"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

// RemovalsConfig is what a Removals needs.
type RemovalsConfig struct {
	*part.Env
	Outages *Outages
	// Missing returns the last time in which an address was off its interface while it was held. That has no end while it lasts.
	Missing func(netip.Addr) (from, to time.Time)
	// Tell tells this server's own calls.
	Tell func(call.Unreached)
}

// Removals is the account of when a held address was off its interface, because it had expired or was deleted.
// The ends on it then have an outage of which no fence or move tells.
type Removals struct {
	RemovalsConfig
	told map[netip.Addr]call.Outage // The last that was long enough to matter.
}

// NewRemovals returns a Removals that has told of nothing.
func NewRemovals(cfg RemovalsConfig) *Removals {
	return &Removals{RemovalsConfig: cfg, told: map[netip.Addr]call.Outage{}}
}

// Check must be called every ProbeEvery. It tells every server's calls of a removal once that is over.
func (r *Removals) Check() {
	if !r.Outages.Leased() { // An heir may have served the address all the while.
		return
	}
	for _, address := range r.View.SortedAddresses() {
		ip := address.IP
		if from, to := r.Missing(ip); to.Sub(from) >= slowDraw && to.After(r.told[ip].To) {
			r.told[ip] = call.Outage{From: from, To: to}
			event := call.Unreached{IPs: []netip.Addr{ip}, Since: from, Until: to, Audio: call.AudioInDoubt}
			tellOthers(r.Env, peer.Message{Undrawn: &event})
			r.Tell(event)
		}
	}
}

// Before returns the removal in which earlier copies of a message may have been lost, if it arrived at the given time.
func (r *Removals) Before(ip netip.Addr, at time.Time) call.Outage {
	from, to := r.Missing(ip)
	for _, o := range []call.Outage{{From: from, To: cmp.Or(to, at)}, r.told[ip]} {
		if !o.From.IsZero() && o.From.Before(at) && o.To.Sub(o.From) >= slowDraw && at.Sub(o.To) < txn.T2+txn.T1 {
			return o
		}
	}
	return call.Outage{}
}

// Until returns when an address was last missing, or zero.
func (r *Removals) Until(ip netip.Addr) time.Time {
	if from, to := r.Missing(ip); !from.IsZero() {
		return cmp.Or(to, r.Now())
	}
	return r.told[ip].To
}
