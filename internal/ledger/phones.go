package ledger

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// Phone is all the bindings of one extension.
type Phone struct {
	Path string // Names the tenant and the extension.
	// Serial is that of its last change, and 0 while it has no binding.
	Serial   ident.Serial
	Bindings []Binding
}

func (p *Phone) code(c *coder) {
	text(c, &p.Path)
	number(c, &p.Serial)
	structs(c, &p.Bindings)
}

// Binding belongs to the service address that it arrived on. The ledger does not read its value.
type Binding struct {
	Address netip.Addr
	ID      string
	Value   []byte
}

func (b *Binding) code(c *coder) {
	addr(c, &b.Address)
	text(c, &b.ID)
	blob(c, &b.Value)
}

// address is what the ledger keeps for a service address.
type address struct {
	ip netip.Addr
	// heldSince stands for the highest epoch that the ledger has seen. Unlike an epoch it goes on rising when an address
	// is retired and brought back.
	heldSince store.Revision
	notices   *btree.Map[string, Notice] // By Key.

	paths    btree.Set[string] // An index of the phones that are bound here.
	bindings int
}

func (a *address) code(c *coder) {
	addr(c, &a.ip)
	number(c, &a.heldSince)
	if c.reading {
		a.notices = new(btree.Map[string, Notice])
	}
	notices := a.notices.Values()
	if structs(c, &notices); c.reading {
		for _, notice := range notices {
			a.notices.Set(notice.Key(), notice)
		}
	}
}

func (s *State) address(ip netip.Addr) *address {
	a := s.addresses[ip]
	if a == nil {
		a = &address{ip: ip, notices: new(btree.Map[string, Notice])}
		s.addresses[ip] = a
	}
	return a
}

// Hold names one epoch of a service address. As a command it makes the ledger refuse bindings under any earlier one.
type Hold struct {
	Address netip.Addr
	Since   store.Revision // Of the root store's write that began the epoch.
}

func (h *Hold) code(c *coder) {
	addr(c, &h.Address)
	number(c, &h.Since)
}

func (h *Hold) apply(s *State, _ ident.Incarnation) Done {
	a := s.address(h.Address)
	a.heldSince = max(a.heldSince, h.Since)
	return Done{}
}

// Bind replaces an extension's bindings, if they are still at Phone.Serial. A binding that it takes away from
// another address leaves a Notice there.
type Bind struct {
	Under Hold // The address on whose authority it writes.
	Phone Phone
	At    time.Time
}

func (b *Bind) code(c *coder) {
	b.Under.code(c)
	b.Phone.code(c)
	c.instant(&b.At)
}

// Bound answers a Bind.
type Bound struct {
	OK bool
	// Superseded says that the address has a later epoch.
	Superseded bool
	// Phone is as it is now stored. If OK, its bindings are left out.
	Phone Phone
}

func (b *Bound) code(c *coder) {
	c.flag(&b.OK)
	c.flag(&b.Superseded)
	b.Phone.code(c)
}

func (b *Bind) apply(s *State, by ident.Incarnation) Bound {
	if b.Under.apply(s, by); b.Under.Since < s.address(b.Under.Address).heldSince {
		return Bound{Superseded: true}
	}
	was, next := s.phone(b.Phone.Path), b.Phone
	if was.Serial != next.Serial {
		return Bound{Phone: was}
	}
	next.Serial = s.next()
	for _, old := range was.Bindings {
		kept := slices.ContainsFunc(next.Bindings, func(b Binding) bool { return b.Address == old.Address && b.ID == old.ID })
		if !kept && old.Address != b.Under.Address {
			s.addNotice(Notice{Path: was.Path, Binding: old, At: b.At, Serial: next.Serial})
		}
	}
	s.rebind(was, next)
	return Bound{OK: true, Phone: Phone{Serial: s.phone(next.Path).Serial}}
}

func (s *State) phone(path string) Phone {
	if p := s.phones.get(path); p != nil {
		return *p
	}
	return Phone{Path: path}
}

// rebind changes a phone and every index of it in one step.
func (s *State) rebind(was, next Phone) {
	for _, b := range was.Bindings {
		a := s.address(b.Address)
		a.bindings--
		a.paths.Delete(was.Path)
	}
	for _, b := range next.Bindings {
		a := s.address(b.Address)
		a.bindings++
		a.paths.Insert(next.Path)
	}
	if len(next.Bindings) == 0 {
		s.phones.put(next.Path, nil)
		s.paths.Delete(next.Path)
	} else {
		s.phones.put(next.Path, &next)
		s.paths.Insert(next.Path)
	}
}

// GetPhone asks for an extension's bindings.
type GetPhone struct{ Path string }

func (q *GetPhone) code(c *coder) { text(c, &q.Path) }

func (q *GetPhone) answer(s *State) Phone { return s.phone(q.Path) }

// ListPhones asks for a page of the phones whose paths begin with Prefix, in order.
type ListPhones struct {
	Prefix, After string
	Address       netip.Addr // If set, only those that have a binding there.
	Limit         int        // 0 means all.
}

func (q *ListPhones) code(c *coder) {
	text(c, &q.Prefix)
	text(c, &q.After)
	addr(c, &q.Address)
	number(c, &q.Limit)
}

// PhonePage answers ListPhones.
type PhonePage struct {
	Phones []Phone
	More   bool
}

func (p *PhonePage) code(c *coder) {
	structs(c, &p.Phones)
	c.flag(&p.More)
}

func (q *ListPhones) answer(s *State) (page PhonePage) {
	paths := &s.paths
	if q.Address.IsValid() {
		a := s.addresses[q.Address]
		if a == nil {
			return page
		}
		paths = &a.paths
	}
	paths.Ascend(max(q.Prefix, q.After+"\x00"), func(path string) bool {
		if !strings.HasPrefix(path, q.Prefix) {
			return false
		}
		if page.More = q.Limit > 0 && len(page.Phones) == q.Limit; !page.More {
			page.Phones = append(page.Phones, s.phone(path))
		}
		return !page.More
	})
	return page
}
