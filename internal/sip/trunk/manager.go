// Package trunk looks after the carriers. Each trunk is pinned to a service address, and that address's holder
// owns it under an epoch of its own: it resolves the carrier's hosts, probes them and keeps the registration.
// What it learns goes into the trunk's record, from which every server places calls.
package trunk

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/store"
)

// Resolver finds the addresses of a SIP host, best first. done may be called from any goroutine.
type Resolver interface {
	Resolve(host string, transport sip.Transport, done func([]netip.AddrPort, error))
}

// Config is what a Manager needs.
type Config struct {
	Loop     loop.Loop
	Store    store.Session
	Self     ident.Incarnation
	SIP      config.SIP
	Guard    *auth.Guard // It is told the carriers' addresses.
	Send     func(sip.Packet)
	Resolver Resolver // Asked only about names, not IP addresses.
	// Wake has a call whose turn has come take a step, and reports whether this server still runs it.
	Wake      func(ident.CallID) bool
	SendTurns func(to ident.Incarnation, message Turns)
	Rand      *rand.Rand
	Log       *slog.Logger
}

// Manager is one incarnation's part in running the trunks. Its methods are called on its loop.
type Manager struct {
	cfg        Config
	view       *cluster.View
	dir        directory.Directory // Nil until the first Update.
	held       map[netip.Addr]cluster.Address
	lines      map[string]*line
	waiting    map[string]*exchange // By branch.
	paces      map[string]*pace
	borrowing  loop.Timer
	challenged map[string]challenged
	pulsed     map[string]*pulsed
	paused     bool
}

// New returns a manager that owns nothing yet.
func New(cfg Config) *Manager {
	return &Manager{
		cfg: cfg, view: &cluster.View{}, held: map[netip.Addr]cluster.Address{},
		lines: map[string]*line{}, waiting: map[string]*exchange{},
		paces: map[string]*pace{}, challenged: map[string]challenged{}, pulsed: map[string]*pulsed{},
	}
}

// Update is called whenever the view or the directory has changed.
func (m *Manager) Update(view *cluster.View, dir directory.Directory) {
	m.view, m.dir = view, dir
	hosts := make(map[string][]netip.AddrPort, len(view.Trunks))
	for name, record := range view.Trunks {
		for _, host := range record.Hosts {
			hosts[name] = append(hosts[name], host.Remote)
		}
	}
	m.cfg.Guard.SetHosts(hosts)
	m.reconcile()
}

// Hold says that this server holds the address and that its last holder is quiet. It is repeated when the
// address's revision changes.
func (m *Manager) Hold(address cluster.Address) {
	if m.held[address.IP].Epoch != address.Epoch {
		m.Release(address.IP)
	}
	m.held[address.IP] = address
	m.reconcile()
}

// Release gives up the address's trunks in silence: their registrations go on under the next holder.
func (m *Manager) Release(ip netip.Addr) {
	delete(m.held, ip)
	for _, l := range m.lines {
		if l.ip == ip {
			l.stop()
		}
	}
}

// reconcile starts a line for each trunk that is ours to run, and tells every line what is wanted of it.
func (m *Manager) reconcile() {
	if m.dir == nil {
		return
	}
	pins := choosePins(m.view, m.dir.Trunks())
	names := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(pins)), maps.Keys(m.view.Trunks)), maps.Keys(m.lines))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		record := m.view.Trunks[name]
		record.Name = name
		if _, known := m.view.Addresses[record.IP]; !known {
			record.IP = pins[name]
		}
		l := m.lines[name]
		if l != nil && !l.writing && record.Rev > l.stored.Rev {
			l.stop() // Someone else has written the record.
			l = nil
		}
		if _, ours := m.held[record.IP]; l == nil && ours {
			l = newLine(m, record)
			m.lines[name] = l
		}
		if l != nil {
			l.wanted, _ = m.dir.Trunk(name)
			l.wanted.Register = l.wanted.Register && (!l.wanted.Disabled || l.awaitsCallBack()) // So the carrier sends its calls elsewhere.
			l.pin = cmp.Or(pins[name], l.ip)
			l.advance()
		}
	}
}

// awaitsCallBack reports whether the trunk stays registered for an emergency service, and has the manager look again when that ends.
func (l *line) awaitsCallBack() bool {
	m := l.m
	left := m.view.CallBacksUntil(func(c cluster.CallBack) bool { return c.Trunk == l.record.Name }).Sub(m.cfg.Loop.Now())
	if left > 0 {
		l.callBackEnds.Start(m.cfg.Loop, left, m.reconcile)
	}
	return left > 0
}

// Flows lead from the trunk's address to its hosts, best first. There are none while the trunk is down.
// A failed refresh alone does not stop calls, since the registration outlasts it.
func (m *Manager) Flows(name string) []sip.Flow {
	record := m.view.Trunks[name]
	if !m.view.Reachable(record.IP) || lacksFamily(&record) {
		return nil
	}
	spec, _ := m.dir.Trunk(name)
	if spec.Register && !spec.Disabled && record.Registering() {
		return nil // A carrier refuses calls from an address whose first REGISTER is still on its way.
	}
	var flows []sip.Flow
	for _, host := range bestFirst(record.Hosts) {
		if host.Health != cluster.HostDown && (host.Registrar || !host.Unlisted) {
			flows = append(flows, m.flow(&spec, m.source(&spec, record.IP), host.Remote))
		}
	}
	return flows
}

// AllFlows lead from the trunk's own address to every known host, best first, whatever its probes and its registration say.
func (m *Manager) AllFlows(name string) []sip.Flow {
	record := m.view.Trunks[name]
	spec, _ := m.dir.Trunk(name)
	var flows []sip.Flow
	for _, host := range bestFirst(record.Hosts) {
		flows = append(flows, m.flow(&spec, record.IP, host.Remote))
	}
	return flows
}

// source returns the address from which this server's calls leave.
func (m *Manager) source(spec *directory.Trunk, pin netip.Addr) netip.Addr {
	var own netip.Addr
	for ip := range m.held {
		if spec.Address == directory.AnyAddress && inet.SameFamily(ip, pin) && m.view.Reachable(ip) && !m.view.Leaving(ip) &&
			!m.view.MissedAt(ip, spec.Name) && (!own.IsValid() || ip.Less(own)) {
			own = ip
		}
	}
	return cmp.Or(own, pin)
}

func (m *Manager) flow(spec *directory.Trunk, ip netip.Addr, remote netip.AddrPort) sip.Flow {
	flow := sip.Flow{Transport: sip.ParseTransport(spec.Transport), Local: netip.AddrPortFrom(ip, m.cfg.SIP.Port), Remote: remote}
	if flow.Transport.Secure() {
		flow.Local = netip.AddrPortFrom(ip, m.cfg.SIP.TLSPort)
	}
	return flow
}

// bestFirst puts the host that took the registration first, since some carriers take calls only there.
func bestFirst(hosts []cluster.TrunkHost) []cluster.TrunkHost {
	rank := func(host cluster.TrunkHost) int {
		if host.Registrar && host.Health != cluster.HostDown {
			return -1
		}
		return int(host.Health)
	}
	return slices.SortedStableFunc(slices.Values(hosts), func(a, b cluster.TrunkHost) int { return cmp.Compare(rank(a), rank(b)) })
}
