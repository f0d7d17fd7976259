package sim

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
)

// loans is what an incarnation's relay knows of addresses that are lent to standbys.
type loans struct {
	standingUntil map[netip.Addr]clock.Boot
	lent          map[netip.Addr]lease.Verdict
}

// CanStandIn implements standby.Service.
func (in *incarnation) CanStandIn() bool { return !in.world.plan.NoStandbys }

// StandIn implements standby.Service.
func (in *incarnation) StandIn(ip netip.Addr, _ ident.Epoch, until clock.Boot) error {
	_, begun := in.standingUntil[ip]
	in.standingUntil[ip] = until
	if in.world.judge.extended(in); !begun {
		in.world.outcome.StandIns++
		in.announceLoan(ip)
	}
	return nil
}

func (in *incarnation) announceLoan(ip netip.Addr) {
	in.renewer.later(in.node.drawTime+in.world.delay(packetTime), func() {
		if _, standing := in.standingUntil[ip]; standing {
			if in.open() && in.node.draws(ip) {
				in.attract(ip)
			}
			in.renewer.later(listenEvery, func() { in.announceLoan(ip) })
		}
	})
}

// StandDown implements standby.Service.
func (in *incarnation) StandDown(ip netip.Addr) {
	delete(in.standingUntil, ip)
	in.relay.Release(ip, 0)
	for _, n := range in.world.nodes { // A holder announces its addresses every second.
		if holder := n.current; holder != nil && holder.held[ip] {
			holder.renewer.later(listenEvery, func() { holder.announce(ip) })
		}
	}
}

func (in *incarnation) noteLoan(verdict lease.Verdict) {
	switch verdict.Kind {
	case lease.Lent:
		in.lent[verdict.Standby.IP] = verdict
	case lease.LoanOver:
		delete(in.lent, verdict.Standby.IP)
	default:
	}
	in.loop.Hurry(func() { in.server.Loan(verdict) })
}

// relays reports whether the incarnation holds an address or has it on loan.
func (in *incarnation) relays(ip netip.Addr) bool {
	return in.held[ip] || in.node.boot() < in.standingUntil[ip]
}

func (in *incarnation) relayed() []netip.Addr {
	ips := slices.AppendSeq(slices.Collect(maps.Keys(in.held)), maps.Keys(in.standingUntil))
	return slices.DeleteFunc(ips, func(ip netip.Addr) bool { return !in.relays(ip) })
}

// relayer returns the server to which the incarnation sends the audio for an address.
func (in *incarnation) relayer(ip netip.Addr) ident.Incarnation {
	holder := in.relay.view.Addresses[ip].Holder
	if loan := in.lent[ip]; loan.Incarnation == holder {
		return loan.Standby.Server
	}
	return holder
}

// hangStore keeps both logs from answering, as an election on slow disks does. Leases go on.
func (f *faults) hangStore(d time.Duration) {
	w := f.world
	w.store.stalled, f.times = max(w.store.stalled, w.now+d), append(f.times, w.now)
	f.noteBlow(span{w.now, w.now + d + recoveryTime}, w.nodes...)
	f.repair(d, func() {})
}
