package node

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/transport"
)

// backupPatience is how long a message to a phone waits for a backup server which is slow but not fenced, unless
// the lease is long.
const backupPatience = 80 * time.Millisecond

// openSIP starts the transport, and the marks by which its connections outlive this server.
func (in *incarnation) openSIP(closers *[]func()) (err error) {
	cfg := in.node.cfg
	in.marks = in.node.shelf.Start(in.ctx, marks.Config{
		Self: in.self, Store: in.session, Leased: in.gate.Open, Log: in.log,
		Patience: max(backupPatience, cfg.Lease/2),
	})
	defer func() { *closers = append(*closers, in.marks.Close) }() // After the transport, which uses it.

	settings := transport.Config{
		SIP: cfg.SIP, Floating: cfg.Addresses.Mode != config.ModeFixed, Gate: in.gate, LetReset: in.gate.LetReset, Drawn: in.Drawn,
		Turns: in.turns, OnMessage: in.onSIP, OnFlowFailed: in.onFlowFailed, Log: in.log,
		OnDialledLost: func(flow sip.Flow) { in.loop.Post(func() { in.trunks.ConnectionLost(flow) }) },
		IsCarrier:     func(flow sip.Flow) bool { return in.guard.IsCarrier(in.directory(), flow) },
		Unserved:      func(ip netip.Addr) bool { return in.mover.Fault(ip) != nil },
		Listens:       in.carrierListens,
		Returned:      func(address cluster.Address) bool { return in.view.Returned(address) },
		CutOff:        func() bool { return in.node.view.Load().Servers[in.self.Incarnation].CutOff() },
		// It goes by the address and not by this node's mode: a holder that sent without marks would leave stale ones behind.
		Backups: func(ctx context.Context, address cluster.Address) transport.Backup {
			if address.Fixed {
				return nil
			}
			return in.marks.Hold(ctx, address)
		},
	}
	if in.transport, err = transport.Start(in.ctx, settings); err == nil {
		*closers = append(*closers, in.transport.Close)
	}
	return err
}

// undelivered implements holder.Undelivered. A fixed address has no marks, so without sockets it has no connections.
func (in *incarnation) undelivered(ip netip.Addr, of []ident.CallID, urgent bool, done func(map[ident.CallID]bool)) {
	if in.unopened[ip].Fixed {
		done(nil)
		return
	}
	in.transport.Undelivered(ip, of, urgent, done)
}

// carrierListens reports whether a trunk's host answers its probes over connections that we open.
func (in *incarnation) carrierListens(ip netip.Addr) bool {
	answers := func(host cluster.TrunkHost) bool { return host.Remote.Addr() == ip && host.Health == cluster.HostUp }
	for name, trunk := range in.node.view.Load().Trunks {
		if slices.ContainsFunc(trunk.Hosts, answers) {
			if spec, _ := in.directory().Trunk(name); sip.ParseTransport(spec.Transport).Reliable() {
				return true
			}
		}
	}
	return false
}
