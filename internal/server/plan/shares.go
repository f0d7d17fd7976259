package plan

import (
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

// A lost server's call goes to the holder of the address under which it is filed, where it has an end. If that address is
// out of reach, no server is better than another, and the calls are dealt one by one. A survivor's load then depends neither
// on how busy an address was nor on the order of the fences. See journal/one-plan-for-a-site.md.

// Share is a survivor's part of a lost server's calls: those that are filed under Via, and of those under Dealt the ones
// that Among gives it. Its lists are in order, and must not be changed.
type Share struct {
	Via, Dealt []netip.Addr
	Among      cluster.Deal
}

// Covers reports whether a survivor that has listed this share has all of the other too.
func (s Share) Covers(other Share) bool {
	dealt := slices.DeleteFunc(slices.Clone(other.Dealt), func(ip netip.Addr) bool { return slices.Contains(s.Via, ip) })
	return within(other.Via, s.Via) && (len(dealt) == 0 || within(dealt, s.Dealt) && within(s.Among, other.Among))
}

func within[T comparable](some, all []T) bool {
	return !slices.ContainsFunc(some, func(one T) bool { return !slices.Contains(all, one) })
}

// shareOf is all that a Share depends on.
type shareOf struct {
	survivor ident.Incarnation
	lostSite string
}

// Share returns what a survivor is to list of a lost server's calls.
func (p *Plan) Share(survivor, lost ident.Incarnation) Share {
	key := shareOf{survivor, p.view.Servers[lost].Place.Site}
	share, known := p.shares[key]
	if known {
		return share
	}
	among := p.deal(lost)
	for i := range p.addresses {
		switch ip := p.addresses[i].IP; {
		case !p.dealt(ip):
			if p.Holder(ip) == survivor {
				share.Via = append(share.Via, ip)
			}
		case slices.Contains(among, survivor):
			share.Dealt, share.Among = append(share.Dealt, ip), among
		}
	}
	p.shares[key] = share
	return share
}

// dealt reports whether the calls that are filed under an address go to others than its holder too.
func (p *Plan) dealt(ip netip.Addr) bool {
	address, known := p.view.Addresses[ip]
	return known && p.view.Level >= level.Five && !p.view.Servers[p.Holder(ip)].Draws(address)
}

// deal returns the servers among which a lost one's calls are dealt.
func (p *Plan) deal(lost ident.Incarnation) cluster.Deal {
	site := p.view.Servers[lost].Place.Site
	if p.deals[site] == nil {
		p.deals[site] = cluster.DealAmong(p.near[site])
	}
	return p.deals[site]
}

// Adopter returns who takes the call. One whose address has been retired is in nobody's share.
func (p *Plan) Adopter(call cluster.Owned) ident.Incarnation {
	switch holder, lost := p.Holder(call.Via), p.view.Fenced(call.Owner); {
	case lost && p.dealt(call.Via):
		return p.deal(call.Owner).To(call.ID)
	case holder != 0 && holder != call.Owner:
		return holder
	case lost:
		return p.Coordinator(call.Owner)
	}
	return p.Near(call.ID, call.Owner)
}

// Coordinator returns the one survivor that looks at all of a lost server's calls: it takes those that are in nobody's
// share, and removes the server when none is left. It returns 0 if no server is live.
func (p *Plan) Coordinator(lost ident.Incarnation) ident.Incarnation {
	if len(p.candidates) == 0 {
		return 0
	}
	return p.candidates[uint64(lost)%uint64(len(p.candidates))].Incarnation
}
