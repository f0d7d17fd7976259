package directory

import (
	"encoding/json"
	"iter"
)

// Refs yields each thing that the file names.
func (f File) Refs() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		more := true
		f.each(func(ref Ref, _ any, _ func(*File)) { more = more && yield(ref) })
	}
}

// Parts cuts a file without audio into files of about so many bytes of JSON. A thing may refer to one in a later part.
func (f File) Parts(bytes int) []File {
	parts, size := []File{{FormerTenants: f.FormerTenants}}, 0
	f.each(func(_ Ref, thing any, addTo func(*File)) {
		if size >= bytes {
			parts, size = append(parts, File{}), 0
		}
		text, _ := json.Marshal(thing) // Every thing can be written.
		size += len(text)
		addTo(&parts[len(parts)-1])
	})
	return parts
}

// each visits every thing, with what adds it to another file. A tenant's own things follow it at once.
func (f File) each(visit func(ref Ref, thing any, addTo func(*File))) {
	for _, trunk := range f.Trunks {
		visit(Ref{Kind: KindTrunk, Name: trunk.Name}, trunk, func(to *File) { to.Trunks = append(to.Trunks, trunk) })
	}
	for _, emergency := range f.Emergency {
		visit(Ref{Kind: KindEmergency, Name: emergency.Number}, emergency, func(to *File) { to.Emergency = append(to.Emergency, emergency) })
	}
	for _, tenant := range f.Tenants {
		in := func(to *File) *Tenant {
			if n := len(to.Tenants); n == 0 || to.Tenants[n-1].Name != tenant.Name {
				to.Tenants = append(to.Tenants, tenant.settings())
			}
			return &to.Tenants[len(to.Tenants)-1]
		}
		visit(Ref{Kind: KindTenant, Name: tenant.Name}, tenant.settings(), func(to *File) { in(to) })
		for _, phone := range tenant.Phones {
			visit(Ref{KindPhone, tenant.Name, phone.Extension}, phone, func(to *File) { t := in(to); t.Phones = append(t.Phones, phone) })
		}
		for _, group := range tenant.Groups {
			visit(Ref{KindGroup, tenant.Name, group.Extension}, group, func(to *File) { t := in(to); t.Groups = append(t.Groups, group) })
		}
		for _, number := range tenant.Numbers {
			visit(Ref{Kind: KindNumber, Name: number.Number}, number, func(to *File) { t := in(to); t.Numbers = append(t.Numbers, number) })
		}
	}
	for _, route := range f.Routes {
		visit(Ref{KindRoute, route.Tenant, route.Prefix}, route, func(to *File) { to.Routes = append(to.Routes, route) })
	}
}
