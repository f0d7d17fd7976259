package lease

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
)

// HolderConfig configures an incarnation's holder.
type HolderConfig struct {
	Incarnation ident.Incarnation
	Endpoint    ident.Endpoint // Renewals leave from its IP address.
	Secret      keys.Secret
	Lease       time.Duration // The shortest.
	// Extend moves the gate's deadline. It is called before the verdict that follows from it.
	Extend    func(clock.Boot)
	OnVerdict func(Verdict)
	// OnExcuse is given the sealed messages of HolderCore.Excuse whenever they change.
	OnExcuse func(Datagrams)
	Dropped  *Dropped
}

// Datagrams has one for each grantor.
type Datagrams map[netip.AddrPort][]byte

// Holder keeps one incarnation's lease, from the first SetView on. It is for one goroutine, which calls Step
// whenever FD can be read or the Deadline has come.
type Holder struct {
	*HolderCore
	// Withhold keeps renewals from being sent, so that the lease runs out.
	Withhold bool

	config HolderConfig
	socket *socket[Status, Renewal]
	runs   []Run // Of the grantors, as the last excuses name them.
}

// NewHolder opens a holder's socket.
func NewHolder(config HolderConfig) (*Holder, error) {
	if config.Lease < Min || config.Lease > Max {
		return nil, fmt.Errorf("a lease of %v is outside %v to %v", config.Lease, Min, Max)
	}
	socket, err := listen[Status, Renewal](netip.AddrPortFrom(config.Endpoint.Addr(), 0), config.Secret, config.Dropped)
	if err != nil {
		return nil, err
	}
	return &Holder{HolderCore: NewHolderCore(config.Incarnation, newRun(), config.Lease), config: config, socket: socket}, nil
}

// FD is the socket's descriptor.
func (h *Holder) FD() int { return h.socket.fd }

// SetView gives the member list and the fences. Views must come in order.
func (h *Holder) SetView(view *cluster.View) { h.carryOut(h.HolderCore.SetView(clock.BootNow(), view)) }

// Step takes the grantors' answers, and renews if that is due.
func (h *Holder) Step() {
	h.socket.receive(func(_ netip.AddrPort, s Status) { h.carryOut(h.Receive(clock.BootNow(), s)) })
	h.carryOut(h.Tick(clock.BootNow()))
	if !slices.EqualFunc(h.runs, h.grantors, func(run Run, g grantorState) bool { return run == g.last.GrantorRun }) {
		sealed := Datagrams{}
		h.runs = nil
		for _, m := range h.Excuse() {
			h.runs, sealed[m.To] = append(h.runs, m.Message.GrantorRun), slices.Clone(h.socket.seal(m.Message))
		}
		h.config.OnExcuse(sealed)
	}
}

// NextRenewal changes with each renewal.
func (h *Holder) NextRenewal() clock.Boot { return h.renewAt }

// Surrender tells the grantors not to wait for the lease to run out. The gate must be closed for good.
func (h *Holder) Surrender() { h.socket.send(h.HolderCore.Surrender()) }

// Close closes the socket.
func (h *Holder) Close() { h.socket.close() }

func (h *Holder) carryOut(effects HolderEffects) {
	if !h.Withhold {
		h.socket.send(effects.Send)
	}
	if effects.Extend != 0 {
		h.config.Extend(effects.Extend)
	}
	for _, verdict := range effects.Verdicts {
		h.config.OnVerdict(verdict)
	}
}
