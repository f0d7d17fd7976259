package directory

import (
	"encoding/base64"
	"iter"
	"reflect"
	"slices"
	"strings"
	"time"
)

// TenantPhone is a phone in a listing.
type TenantPhone struct {
	Tenant string `json:"tenant"`
	Phone
}

// TenantGroup is a ring group in a listing.
type TenantGroup struct {
	Tenant string `json:"tenant"`
	Group
}

// Get returns a thing as listings show it, without secrets: a Tenant, TenantPhone, TenantGroup, TenantMenu, TenantParking,
// NumberRow, Trunk, Route or Emergency.
func (s *Snapshot) Get(ref Ref) (any, bool) {
	if s.table.Get(ref.key()) == nil {
		return nil, false
	}
	switch thing := s.thing(ref).(type) {
	case Tenant:
		thing.dropSecrets()
		return thing, true
	case Phone:
		return TenantPhone{ref.Tenant, thing.withoutSecrets()}, true
	case feature:
		return thing.listed(ref.Tenant), true
	case Trunk:
		thing.Password = ""
		return thing, true
	default:
		return thing, true
	}
}

func (p Phone) withoutSecrets() Phone {
	p.HA1, p.HA1SHA256, p.Voicemail = "", "", p.Voicemail.withoutPIN()
	return p
}

// Cursor is the point from which Refs goes on after r.
func (r Ref) Cursor() string { return r.key()[1:] }

// Refs yields the things of one kind in order, from a cursor on: all of them, or one tenant's.
func (s *Snapshot) Refs(kind Kind, tenant, cursor string) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		scanned := kind
		switch {
		case tenant != "" && kind == KindTenant:
			if cursor == "" && s.get(KindTenant, "", tenant) != nil {
				yield(Ref{Kind: KindTenant, Name: tenant})
			}
			return
		case tenant != "" && kind == KindNumber:
			scanned, cursor = kindTenantNumber, tenant+cursor
		}
		for key := range s.table.Scan(prefix(scanned, tenant), prefix(scanned, "")+cursor) {
			ref := refOf(key)
			if scanned != kind {
				ref = Ref{Kind: kind, Name: ref.Name}
			}
			if !yield(ref) {
				return
			}
		}
	}
}

func (s *Snapshot) things(kind Kind, tenant string) iter.Seq2[Ref, any] {
	return func(yield func(Ref, any) bool) {
		for ref := range s.Refs(kind, tenant, "") {
			if !yield(ref, s.thing(ref)) {
				return
			}
		}
	}
}

func (s *Snapshot) thing(ref Ref) (thing any) {
	switch value := s.table.Get(ref.key()); ref.Kind {
	case KindTenant:
		thing, _ = decode[Tenant](value)
	case KindPhone:
		thing, _ = decodePhone(ref.Name, value)
	case KindNumber:
		thing, _ = decode[NumberRow](value)
	case KindTrunk:
		thing, _ = decode[Trunk](value)
	case KindRoute:
		thing, _ = decode[Route](value)
	case KindEmergency:
		thing, _ = decode[Emergency](value)
	default:
		if read := features[ref.Kind]; read != nil {
			thing = read(value)
		}
	}
	return thing
}

func collect[T any](s *Snapshot, kind Kind, tenant string) (all []T) {
	for _, thing := range s.things(kind, tenant) {
		all = append(all, thing.(T))
	}
	return all
}

// Export returns a file that changes nothing when applied. Only a complete one, which has the phones' hashes,
// the trunks' passwords and the music, can fill an empty cluster.
func (s *Snapshot) Export(complete bool) File {
	file := s.exportRest(complete)
	file.Tenants, file.Audio = slices.Collect(s.exportTenants(complete)), map[string]string{}
	if complete {
		for _, name := range s.sounds("") {
			file.Audio[name] = base64.StdEncoding.EncodeToString(s.audio(name))
		}
	}
	return file
}

// exportTenants yields the tenants of Export.
func (s *Snapshot) exportTenants(complete bool) iter.Seq[Tenant] {
	return func(yield func(Tenant) bool) {
		for _, tenant := range collect[Tenant](s, KindTenant, "") {
			tenant.Phones = collect[Phone](s, KindPhone, tenant.Name)
			for _, kind := range featureKinds {
				for _, f := range collect[feature](s, kind, tenant.Name) {
					f.addTo(&tenant)
				}
			}
			for _, number := range collect[NumberRow](s, KindNumber, tenant.Name) {
				tenant.Numbers = append(tenant.Numbers, number.Bare())
			}
			if !complete {
				tenant.dropSecrets()
				for i, phone := range tenant.Phones {
					tenant.Phones[i] = phone.withoutSecrets()
				}
				for i, group := range tenant.Groups {
					tenant.Groups[i].Voicemail = group.Voicemail.withoutPIN()
				}
				for i, room := range tenant.Rooms {
					tenant.Rooms[i] = room.withoutPINs()
				}
			}
			if !yield(tenant) {
				return
			}
		}
	}
}

// exportRest is Export without the tenants and the audio.
func (s *Snapshot) exportRest(complete bool) File {
	file := File{Trunks: collect[Trunk](s, KindTrunk, ""), Routes: collect[Route](s, KindRoute, ""), Emergency: collect[Emergency](s, KindEmergency, "")}
	if complete {
		file.FormerTenants, file.FormerMailboxes = s.formerTenants(), s.formerMailboxes()
	} else {
		for i := range file.Trunks {
			file.Trunks[i].Password = ""
		}
	}
	return file
}

func (s *Snapshot) formerTenants() (former map[string]time.Time) {
	for ref := range s.Refs(kindDeleted, "", "") {
		if former == nil {
			former = map[string]time.Time{}
		}
		former[ref.Name] = s.DeletedAt(ref.Name).UTC()
	}
	return former
}

// changedFields names the fields in which two things of one type differ, or whose sounds do.
func changedFields(before, after any, sounding []string) (names []string) {
	for field, value := range reflect.ValueOf(before).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if slices.Contains(sounding, name) || !reflect.DeepEqual(value.Interface(), reflect.ValueOf(after).FieldByIndex(field.Index).Interface()) {
			names = append(names, name)
		}
	}
	return names
}
