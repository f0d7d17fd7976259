package node

import (
	"net/netip"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/lease"
)

// CanStandIn implements standby.Service. Only the packet ring gets the audio of an address that is on no interface.
func (in *incarnation) CanStandIn() bool {
	_, floats := in.mover.(address.Ahead)
	return floats && in.relay.Engine() == config.EngineRing
}

// StandIn implements standby.Service. The address is drawn under the epoch that its heir will have, so a Hold goes on from there.
func (in *incarnation) StandIn(ip netip.Addr, epoch ident.Epoch, until clock.Boot) error {
	err := in.borrower.borrow(ip, until)
	if err == nil {
		in.network().StandIn(ip, epoch+1)
	}
	return err
}

// limitLoan tells the kernel and the relay when a loan ends.
func (in *incarnation) limitLoan(ip netip.Addr, until clock.Boot) error {
	until, err := in.gate.Borrow(ip, until)
	if err != nil {
		return err
	}
	return in.relay.StandIn(ip, until)
}

// StandDown implements standby.Service.
func (in *incarnation) StandDown(ip netip.Addr) {
	in.borrower.end(ip)
	in.relay.StandDown(ip)
	in.network().Abandon(ip)
}

// onLoan does not make the other servers' audio wait for the loop.
func (in *incarnation) onLoan(verdict lease.Verdict) {
	switch verdict.Kind {
	case lease.Lent:
		in.relay.Lend(verdict.Standby.IP, verdict.Incarnation, verdict.Standby.Server)
	case lease.LoanOver:
		in.relay.Lend(verdict.Standby.IP, verdict.Incarnation, 0)
	default:
	}
	in.loop.Hurry(func() { in.server.Loan(verdict) })
}
