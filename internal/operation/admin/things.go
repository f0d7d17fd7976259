package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"strings"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
)

// collection is the operations on one kind of provisioned thing, whose form in the API is T.
type collection[T any] struct {
	*provisioningAPI
	kind   directory.Kind
	plural string
	// readers and writers say whether a tenant's token may take part.
	readers, writers access
	// file puts a thing into a file, under the name that the request's path gives.
	file func(ref directory.Ref, thing T) (directory.File, error)
}

func provisioningRoutes(r router, s *provisioningAPI) {
	handle(r, route{pattern: "GET /v1/tenants/{tenant}/destinations", summary: "Find a tenant's extensions and mailboxes", access: tenants}, s.listDestinations)
	register(r, route{pattern: "GET /v1/tenants/{tenant}/sounds/{name}", summary: "Get a tenant's music, prompt or menu's greeting as a WAV file", access: tenants, timeout: soundTimeout}, s.getSound)
	answersWAV(r, "/v1/tenants/{tenant}/sounds/{name}")
	handle(r, route{pattern: "POST /v1/imports/{kind}", summary: "Add or update phones or numbers from a CSV file", timeout: changeTimeout, maxBody: maxSheetBytes}, s.importSheet)
	addCollection[TopLevel, putTopLevel[directory.Tenant], putTopLevel[mergePatch]](r, collection[directory.Tenant]{s, directory.KindTenant, "tenants", tenants, operators,
		func(ref directory.Ref, t directory.Tenant) (directory.File, error) {
			err := agree(&t.Name, ref.Name)
			return directory.File{Tenants: []directory.Tenant{t}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantPhone], putInTenant[mergePatch]](r, collection[directory.TenantPhone]{s, directory.KindPhone, "phones", tenants, tenants,
		func(ref directory.Ref, p directory.TenantPhone) (directory.File, error) {
			err := cmp.Or(agree(&p.Extension, ref.Name), agree(&p.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: p.Tenant, Phones: []directory.Phone{p.Phone}}}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantGroup], putInTenant[mergePatch]](r, collection[directory.TenantGroup]{s, directory.KindGroup, "groups", tenants, tenants,
		func(ref directory.Ref, g directory.TenantGroup) (directory.File, error) {
			err := cmp.Or(agree(&g.Extension, ref.Name), agree(&g.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: g.Tenant, Groups: []directory.Group{g.Group}}}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantMenu], putInTenant[mergePatch]](r, collection[directory.TenantMenu]{s, directory.KindMenu, "menus", tenants, tenants,
		func(ref directory.Ref, m directory.TenantMenu) (directory.File, error) {
			err := cmp.Or(agree(&m.Extension, ref.Name), agree(&m.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: m.Tenant, Menus: []directory.Menu{m.Menu}}}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantQueue], putInTenant[mergePatch]](r, collection[directory.TenantQueue]{s, directory.KindQueue, "queues", tenants, tenants,
		func(ref directory.Ref, q directory.TenantQueue) (directory.File, error) {
			err := cmp.Or(agree(&q.Extension, ref.Name), agree(&q.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: q.Tenant, Queues: []directory.Queue{q.Queue}}}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantRoom], putInTenant[mergePatch]](r, collection[directory.TenantRoom]{s, directory.KindRoom, "rooms", tenants, tenants,
		func(ref directory.Ref, room directory.TenantRoom) (directory.File, error) {
			err := cmp.Or(agree(&room.Extension, ref.Name), agree(&room.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: room.Tenant, Rooms: []directory.Room{room.Room}}}}, err
		}})
	addCollection[InTenant, putInTenant[directory.TenantParking], putInTenant[mergePatch]](r, collection[directory.TenantParking]{s, directory.KindParking, "parking", tenants, tenants,
		func(ref directory.Ref, p directory.TenantParking) (directory.File, error) {
			err := cmp.Or(agree(&p.Extension, ref.Name), agree(&p.Tenant, ref.Tenant))
			return directory.File{Tenants: []directory.Tenant{{Name: p.Tenant, Parking: &p.Parking}}}, err
		}})
	addCollection[TopLevel, putTopLevel[directory.NumberRow], putTopLevel[mergePatch]](r, collection[directory.NumberRow]{s, directory.KindNumber, "numbers", tenants, tenants,
		func(ref directory.Ref, n directory.NumberRow) (directory.File, error) {
			err := agree(&n.Number, ref.Name)
			numbers := []directory.Number{n.Bare()}
			return directory.File{Tenants: []directory.Tenant{{Name: n.Tenant, Numbers: numbers}}}, err
		}})
	addCollection[TopLevel, putTopLevel[directory.Trunk], putTopLevel[mergePatch]](r, collection[directory.Trunk]{s, directory.KindTrunk, "trunks", operators, operators,
		func(ref directory.Ref, t directory.Trunk) (directory.File, error) {
			err := agree(&t.Name, ref.Name)
			return directory.File{Trunks: []directory.Trunk{t}}, err
		}})
	addCollection[MaybeInTenant, putMaybeInTenant[directory.Route], putMaybeInTenant[mergePatch]](r, collection[directory.Route]{s, directory.KindRoute, "routes", operators, operators,
		func(ref directory.Ref, route directory.Route) (directory.File, error) {
			err := cmp.Or(agree(&route.Prefix, ref.Name), agree(&route.Tenant, ref.Tenant))
			return directory.File{Routes: []directory.Route{route}}, err
		}})
	addCollection[MaybeInCountry, putMaybeInCountry[directory.Emergency], putMaybeInCountry[mergePatch]](r, collection[directory.Emergency]{s, directory.KindEmergency, "emergency", operators, operators,
		func(ref directory.Ref, e directory.Emergency) (directory.File, error) {
			named := directory.EmergencyOf(ref)
			err := cmp.Or(agree(&e.Number, named.Number), agree(&e.Tenant, named.Tenant), agree(&e.CountryCode, named.CountryCode))
			return directory.File{Emergency: []directory.Emergency{e}}, err
		}})
}

// agree lets a body omit what the path says, but not contradict it.
func agree(field *string, inPath string) error {
	if *field != "" && *field != inPath {
		return refuse(http.StatusUnprocessableEntity, "the body says %q where the address says %q", *field, inPath)
	}
	*field = inPath
	return nil
}

// TopLevel is how a request names a thing whose name is unique in the cluster.
type TopLevel named

func (l TopLevel) names() (tenant, name string) { return "", l.Name }

// InTenant is how a request names what has an extension.
type InTenant struct {
	Tenant string `path:"tenant"`
	Name   string `path:"name"`
}

func (l InTenant) names() (tenant, name string) { return l.Tenant, l.Name }

// MaybeInTenant is how a request names a route.
type MaybeInTenant struct {
	Tenant string `query:"tenant"`
	Name   string `path:"name"`
}

func (l MaybeInTenant) names() (tenant, name string) { return l.Tenant, l.Name }

// MaybeInCountry is how a request names an emergency number.
type MaybeInCountry struct {
	MaybeInTenant
	CountryCode string `query:"country_code"`
}

func (l MaybeInCountry) names() (tenant, name string) {
	return l.Tenant, directory.Emergency{Number: l.Name, CountryCode: l.CountryCode}.Ref().Name
}

type locator interface{ names() (tenant, name string) }

// The inputs of PUT and PATCH. A type parameter cannot be embedded, so there is one for each locator.
type (
	putTopLevel[T any] struct {
		TopLevel
		Body T
	}
	putInTenant[T any] struct {
		InTenant
		Body T
	}
	putMaybeInTenant[T any] struct {
		MaybeInTenant
		Body T
	}
	putMaybeInCountry[T any] struct {
		MaybeInCountry
		Body T
	}
)

func (p putTopLevel[T]) thing() T       { return p.Body }
func (p putInTenant[T]) thing() T       { return p.Body }
func (p putMaybeInTenant[T]) thing() T  { return p.Body }
func (p putMaybeInCountry[T]) thing() T { return p.Body }

type withBody[T any] interface {
	locator
	thing() T
}

// maxGreetingBytes has room for two minutes of a CD's quality, in base64.
const maxGreetingBytes = 32 << 20

func addCollection[L locator, Put withBody[T], Patch withBody[mergePatch], T any](r router, c collection[T]) {
	path, one := "/v1/"+c.plural+"/{name}", c.kind.String()
	if _, nested := any(*new(L)).(InTenant); nested {
		path = "/v1/tenants/{tenant}/" + c.plural + "/{name}"
	}
	ref := func(l locator) directory.Ref {
		tenant, name := l.names()
		return directory.Ref{Kind: c.kind, Tenant: tenant, Name: name}
	}
	var maxBody int64
	var timeout time.Duration
	if c.kind == directory.KindMenu || c.kind == directory.KindQueue || c.kind == directory.KindTenant {
		maxBody, timeout = maxGreetingBytes, soundTimeout
	}
	patchers := c.writers
	if c.kind == directory.KindTenant { // See tenantsOwnSettings.
		patchers = tenants
	}
	handle(r, route{pattern: "GET /v1/" + c.plural, summary: "List " + c.plural, access: c.readers}, c.list)
	register(r, route{pattern: "GET " + path, summary: "Get one " + one, access: c.readers},
		func(ctx context.Context, in *L) (*tagged[T], error) { return c.get(ctx, ref(*in)) })
	handle(r, route{pattern: "PUT " + path, summary: "Add or replace one " + one, access: c.writers, timeout: timeout, maxBody: maxBody, conditional: true},
		func(ctx context.Context, in *Put) (api.Changed, error) {
			return c.put(ctx, ref(*in), (*in).thing(), nil, func(*directory.Snapshot) error { return nil })
		})
	handle(r, route{pattern: "PATCH " + path, summary: "Change some fields of one " + one + "; null clears a field", access: patchers, timeout: timeout, maxBody: maxBody, conditional: true},
		func(ctx context.Context, in *Patch) (api.Changed, error) {
			return c.patch(ctx, ref(*in), (*in).thing())
		})
	deleters := c.writers
	if c.kind == directory.KindNumber { // Only the operator adds and removes numbers.
		deleters = operators
	}
	handle(r, route{pattern: "DELETE " + path, summary: "Delete one " + one, access: deleters, conditional: true},
		func(ctx context.Context, in *L) (api.Changed, error) { return c.delete(ctx, ref(*in)) })
}

type thingsInput struct {
	Paging
	Tenant string `query:"tenant"`
	Search search `query:"q" doc:"Part of the name, extension or number."`
}

func (c collection[T]) list(ctx context.Context, in *thingsInput) (api.Page[T], error) {
	page := api.Page[T]{Items: []T{}}
	tenant, forbidden := scope(ctx, in.Tenant)
	after, err := in.after()
	if err := cmp.Or(forbidden, err); err != nil {
		return page, err
	}
	snapshot, err := c.latest(ctx)
	if err != nil {
		return page, err
	}
	for ref := range snapshot.Refs(c.kind, tenant, after) {
		if !in.Search.in(ref.Name) && !in.Search.in(snapshot.Title(ref)) {
			continue
		}
		if len(page.Items) == in.Limit {
			page.Next = cursorAfter(after)
			break
		}
		thing, _ := snapshot.Get(ref)
		page.Items, after = append(page.Items, shownTo(ctx, thing).(T)), ref.Cursor()
	}
	return page, nil
}

// shownTo keeps a webhook's URL, which may hold a credential, from a tenant's token and a read-only one.
func shownTo(ctx context.Context, thing any) any {
	tenant, is := thing.(directory.Tenant)
	if !is {
		return thing
	}
	for _, hook := range tenant.Webhooks() {
		switch grant := grantOf(ctx); {
		case grant.Tenant != "":
			*hook.URL = ""
		case grant.ReadOnly && *hook.URL != "":
			*hook.URL = directory.Hidden
		}
	}
	return tenant
}

// find hides other tenants' things from a tenant's token.
func find(ctx context.Context, snapshot *directory.Snapshot, ref directory.Ref) (any, error) {
	thing, exists := snapshot.Get(ref)
	if bound := grantOf(ctx).Tenant; !exists || bound != "" && bound != snapshot.Owner(ref) {
		return nil, refuse(http.StatusNotFound, "there is no %s", ref)
	}
	return thing, nil
}

type tagged[T any] struct {
	ETag    string `header:"ETag" doc:"For the If-Match of a write."`
	Secrets string `header:"Stayline-Secrets" doc:"The fields, separated by commas, in which it has a password or PIN."`
	Body    T
}

func (c collection[T]) get(ctx context.Context, ref directory.Ref) (*tagged[T], error) {
	snapshot, err := c.latest(ctx)
	if err != nil {
		return nil, err
	}
	found, err := find(ctx, snapshot, ref)
	if err != nil {
		return nil, err
	}
	answer := &tagged[T]{ETag: c.entityTag(snapshot, ref), Body: shownTo(ctx, found).(T)}
	if ref.Kind != directory.KindTenant || grantOf(ctx).Tenant == "" { // Webhooks are the operator's.
		answer.Secrets = strings.Join(snapshot.Secrets(ref), ",")
	}
	return answer, nil
}

// wrapping is the part of a problem's path that put added around the request's body.
var wrapping = regexp.MustCompile(`^file\.\w+\.0(\.(phones|groups|numbers|menus|queues|rooms)\.0|\.parking)?`)

// put replaces the thing, unless the condition refuses the version that it would change.
func (c collection[T]) put(ctx context.Context, ref directory.Ref, thing T, cleared []string, condition func(*directory.Snapshot) error) (changed api.Changed, _ error) {
	file, err := c.file(ref, thing)
	if err = cmp.Or(err, takeUploads(&file)); err == nil {
		change := directory.Change{File: file, Cleared: cleared, MoveNumbers: ref.Kind == directory.KindNumber} // It names this one number and its tenant.
		change.RefuseDeadEnds = true
		changed, err = c.apply(ctx, change, provision.Options{Allow: func(snapshot *directory.Snapshot) error {
			// The preconditions come last, or they would tell a tenant what another has.
			return cmp.Or(condition(snapshot), mayPut(ctx, snapshot, ref, file), c.unchanged(ctx, snapshot, ref))
		}})
	}
	if problems, ok := errors.AsType[directory.Problems](err); ok {
		for i := range problems {
			problems[i].Path = wrapping.ReplaceAllString(problems[i].Path, "body")
		}
	}
	return changed, err
}

// mayPut refuses a file of one thing that the token may not give, or whose tenant is missing.
func mayPut(ctx context.Context, snapshot *directory.Snapshot, ref directory.Ref, file directory.File) error {
	bound := grantOf(ctx).Tenant != ""
	if len(file.Tenants) == 0 || ref.Kind == directory.KindTenant && !bound {
		return nil
	}
	tenant := file.Tenants[0]
	_, forbidden := scope(ctx, tenant.Name)
	if err := cmp.Or(forbidden, requireTenant(snapshot, tenant.Name)); err != nil {
		return err
	}
	if bound {
		if err := snapshot.SelfService(tenant, file.Audio); err != nil {
			return forbid(err)
		}
	}
	return nil
}

func forbid(err error) error {
	refusal := refuse(http.StatusForbidden, "%v", err)
	if reserved, is := errors.AsType[directory.ReservedError](err); is {
		refusal.Errors = []api.Cause{{Location: "body." + reserved.Field, Message: reserved.Message}}
	}
	return refusal
}

func (c collection[T]) delete(ctx context.Context, ref directory.Ref) (api.Changed, error) {
	return c.apply(ctx, directory.Change{Delete: []directory.Ref{ref}}, provision.Options{Allow: func(snapshot *directory.Snapshot) error {
		_, err := find(ctx, snapshot, ref)
		return cmp.Or(err, c.unchanged(ctx, snapshot, ref))
	}})
}
