// Package plan says who inherits a lost or draining server's addresses and calls. Every survivor
// computes the plan from its own view; conditional writes settle any disagreement.
package plan

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"net/netip"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Plan is the same for all servers that have the same view. Without, Heirs, Relief, Share and Adopter are for one goroutine.
type Plan struct {
	view *cluster.View
	// candidates may be given work, oldest first. It is empty only when no server is live.
	candidates []cluster.Server
	byName     map[ident.NodeName]cluster.Server // The servers that are neither fenced nor draining.
	movers     []cluster.Server                  // Those of them that are sound and move addresses, oldest first.
	near       map[string][]cluster.Server       // The candidates for the calls of each site.
	spare      []spareAddress                    // The candidates' own addresses.
	// heirs has an entry for each address whose holder is fenced or draining.
	heirs map[netip.Addr]ident.Incarnation

	shares map[shareOf]Share // shares.go
	deals  map[string]cluster.Deal

	addresses []cluster.Address // In order.
	held      map[string]int    // The number of addresses in each site.
	without   map[string]*Plan  // By the list of lost servers, since each report of a loss asks for the same again.
}

// mostWithout bounds the plans that are kept for a view that lasts.
const mostWithout = 16

// deal is all that the servers among which an address is dealt depend on. A lost site's addresses have only a few.
type deal struct {
	from          cluster.Place
	mode          config.AddressMode
	fixed, cutOff bool
	movers        string // For each, whether it is on the address's segment and whether it can serve it.
}

type spareAddress struct {
	ip     netip.Addr
	holder ident.Incarnation
	place  cluster.Place
}

// New plans for every fenced and draining server in the view.
func New(view *cluster.View) *Plan { return newPlan(view, view.SortedAddresses()) }

func newPlan(view *cluster.View, addresses []cluster.Address) *Plan {
	servers := view.SortedServers()
	plan := &Plan{
		view: view, addresses: addresses, candidates: candidates(slices.DeleteFunc(slices.Clone(servers), view.BeyondCut)),
		heirs: map[netip.Addr]ident.Incarnation{}, held: map[string]int{}, without: map[string]*Plan{},
		shares: map[shareOf]Share{}, deals: map[string]cluster.Deal{},
	}
	if len(plan.candidates) == 0 {
		return plan
	}
	for i := range addresses {
		plan.held[view.Servers[addresses[i].Holder].Place.Site]++
	}
	plan.byName, plan.near = map[ident.NodeName]cluster.Server{}, map[string][]cluster.Server{}
	for inc, server := range view.Servers {
		if plan.staying(inc) {
			plan.byName[server.Name] = server
		}
		if site := server.Place.Site; plan.near[site] == nil {
			plan.near[site] = plan.best(cluster.AsAnchor, server.Place, plan.candidates)
		}
	}
	plan.movers = slices.DeleteFunc(servers, func(s cluster.Server) bool {
		return !s.Sound() || s.Mode == config.ModeFixed
	})
	// Addresses that cannot be at home are dealt out in turn, whoever holds them now. Counting what each
	// server holds would balance better, but would change the plan with every claim that lands.
	dealt, able := 0, map[deal][]cluster.Server{}
	for _, address := range addresses {
		heir, goesHome := plan.Home(address)
		switch staying, standby := plan.staying(address.Holder), plan.standby(address); {
		case standby != 0:
			plan.heirs[address.IP] = standby
		case !staying && goesHome:
			plan.heirs[address.IP] = heir
		case !staying:
			d := plan.dealOf(address)
			if able[d] == nil {
				able[d] = plan.able(d)
			}
			plan.heirs[address.IP] = able[d][dealt%len(able[d])].Incarnation
		case heir == address.Holder && plan.asSteady(view.Servers[heir]):
			plan.spare = append(plan.spare, spareAddress{address.IP, heir, view.Servers[heir].Place})
		}
		if !goesHome {
			dealt++
		}
	}
	return plan
}

// Without returns the plan that would follow from the servers' fences.
func (p *Plan) Without(lost ...ident.Incarnation) *Plan {
	lost = slices.Compact(slices.DeleteFunc(slices.Sorted(slices.Values(lost)), func(inc ident.Incarnation) bool { return p.view.Servers[inc].Fenced }))
	if len(lost) == 0 {
		return p
	}
	key := fmt.Sprint(lost)
	if p.without[key] == nil {
		if len(p.without) == mostWithout {
			clear(p.without)
		}
		p.without[key] = p.supposing(func(s *cluster.Server) { s.Fenced = true }, lost...)
	}
	return p.without[key]
}

func (p *Plan) supposing(change func(*cluster.Server), servers ...ident.Incarnation) *Plan {
	view := *p.view
	view.Servers = maps.Clone(view.Servers)
	for _, inc := range servers {
		server := view.Servers[inc]
		change(&server)
		view.Servers[inc] = server
	}
	return newPlan(&view, p.addresses)
}

// Relief returns a server that can serve a floating address in its holder's place, or 0.
func (p *Plan) Relief(address cluster.Address) ident.Incarnation {
	if address.Fixed {
		return 0
	}
	// What keeps the holder from serving it may be common to its site.
	after := p.supposing(func(s *cluster.Server) { s.Fenced, s.Ends = true, cluster.ManySilent }, address.Holder)
	heir := p.view.Servers[after.heirs[address.IP]]
	if giver := p.view.Servers[address.Giver]; address.Giver != address.Holder && p.view.Live(address.Giver) && giver.Relieves() && !giver.CutOff() && giver.CanServe(address) {
		heir = giver // The network still delivers it there.
	}
	// A draining server would hand the address straight back to a holder that is fit.
	if heir.Standing == cluster.Unfit || heir.CutOff() || !heir.CanServe(address) || heir.Draining && p.view.Servers[address.Holder].Standing != cluster.Unfit {
		return 0
	}
	return heir.Incarnation
}

// What a mover can do with an address.
const (
	offSegment byte = iota
	onSegment
	serves
)

func (p *Plan) dealOf(address cluster.Address) deal {
	holder, movers := p.view.Servers[address.Holder], make([]byte, len(p.movers))
	for i := range p.movers {
		switch s := &p.movers[i]; {
		case !s.OnSegment(address.IP):
			movers[i] = offSegment
		case s.CanServe(address):
			movers[i] = serves
		default:
			movers[i] = onSegment
		}
	}
	return deal{holder.Place, cmp.Or(p.byName[address.Home].Mode, holder.Mode), address.Fixed, holder.CutOff(), string(movers)}
}

// able returns the servers among which an address is dealt: those on its segment, that can serve it and are of its own mode if there
// are any, in the best place. If none can draw it, whoever holds it only moves its calls away.
func (p *Plan) able(d deal) []cluster.Server {
	most := slices.Max(append([]byte(d.movers), offSegment))
	if d.fixed || most == offSegment {
		return p.best(cluster.AsHeir, d.from, p.candidates)
	}
	var servers []cluster.Server
	for i := range p.movers {
		if d.movers[i] == most {
			servers = append(servers, p.movers[i])
		}
	}
	servers = prefer(servers, func(s cluster.Server) bool { return d.mode == "" || s.Mode == d.mode || s.Mode == "" })
	if d.cutOff { // Its neighbours may have lost the same uplink, and not know it yet.
		return cluster.AsFarBackup.Best(d.from, candidates(servers))
	}
	return p.best(cluster.AsHeir, d.from, candidates(servers))
}

// prefer keeps only the servers that suit, if there are any.
func prefer(servers []cluster.Server, suits func(cluster.Server) bool) []cluster.Server {
	if !slices.ContainsFunc(servers, suits) {
		return servers
	}
	return slices.DeleteFunc(servers, func(s cluster.Server) bool { return !suits(s) })
}

// best returns the servers that suit a role best. It returns them all if too few are left in the site to carry its work:
// each would have twice the addresses of an even deal.
func (p *Plan) best(role cluster.Role, from cluster.Place, servers []cluster.Server) []cluster.Server {
	near := cluster.AsAnchor.Best(from, servers)
	if len(near) < len(servers) && p.held[from.Site]*len(servers) >= 2*len(p.addresses)*len(near) {
		return servers
	}
	return role.Best(from, near)
}

// candidates returns the live servers of the best standing. A draining server is better than one with a fault.
func candidates(servers []cluster.Server) []cluster.Server {
	rank := func(s cluster.Server) cluster.Standing {
		if s.Draining {
			return max(s.Standing, cluster.Unanswered)
		}
		return s.Standing
	}
	for _, standing := range [...]cluster.Standing{cluster.Steady, cluster.OnProbation, cluster.Parted, cluster.Unanswered, cluster.Limping, cluster.Unfit} {
		switch tier := slices.DeleteFunc(slices.Clone(servers), func(s cluster.Server) bool { return s.Fenced || rank(s) != standing }); {
		case len(tier) == 0:
		case standing == cluster.Limping: // They may not reach each other, so one takes all.
			return tier[:1]
		default:
			return tier
		}
	}
	return nil
}

// asSteady reports whether a server is steady, or no candidate is.
func (p *Plan) asSteady(server cluster.Server) bool {
	return (server.Standing == cluster.Steady) == (p.candidates[0].Standing == cluster.Steady)
}

func (p *Plan) staying(inc ident.Incarnation) bool {
	return p.view.Live(inc) && !p.view.Servers[inc].Draining
}

// Home returns the server that brought the address, if it is fit to have it back. A fixed address goes
// home without waiting for a steady server, since no other can use it.
func (p *Plan) Home(address cluster.Address) (ident.Incarnation, bool) {
	home, staying := p.byName[address.Home]
	switch {
	case !staying, home.Standing == cluster.Limping && home.Incarnation != p.candidates[0].Incarnation:
	case home.Standing == cluster.Parted && p.candidates[0].Standing != cluster.Parted:
	case home.Standing == cluster.Unfit && (!address.Fixed || p.candidates[0].Standing != cluster.Unfit):
	case !home.CanServe(address) && slices.ContainsFunc(p.movers, func(s cluster.Server) bool { return s.CanServe(address) }):
	case address.Fixed, p.asSteady(home):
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
	for i := range p.addresses {
		if address := &p.addresses[i]; address.Holder == inc && !address.Fixed && after.heirs[address.IP] != 0 {
			heirs = append(heirs, cluster.Heir{IP: address.IP, Epoch: address.Epoch, To: after.heirs[address.IP]})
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
	if ip := p.spareFor(call); ip.IsValid() || len(ends) == 0 {
		return ip
	}
	return ends[0].Signal
}

// spareFor spreads calls evenly over the own addresses of the servers that suit best as their owner's heirs.
func (p *Plan) spareFor(call cluster.Owned) netip.Addr {
	from, lowest, best := p.view.Servers[call.Owner].Place, math.MaxInt, make([]int, 0, 256)
	for i := range p.spare {
		switch rank := cluster.AsHeir.Rank(from, p.spare[i].place); {
		case p.spare[i].holder == call.Owner:
		case rank < lowest:
			lowest, best = rank, append(best[:0], i)
		case rank == lowest:
			best = append(best, i)
		}
	}
	if len(best) == 0 {
		return netip.Addr{}
	}
	return p.spare[best[hash(call.ID)%len(best)]].ip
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

// Near is Any among the servers in another's site, while that has enough of them.
func (p *Plan) Near(id ident.CallID, server ident.Incarnation) ident.Incarnation {
	near := p.near[p.view.Servers[server].Place.Site]
	if len(near) == 0 {
		return p.Any(id)
	}
	return near[hash(id)%len(near)].Incarnation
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
