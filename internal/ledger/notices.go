package ledger

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
)

// Notice tells an address's holder that a REGISTER at another address removed or replaced one of its bindings.
type Notice struct {
	Path    string
	Binding Binding
	At      time.Time
	Serial  ident.Serial
}

func (n *Notice) code(c *coder) {
	text(c, &n.Path)
	n.Binding.code(c)
	c.instant(&n.At)
	number(c, &n.Serial)
}

// Key is the same for all notices of one binding. Its address keeps only the last.
func (n *Notice) Key() string { return n.Path + "/" + n.Binding.ID }

func (s *State) addNotice(n Notice) { s.address(n.Binding.Address).notices.Set(n.Key(), n) }

// ListNotices asks for up to Limit notices at each of the addresses.
type ListNotices struct {
	Addresses []netip.Addr
	Limit     int
}

func (q *ListNotices) code(c *coder) {
	list(c, &q.Addresses, addr)
	number(c, &q.Limit)
}

// Notices answers ListNotices.
type Notices struct{ Notices []Notice }

func (n *Notices) code(c *coder) { structs(c, &n.Notices) }

func (q *ListNotices) answer(s *State) (found Notices) {
	for _, ip := range q.Addresses {
		if a, most := s.addresses[ip], len(found.Notices)+q.Limit; a != nil {
			a.notices.Scan(func(_ string, n Notice) bool {
				found.Notices = append(found.Notices, n)
				return len(found.Notices) < most
			})
		}
	}
	return found
}

// Dismiss deletes a notice, unless a later one has replaced it.
type Dismiss struct {
	Address netip.Addr
	Key     string
	Serial  ident.Serial
}

func (d *Dismiss) code(c *coder) {
	addr(c, &d.Address)
	text(c, &d.Key)
	number(c, &d.Serial)
}

func (d *Dismiss) apply(s *State, _ ident.Incarnation) Done {
	notices := s.address(d.Address).notices
	if n, found := notices.Get(d.Key); found && n.Serial == d.Serial {
		notices.Delete(d.Key)
	}
	return Done{}
}
