package directory

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
)

func refusedFor(t *testing.T, s *Snapshot, change Change, reason string) {
	t.Helper()
	if _, _, err := s.With(change); err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("got %v, want a refusal with %q", err, reason)
	}
}

func rehearsed(file File) (*Snapshot, error) {
	r := NewRehearsal()
	for _, tenant := range file.Tenants {
		_ = r.Tenant(tenant)
	}
	file.Tenants, file.Audio = nil, nil
	return r.Finish(file)
}

func TestAnotherClustersDeletionsLeaveALiveTenantAlone(t *testing.T) {
	s := menuOffice(t)
	file := s.Export(true)
	file.FormerTenants, file.FormerMailboxes = map[string]time.Time{"acme": time.Now()}, []FormerMailbox{{Tenant: "acme", Extension: "100", Closed: 1, Resets: 1}}
	for _, change := range []Change{{File: file}, {File: file, Prune: true}, {File: file, Restored: true}} {
		if next, _ := with(t, s, change); !reflect.DeepEqual(next.Export(true), s.Export(true)) {
			t.Errorf("the tenant has got the history %v, %v", next.formerTenants(), next.formerMailboxes())
		}
	}
	if restored, err := rehearsed(file); err != nil || restored.DeletedAt("acme").IsZero() || len(restored.formerMailboxes()) != 1 {
		t.Errorf("a restore drops the history: %v", err)
	}
}

func TestADeletionIsDatedAfterTheLastOfItsName(t *testing.T) {
	ahead := time.Now().Add(time.Hour)
	s, _ := with(t, Open(nil), Change{File: File{Tenants: []Tenant{{Name: "acme", Domain: "acme.test"}}, FormerTenants: map[string]time.Time{"acme": ahead}}})
	if s, _ = with(t, s, Change{Prune: true}); s.DeletedAt("acme").UnixMilli() <= ahead.UnixMilli() {
		t.Errorf("deleted at %v, after %v", s.DeletedAt("acme"), ahead)
	}
}

func TestASoundIsReplacedOnlyForThoseNamedAndIsListed(t *testing.T) {
	s := menuOffice(t)
	beta := Change{File: File{
		Tenants: []Tenant{{Name: "beta", Domain: "beta.test", Menus: []Menu{{Extension: "500", Greeting: "hello"}}}}, Audio: map[string]string{"hello": "AgI="},
	}}
	refusedFor(t, s, beta, "menu 500 of acme plays another sound")
	own := inAcme(Tenant{Menus: []Menu{{Extension: "502", Greeting: "hello"}}})
	own.File.Audio = beta.File.Audio
	want := []Difference{{"update", Ref{KindMenu, "acme", "500"}, []string{"greeting"}, ""}, {"add", Ref{KindMenu, "acme", "502"}, nil, ""}}
	if _, diff := with(t, s, own); !reflect.DeepEqual(diff.Items, want) || diff.Updated != 1 {
		t.Errorf("got %+v", diff)
	}
}

func TestAChangeIsCheckedAgainstWhatItWouldSpoil(t *testing.T) {
	const branch = "+12025550177"
	office := inAcme(Tenant{
		Domain: "acme.test", CountryCode: "44", Phones: []Phone{{Extension: "100", Password: "hush"}}, Queues: []Queue{{Extension: "600", Agents: []Destination{branch}}},
	})
	office.File.Trunks, office.File.Routes = []Trunk{{Name: "main", Host: "carrier.test"}}, []Route{{Prefix: "1", Trunks: []string{"main"}}}
	s, _ := with(t, Open(nil), office)
	number := NumberRow{Tenant: "acme", Number: branch, Destination: "100"}
	refusedFor(t, s, Change{Numbers: []NumberRow{number}}, "one of the tenant's own numbers")
	refusedFor(t, s, Change{Phones: []PhoneRow{{Tenant: "beta", Domain: "beta.test", Extension: "100", Password: "hush"}}}, "short numbers")

	// An earlier release took both.
	s = Open(s.table.With(map[string][]byte{
		Ref{Kind: KindNumber, Name: branch}.key(): codec.Encode(number), Ref{kindTenantNumber, "acme", branch}.key(): {1},
		Ref{Kind: KindTenant, Name: "beta"}.key(): codec.Encode(Tenant{Name: "beta", Domain: "beta.test"}),
	}))
	if _, err := rehearsed(s.Export(true)); err != nil {
		t.Error(err)
	}
	with(t, s, Change{File: s.Export(false)})
	with(t, s, Change{Phones: []PhoneRow{{Tenant: "acme", Extension: "100", Password: "another"}}})
}

func TestALongPeriodIsRefusedButRestored(t *testing.T) {
	long := &Hours{TimeZone: "UTC", Open: []string{strings.Repeat("mon,", 100_000) + "mon-sun 00:00-24:00"}, Closed: "100"}
	s, change := menuOffice(t), inAcme(Tenant{Groups: []Group{{Extension: "201", Members: []Destination{"100"}, Hours: long}}})
	refusedFor(t, s, change, "at most 255 bytes")
	change.Restored = true
	with(t, s, change)
	if allocations := testing.AllocsPerRun(2, func() { long.IsClosed(time.Now()) }); allocations > 100 || long.IsClosed(time.Now()) {
		t.Errorf("each call parses it again, with %v allocations", allocations)
	}
}

func TestWorkEndsWithARefusal(t *testing.T) {
	const many = 200_000
	s, ends := menuOffice(t), slices.Repeat([]Destination{"100"}, many)
	for name, change := range map[string]Change{
		"agents":  inAcme(Tenant{Queues: []Queue{{Extension: "600", Agents: ends}}}),
		"members": inAcme(Tenant{Groups: []Group{{Extension: "600", Members: ends}}}),
		"desks":   inAcme(Tenant{EmergencyNotify: make([]string, many)}),
		"phones":  {Phones: make([]PhoneRow, many)},
		"numbers": {Numbers: slices.Repeat([]NumberRow{{Tenant: "acme"}}, many)},
	} {
		var err error
		allocations := testing.AllocsPerRun(1, func() { _, _, err = s.With(change) })
		if _, refused := errors.AsType[Problems](err); !refused || allocations > many/10 {
			t.Errorf("%s: %v allocations, and %.80v", name, allocations, err)
		}
	}
}
