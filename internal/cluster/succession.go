package cluster

import (
	"maps"
	"net/netip"

	"stayline/internal/base/ident"
)

// Heir is part of a fence: who holds one of the fenced server's addresses, under the next epoch, once that server is quiet.
type Heir struct {
	IP    netip.Addr        `cbor:"1,keyasint"`
	Epoch ident.Epoch       `cbor:"2,keyasint"` // The fenced server's. Under any other, the entry means nothing.
	To    ident.Incarnation `cbor:"3,keyasint"`
}

// Succession gives a server the view that it acts on: the stored one, in which each quiet server's addresses have
// passed to the heirs that its fence names. So no write lies between a fence and the audio. Each heir then writes
// what all can already see. model/heirs.pml checks that no two servers get one epoch.
type Succession struct {
	stored *View
	quiet  map[ident.Incarnation]bool
}

// SetView takes a newer stored view.
func (s *Succession) SetView(stored *View) *View {
	s.stored = stored
	maps.DeleteFunc(s.quiet, func(inc ident.Incarnation, _ bool) bool { return !stored.Servers[inc].Fenced })
	return s.view()
}

// Quiet takes the verdict that a server which the view shows as fenced can act no more.
func (s *Succession) Quiet(inc ident.Incarnation) *View {
	if s.quiet == nil {
		s.quiet = map[ident.Incarnation]bool{}
	}
	s.quiet[inc] = true
	return s.view()
}

func (s *Succession) view() *View {
	if len(s.quiet) == 0 {
		return s.stored
	}
	view := *s.stored
	view.Addresses = maps.Clone(view.Addresses)
	for inc := range s.quiet {
		for _, heir := range view.Servers[inc].Heirs {
			address := s.stored.Addresses[heir.IP]
			if address.Holder != inc || address.Epoch != heir.Epoch {
				continue
			}
			// An heir that has been removed since may have used the epoch too.
			address.From, address.FenceRev = inc, view.Servers[inc].Rev
			address.Epoch, address.Planned, address.Refusals = address.Epoch+1, false, 0
			address.Handover = Handover{At: view.Servers[inc].HeardAt}
			if _, listed := view.Servers[heir.To]; listed {
				address.Holder = heir.To
			}
			view.Addresses[heir.IP] = address
		}
	}
	return &view
}
