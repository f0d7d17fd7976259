// Package plan says who inherits a lost or draining server's addresses and calls. Every survivor
// computes the plan from its own view; conditional writes settle any disagreement.
package plan

import (
	"cmp"
	"hash/fnv"
	"maps"
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Plan is the same for all servers that have the same view.
type Plan struct {
	view *cluster.View
	// candidates may be given work, oldest first. It is empty only when no server is live.
	candidates []cluster.Server
	byName     map[ident.NodeName]cluster.Server       // The servers that are neither fenced nor draining.
	drawers    map[config.AddressMode][]cluster.Server // The results of canDraw.
	spare      []cluster.Address                       // The candidates' own addresses.
	// heirs has an entry for each address whose holder is fenced or draining.
	heirs map[netip.Addr]ident.Incarnation
}

// New plans for every fenced and draining server in the view.
func New(view *cluster.View) *Plan {
	plan := &Plan{view: view, candidates: candidates(view.SortedServers()), heirs: map[netip.Addr]ident.Incarnation{}}
	if len(plan.candidates) == 0 {
		return plan
	}
	plan.byName, plan.drawers = map[ident.NodeName]cluster.Server{}, map[config.AddressMode][]cluster.Server{}
	for inc, server := range view.Servers {
		if plan.staying(inc) {
			plan.byName[server.Name] = server
		}
	}
	// Addresses that cannot be at home are dealt out in turn, whoever holds them now. Counting what each
	// server holds would balance better, but would change the plan with every claim that lands.
	dealt := 0
	for _, address := range view.SortedAddresses() {
		heir, goesHome := plan.Home(address)
		if !goesHome {
			able := plan.able(address)
			heir = able[dealt%len(able)].Incarnation
			dealt++
		}
		if !plan.staying(address.Holder) {
			plan.heirs[address.IP] = heir
		} else if goesHome && heir == address.Holder && view.Servers[heir].Steady == plan.candidates[0].Steady {
			plan.spare = append(plan.spare, address)
		}
	}
	return plan
}

// Without returns the plan that would follow from the server's fence.
func (p *Plan) Without(inc ident.Incarnation) *Plan {
	view, server := *p.view, p.view.Servers[inc]
	view.Servers, server.Fenced = maps.Clone(view.Servers), true
	view.Servers[inc] = server
	return New(&view)
}

// Relief returns a server that can serve a floating address in its holder's place, or 0.
func (p *Plan) Relief(address cluster.Address) ident.Incarnation {
	if address.Fixed {
		return 0
	}
	heir := p.view.Servers[p.Without(address.Holder).heirs[address.IP]]
	if giver := p.view.Servers[address.Giver]; address.Giver != address.Holder && p.view.Live(address.Giver) && !giver.Draining && !giver.Unfit && !giver.CutOff {
		heir = giver // The network still delivers it there.
	}
	// A draining server would hand the address straight back to a holder that is fit.
	if heir.Unfit || heir.CutOff || heir.Mode == config.ModeFixed && heir.Name != address.Home || heir.Draining && !p.view.Servers[address.Holder].Unfit {
		return 0
	}
	return heir.Incarnation
}

// able returns the servers among which an address is dealt: those of its own mode, else those of any mode that moves
// addresses. If there are none, whoever holds it only moves its calls away.
func (p *Plan) able(address cluster.Address) []cluster.Server {
	if address.Fixed {
		return p.candidates
	}
	mode := cmp.Or(p.byName[address.Home].Mode, p.view.Servers[address.Holder].Mode)
	if p.drawers[mode] == nil {
		p.drawers[mode] = p.canDraw(mode)
	}
	return p.drawers[mode]
}

func (p *Plan) canDraw(mode config.AddressMode) []cluster.Server {
	servers := slices.DeleteFunc(p.view.SortedServers(), func(s cluster.Server) bool {
		return s.Fenced || s.Mode == config.ModeFixed || s.Draining || s.Limping || s.Unfit
	})
	if len(servers) == 0 {
		return p.candidates
	}
	if alike := slices.DeleteFunc(slices.Clone(servers), func(s cluster.Server) bool { return s.Mode != mode && s.Mode != "" }); len(alike) > 0 && mode != "" {
		return candidates(alike)
	}
	return candidates(servers)
}

// candidates prefers steady servers, then any that stay; a draining server is better than one with a fault.
func candidates(servers []cluster.Server) []cluster.Server {
	var tiers [5][]cluster.Server
	for _, server := range servers {
		switch {
		case server.Fenced:
		case server.Unfit && !server.Limping:
			tiers[4] = append(tiers[4], server)
		case server.Limping: // They may not reach each other, so one takes all.
			if len(tiers[3]) == 0 {
				tiers[3] = append(tiers[3], server)
			}
		case server.Draining:
			tiers[2] = append(tiers[2], server)
		case server.Steady:
			tiers[0] = append(tiers[0], server)
		default:
			tiers[1] = append(tiers[1], server)
		}
	}
	for _, tier := range tiers {
		if len(tier) > 0 {
			return tier
		}
	}
	return nil
}

func (p *Plan) staying(inc ident.Incarnation) bool {
	return p.view.Live(inc) && !p.view.Servers[inc].Draining
}

// Home returns the server that brought the address, if it is fit to have it back. A fixed address goes
// home without waiting for a steady server, since no other can use it.
func (p *Plan) Home(address cluster.Address) (ident.Incarnation, bool) {
	home, staying := p.byName[address.Home]
	switch {
	case !staying, home.Limping && home.Incarnation != p.candidates[0].Incarnation:
	case home.Unfit && (!address.Fixed || !p.candidates[0].Unfit):
	case address.Fixed, home.Steady == p.candidates[0].Steady:
		return home.Incarnation, true
	}
	return 0, false
}

// Holder returns who holds the address once the plan is carried out.
func (p *Plan) Holder(ip netip.Addr) ident.Incarnation {
	return cmp.Or(p.heirs[ip], p.view.Addresses[ip].Holder)
}

// Heirs returns what the server's fence should say of its floating addresses.
func (p *Plan) Heirs(inc ident.Incarnation) (heirs []cluster.Heir) {
	after := p.Without(inc)
	for _, address := range p.view.SortedAddresses() {
		if heir := after.heirs[address.IP]; address.Holder == inc && !address.Fixed && heir != 0 {
			heirs = append(heirs, cluster.Heir{IP: address.IP, Epoch: address.Epoch, To: heir})
		}
	}
	return heirs
}

// Via is an owner's choice, at each save, of the address whose holder would take the call: that of an end
// which is local to another server, else that of an anchor, else any other server's.
func (p *Plan) Via(call cluster.Owned) netip.Addr {
	ends := call.Summary.Ends
	for _, end := range ends {
		holder := p.view.Addresses[end.Signal].Holder
		if holder != call.Owner && p.staying(holder) && p.view.Reachable(end.Signal) && p.view.Addresses[end.Anchor.Addr()].Holder == holder {
			return end.Signal
		}
	}
	for _, end := range ends {
		if address, known := p.view.Addresses[end.Anchor.Addr()]; known && !address.Fixed {
			return address.IP
		}
	}
	for i := range p.spare {
		if address := p.spare[(hash(call.ID)+i)%len(p.spare)]; address.Holder != call.Owner {
			return address.IP
		}
	}
	if len(ends) == 0 {
		return netip.Addr{}
	}
	return ends[0].Signal
}

// Adopter returns who takes the call. One whose address has been retired is in nobody's share.
func (p *Plan) Adopter(call cluster.Owned) ident.Incarnation {
	switch holder := p.Holder(call.Via); {
	case holder != 0 && holder != call.Owner:
		return holder
	case p.view.Fenced(call.Owner):
		return p.Coordinator(call.Owner)
	}
	return p.Any(call.ID)
}

// Coordinator returns the one survivor that looks at all of a lost server's calls: it takes those that are in nobody's
// share, and removes the server when none is left. It returns 0 if no server is live.
func (p *Plan) Coordinator(lost ident.Incarnation) ident.Incarnation {
	if len(p.candidates) == 0 {
		return 0
	}
	return p.candidates[uint64(lost)%uint64(len(p.candidates))].Incarnation
}

// Share lists the addresses by which calls come to the server.
func (p *Plan) Share(server ident.Incarnation) []netip.Addr {
	var ips []netip.Addr
	for ip := range p.view.Addresses {
		if p.Holder(ip) == server {
			ips = append(ips, ip)
		}
	}
	slices.SortFunc(ips, netip.Addr.Compare)
	return ips
}

// Local lists the call's addresses that the server held before the fault.
func (p *Plan) Local(call cluster.Owned, server ident.Incarnation) []netip.Addr {
	return slices.DeleteFunc(call.Summary.Addresses(), func(ip netip.Addr) bool { return !p.heldBefore(call, ip, server) })
}

// heldBefore compares revisions, not times. An owner saves a call after one of its addresses has moved,
// so an address that changed hands after the view of the last save was inherited in this fault or never repaired.
// A floating address that was handed over before the owner's fence needed no repair, so that move does not count.
func (p *Plan) heldBefore(call cluster.Owned, ip netip.Addr, server ident.Incarnation) bool {
	address, known := p.view.Addresses[ip]
	since := address.Rev
	if owner := p.view.Servers[call.Owner]; address.Planned && !address.Fixed && address.SettledRev != 0 && owner.Fenced && since < owner.Rev {
		since = address.SettledRev
	}
	return known && address.Holder == server && address.From == 0 && since <= call.Seen && p.view.Reachable(ip)
}

// Any spreads calls evenly over the servers that may be given work. It returns 0 if none is live.
func (p *Plan) Any(id ident.CallID) ident.Incarnation {
	if len(p.candidates) == 0 {
		return 0
	}
	return p.candidates[hash(id)%len(p.candidates)].Incarnation
}

func hash(id ident.CallID) int {
	sum := fnv.New32a()
	sum.Write([]byte(id))
	return int(sum.Sum32() >> 1)
}

// NeedsNewAnchor reports whether an end of the call is silent until a re-INVITE has moved it.
func (p *Plan) NeedsNewAnchor(summary cluster.CallSummary) bool {
	return slices.ContainsFunc(summary.Ends, func(end cluster.End) bool { return end.Anchor.IsValid() && !p.view.Reachable(end.Anchor.Addr()) })
}
