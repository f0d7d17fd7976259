package lease

import (
	"net/netip"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
)

// GrantorConfig configures a member's grantor.
type GrantorConfig struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint
	Secret   keys.Secret
	// OnEffects is given the effects of each step that has any beyond sending.
	OnEffects func(GrantorEffects)
	Dropped   *Dropped
}

// Grantor grants leases, from the first SetView on. It is for one goroutine, which calls Step whenever FD can be
// read or the Deadline has come.
type Grantor struct {
	core   *GrantorCore
	config GrantorConfig
	socket *socket[Renewal, Status]
	batch  []Received
}

// NewGrantor takes the grantor's port.
func NewGrantor(config GrantorConfig) (*Grantor, error) {
	socket, err := listen[Renewal, Status](config.Endpoint.For(ident.Grantor), config.Secret, config.Dropped)
	if err != nil {
		return nil, err
	}
	// Having the port shows that the last run is over, so the assumed lease is counted from here.
	return &Grantor{core: NewGrantorCore(config.Name, newRun(), clock.BootNow()), config: config, socket: socket}, nil
}

// FD is the socket's descriptor.
func (g *Grantor) FD() int { return g.socket.fd }

// Deadline is when the grantor next needs a Step; zero for never.
func (g *Grantor) Deadline() clock.Boot { return g.core.Deadline() }

// SetView applies fences and member changes. The first view must be no older than any that an earlier run had.
func (g *Grantor) SetView(view *cluster.View) { g.carryOut(g.core.SetView(clock.BootNow(), view)) }

// Step answers the renewals that wait, and reports what has run out.
func (g *Grantor) Step() {
	g.batch = g.batch[:0]
	g.socket.receive(func(from netip.AddrPort, r Renewal) { g.batch = append(g.batch, Received{from, r}) })
	g.carryOut(g.core.Receive(clock.BootNow(), g.batch...))
}

// Close gives up the port.
func (g *Grantor) Close() { g.socket.close() }

func (g *Grantor) carryOut(effects GrantorEffects) {
	g.socket.send(effects.Send)
	if effects.Send = nil; len(effects.Silent) > 0 || effects.Installed != 0 || len(effects.Changed) > 0 || len(effects.Loans) > 0 {
		g.config.OnEffects(effects)
	}
}
