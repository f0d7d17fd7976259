package directory

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"stayline/internal/base/codec"
)

func (e *edit) file(file File, prune bool) {
	for name, at := range file.FormerTenants {
		if e.match(place{"file.former_tenants", 0}, "name", name, text); e.takesHistory(name) && at.After(e.base.DeletedAt(name)) {
			e.writes[Ref{Kind: kindDeleted, Name: name}.key()] = codec.Encode(at)
		}
	}
	for i, tenant := range file.Tenants {
		at := place{"file.tenants", i}
		if e.listed(at, "prompts", len(tenant.Prompts), 0, maxListLength); e.hopeless() {
			return
		}
		settings := tenant.settings()
		old, exists := e.base.Tenant(tenant.Name)
		if exists && !prune && tenant.hasNoSettings() {
			settings = old
		}
		if len(settings.Allow) == 0 {
			settings.Allow = nil
		}
		settings.Domain = cmp.Or(strings.ToLower(settings.Domain), e.kept("domain", old.Domain))
		e.keepWebhooks(&settings, old)
		e.tenant(at, settings)
		tenant.WithSounds(func(field, name string) string { e.sound(at, field, name, file.Audio); return name })
		e.checkPrompts(at, tenant.Prompts)
		e.tenantParts(at, tenant)
		if exists && old.Domain != settings.Domain {
			e.keepRealms(old)
		}
	}
	for i, trunk := range file.Trunks {
		at := place{"file.trunks", i}
		if old, exists := e.base.Trunk(trunk.Name); exists {
			trunk.Password = cmp.Or(trunk.Password, e.kept("password", old.Password))
		}
		trunk.Transport = strings.ToLower(trunk.Transport)
		e.checkTrunk(at, trunk)
		e.put(at, Ref{Kind: KindTrunk, Name: trunk.Name}, codec.Encode(trunk))
	}
	for i, route := range file.Routes {
		at := place{"file.routes", i}
		e.match(at, "prefix", route.Prefix, routePrefix)
		if route.Tenant != "" {
			e.needs(at, "tenant", Ref{Kind: KindTenant, Name: route.Tenant})
		}
		e.needsTrunks(at, KindRoute, route.Trunks)
		e.checkWeights(at, route)
		e.put(at, Ref{KindRoute, route.Tenant, route.Prefix}, codec.Encode(route))
	}
	for i, emergency := range file.Emergency {
		e.emergency(place{"file.emergency", i}, emergency)
	}
}

func (t Tenant) settings() Tenant {
	t.Phones, t.Groups, t.Numbers, t.Menus, t.Parking = nil, nil, nil, nil, nil
	t.Queues, t.Rooms = nil, nil
	return t
}

func (e *edit) tenant(at place, tenant Tenant) {
	e.checkTenant(at, tenant)
	e.tenants[tenant.Name] = tenant
	e.domains = append(e.domains, domainClaim{at, tenant.Name, tenant.Domain})
	e.put(at, Ref{Kind: KindTenant, Name: tenant.Name}, codec.Encode(tenant))
}

func (e *edit) tenantParts(at place, tenant Tenant) {
	phones, numbers := at.path(phonesField), at.path(numbersField)
	for i, phone := range tenant.Phones {
		e.phone(place{phones, i}, e.tenants[tenant.Name], phone)
	}
	tenant.eachFeature(at, e.feature)
	for i, number := range tenant.Numbers {
		e.number(place{numbers, i}, number.In(tenant.Name))
	}
}

func (e *edit) phone(at place, tenant Tenant, phone Phone) {
	e.checkPhone(at, tenant, phone)
	phone.Supervisor.check(e, at)
	if phone.Voicemail != nil {
		old, _ := e.base.Phone(tenant.Name, phone.Extension)
		phone.Voicemail = e.mailbox(at, phone.Voicemail, old.Voicemail)
	}
	switch {
	case phone.Password != "":
		given := phone.HA1
		phone.HA1, phone.HA1SHA256 = phone.hashes(tenant)
		e.noteRehash(tenant, phone)
		if given != "" && !strings.EqualFold(given, phone.HA1) {
			e.fail(at, "ha1", "ha1 is not the hash of this user, realm and password; give only one of password and ha1")
		}
	case phone.HA1 == "" && phone.HA1SHA256 == "":
		phone = e.keepCredentials(at, tenant, phone)
	case phone.Realm == "":
		phone.Realm = e.realmOfHashes(at, tenant, phone)
	}
	e.put(at, Ref{KindPhone, tenant.Name, phone.Extension}, encodePhone(phone))
}

// hashes returns those of the phone's password (RFC 7616 §3.4.2).
func (p Phone) hashes(tenant Tenant) (ha1, ha1SHA256 string) {
	a1 := []byte(cmp.Or(p.AuthUser, p.Extension) + ":" + cmp.Or(p.Realm, tenant.Domain) + ":" + p.Password)
	weak, strong := md5.Sum(a1), sha256.Sum256(a1)
	return hex.EncodeToString(weak[:]), hex.EncodeToString(strong[:])
}

// keepCredentials keeps the user name and realm along with the hashes, which depend on them.
func (e *edit) keepCredentials(at place, tenant Tenant, phone Phone) Phone {
	old, _ := e.base.Phone(tenant.Name, phone.Extension)
	// The three are forms of one password, so none stays without the others.
	cleared := slices.ContainsFunc(e.cleared, func(field string) bool { return field == "password" || field == "ha1" || field == "ha1_sha256" })
	if cleared || old.HA1 == "" && old.HA1SHA256 == "" {
		if (phone.Forward == nil || phone.Forward.Always == "") && phone.Voicemail == nil {
			e.fail(at, "password", "phone %s of %s needs a password or ha1", phone.Extension, tenant.Name)
		}
		return phone
	}
	oldTenant, _ := e.base.Tenant(tenant.Name)
	user, realm := cmp.Or(old.AuthUser, old.Extension), cmp.Or(old.Realm, oldTenant.Domain)
	if cmp.Or(phone.AuthUser, e.kept("auth_user", user), phone.Extension) != user || cmp.Or(phone.Realm, e.kept("realm", realm), tenant.Domain) != realm {
		e.fail(at, "password", "a new auth_user or realm needs the password again, since only its hash is kept")
	}
	phone.AuthUser, phone.Realm, phone.HA1, phone.HA1SHA256 = old.AuthUser, old.Realm, old.HA1, old.HA1SHA256
	if realm != tenant.Domain {
		phone.Realm = realm
	}
	return phone
}

// realmOfHashes returns the realm with which the phone's hashes are stored already, unless that is the tenant's domain.
func (e *edit) realmOfHashes(at place, tenant Tenant, phone Phone) string {
	old, exists := e.base.Phone(tenant.Name, phone.Extension)
	same := func(given, stored string) bool { return given == "" || strings.EqualFold(given, stored) }
	if !exists || !same(phone.HA1, old.HA1) || !same(phone.HA1SHA256, old.HA1SHA256) {
		return ""
	}
	oldTenant, _ := e.base.Tenant(tenant.Name)
	realm := e.kept("realm", cmp.Or(old.Realm, oldTenant.Domain))
	if realm == "" || realm == tenant.Domain {
		return ""
	}
	// A password gives both hashes. One alone was made elsewhere, so the stored realm may be the mistake that is being mended.
	if old.HA1 == "" || old.HA1SHA256 == "" {
		e.fail(at, "realm", "the hash of phone %s is stored with the realm %s; give it the realm that it was made for, that or %s", phone.Extension, realm, tenant.Domain)
	}
	return realm
}

// keepRealms lets a tenant's other phones go on using their passwords when its domain changes.
func (e *edit) keepRealms(old Tenant) {
	for key, value := range e.base.table.Scan(prefix(KindPhone, old.Name), "") {
		if _, named := e.named[key]; !named {
			phone, _ := decodePhone("", value)
			phone.Realm = cmp.Or(phone.Realm, old.Domain)
			e.writes[key] = encodePhone(phone)
		}
	}
}

func (e *edit) number(at place, number NumberRow) {
	e.match(at, "number", number.Number, e164)
	e.optional(at, "name", number.Name, text)
	e.checkHours(at, number.Hours)
	e.checkRecording(at, number.Record)
	for field, to := range number.destinations() {
		e.needsDestination(at, field, number.Tenant, to)
	}
	if owner, _, exists := e.base.Number(number.Number); exists {
		if owner != number.Tenant && !e.moveNumbers {
			e.fail(at, "number", "number %s belongs to tenant %s; to give it to %s, use --move-numbers", number.Number, owner, number.Tenant)
		}
		e.writes[Ref{kindTenantNumber, owner, number.Number}.key()] = nil
	}
	e.put(at, Ref{Kind: KindNumber, Name: number.Number}, codec.Encode(number))
	e.writes[Ref{kindTenantNumber, number.Tenant, number.Number}.key()] = []byte{1}
}

type domainClaim struct {
	at             place
	tenant, domain string
}

// indexDomains frees old domains before it claims new ones, so that two tenants can swap theirs.
func (e *edit) indexDomains() {
	for _, claim := range e.domains {
		if old, exists := e.base.Tenant(claim.tenant); exists {
			e.writes[Ref{Kind: kindDomain, Name: old.Domain}.key()] = nil
		}
	}
	for _, claim := range e.domains {
		key := Ref{Kind: kindDomain, Name: claim.domain}.key()
		owner, changed := e.writes[key]
		if !changed {
			owner = e.base.table.Get(key)
		}
		if owner != nil && string(owner) != claim.tenant && claim.domain != "" {
			e.fail(claim.at, "domain", "the domain %s belongs to tenant %s; each tenant needs its own", claim.domain, owner)
		}
		e.writes[key] = []byte(claim.tenant)
	}
}

func (e *edit) delete(at place, ref Ref) {
	if _, named := e.named[ref.key()]; named {
		e.fail(at, "", "%s is both given and deleted", ref)
	}
	if e.base.table.Get(ref.key()) == nil {
		return
	}
	e.remove(ref)
	if ref.Kind == KindTenant {
		for key := range e.base.table.Scan(prefix(kindTenantNumber, ref.Name), "") {
			if number := (Ref{Kind: KindNumber, Name: refOf(key).Name}); e.writes[number.key()] == nil {
				e.remove(number)
			}
		}
		for _, kind := range append([]Kind{KindRoute, KindEmergency}, extensionKinds...) {
			e.deleteAll(prefix(kind, ref.Name))
		}
	}
}

func (e *edit) prune() {
	for key := range e.base.table.Scan("", "") {
		if _, named := e.named[key]; !named && kindNames[Kind(key[0])] != "" {
			e.remove(refOf(key))
		}
	}
}

// remove deletes one thing and its entry in an index.
func (e *edit) remove(ref Ref) {
	e.writes[ref.key()] = nil
	switch ref.Kind {
	case KindTenant:
		tenant, _ := e.base.Tenant(ref.Name)
		e.writes[Ref{Kind: kindDomain, Name: tenant.Domain}.key()] = nil
		e.writes[Ref{Kind: kindDeleted, Name: ref.Name}.key()] = codec.Encode(e.deletionDate(ref.Name))
	case KindNumber:
		owner, _, _ := e.base.Number(ref.Name)
		e.writes[Ref{kindTenantNumber, owner, ref.Name}.key()] = nil
	}
}

func (e *edit) deleteAll(prefix string) {
	for key := range e.base.table.Scan(prefix, "") {
		e.writes[key] = nil
	}
}
