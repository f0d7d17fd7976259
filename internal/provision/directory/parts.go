package directory

import "encoding/json"

// Parts passes a complete Export without its audio to a function, in files of about so many bytes of JSON. A thing may
// refer to one in a later part.
func (s *Snapshot) Parts(bytes int, take func(part File, last bool) error) error {
	c := cutter{limit: bytes, take: take}
	c.add(s.exportRest(true))
	for tenant := range s.exportTenants(true) {
		if c.add(File{Tenants: []Tenant{tenant}}); c.err != nil {
			break
		}
	}
	return c.finish()
}

func (s *Snapshot) holds(ref Ref) bool { return s.table.Get(ref.key()) != nil }

func asJSON(thing any) []byte {
	text, _ := json.Marshal(thing) // Every thing can be written.
	return text
}

// cutter gathers things into parts. It takes none after an error.
type cutter struct {
	limit int
	take  func(part File, last bool) error

	part File
	size int
	err  error
}

func (c *cutter) add(f File) {
	if f.FormerTenants != nil {
		c.part.FormerTenants = f.FormerTenants
	}
	for _, former := range f.FormerMailboxes {
		if c.size >= c.limit {
			c.cut(false)
		}
		c.size += len(asJSON(former))
		c.part.FormerMailboxes = append(c.part.FormerMailboxes, former)
	}
	f.each(func(t item) {
		if c.size >= c.limit {
			c.cut(false)
		}
		c.size += len(asJSON(t.value))
		t.addTo(&c.part)
	})
}

func (c *cutter) cut(last bool) {
	if c.err == nil {
		c.err = c.take(c.part, last)
	}
	c.part, c.size = File{}, 0
}

func (c *cutter) finish() error {
	c.cut(true)
	return c.err
}

// item is one thing of a file.
type item struct {
	at    place
	ref   Ref
	value any         // As Snapshot.thing gives it.
	addTo func(*File) // Adds it to another file.
}

// each visits every thing. A tenant's own things follow it at once.
func (f File) each(visit func(item)) {
	for i, trunk := range f.Trunks {
		visit(item{place{"file.trunks", i}, Ref{Kind: KindTrunk, Name: trunk.Name}, trunk, func(to *File) { to.Trunks = append(to.Trunks, trunk) }})
	}
	for i, number := range f.Emergency {
		visit(item{place{"file.emergency", i}, number.Ref(), number, func(to *File) { to.Emergency = append(to.Emergency, number) }})
	}
	for i, route := range f.Routes {
		visit(item{place{"file.routes", i}, Ref{KindRoute, route.Tenant, route.Prefix}, route, func(to *File) { to.Routes = append(to.Routes, route) }})
	}
	for i, tenant := range f.Tenants {
		tenant.each(place{"file.tenants", i}, visit)
	}
}

func (t Tenant) each(at place, visit func(item)) {
	begin := func(to *File) { to.Tenants = append(to.Tenants, t.settings()) }
	in := func(to *File) *Tenant {
		if len(to.Tenants) == 0 { // The tenant began in an earlier part.
			begin(to)
		}
		return &to.Tenants[len(to.Tenants)-1]
	}
	visit(item{at, Ref{Kind: KindTenant, Name: t.Name}, t.settings(), begin})
	phones, numbers := at.path(phonesField), at.path(numbersField)
	for i, phone := range t.Phones {
		visit(item{place{phones, i}, Ref{KindPhone, t.Name, phone.Extension}, phone, func(to *File) { o := in(to); o.Phones = append(o.Phones, phone) }})
	}
	t.eachFeature(at, func(at place, ref Ref, f feature) {
		visit(item{at, ref, f, func(to *File) { f.addTo(in(to)) }})
	})
	for i, number := range t.Numbers {
		visit(item{place{numbers, i}, Ref{Kind: KindNumber, Name: number.Number}, number.In(t.Name), func(to *File) { o := in(to); o.Numbers = append(o.Numbers, number) }})
	}
}
