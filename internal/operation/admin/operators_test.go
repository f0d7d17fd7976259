package admin

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
)

func TestPatchChangesOnlyWhatItNames(t *testing.T) {
	h := newHarness(t)
	const phone = " /v1/tenants/acme/phones/100"
	h.expect(h.client, "!", []exchange{
		{"PATCH" + phone, `{"name":"Ann","forward":{"busy":"+12025550199"}}`, 200, `"fields":["name","forward"]`},
		{"PATCH" + phone, `{"ring_s":9,"name":null}`, 200, `"fields":["name","ring_s"]`},
		{"GET" + phone, "", 200, `"extension":"100","ring_s":9,"forward":{"busy":"+12025550199"}}`},
		{"PATCH" + phone, `{"nickname":null}`, 422, "nickname"}, {"PATCH" + phone, `{"ring_s":"x"}`, 422, "ring_s"},
		{"PATCH" + phone, `{"extension":"101"}`, 422, "the body says"}, {"PATCH /v1/tenants/acme/phones/9", `{"name":"x"}`, 404, "no phone"},
		{"PATCH /v1/trunks/main", `{"max_calls":5}`, 200, `"fields":["max_calls"]`},
	})
	tenant, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	h.expect(tenant, "!", []exchange{
		{"PATCH /v1/tenants/beta/phones/100", `{"name":"x"}`, 404, ""}, {"PATCH /v1/numbers/+12025550100", `{"tenant":"beta"}`, 403, ""},
		{"PATCH" + phone, `{"caller_id":"+12025550200"}`, 403, "caller ID"},
	})
	var racing sync.WaitGroup
	for i, field := range []string{`{"name":"Bo"}`, `{"withhold":true}`, `{"do_not_disturb":true}`} {
		racing.Go(func() { h.expect(h.client.At(h.nodes[i].admin()), "!", []exchange{{"PATCH" + phone, field, 200, ""}}) })
	}
	racing.Wait()
	h.expect(h.client, "!", []exchange{{"GET" + phone, "", 200, `"name":"Bo","withhold":true,"do_not_disturb":true`}})
}

func TestANumberChangesTenantOnlyWhenAsked(t *testing.T) {
	const row = `"numbers":[{"tenant":"beta","number":"+12025550100","destination":"100"}]`
	h := newHarness(t)
	h.expect(h.client, "!", []exchange{
		{"POST /v1/changes", `{` + row + `}`, 422, "belongs to tenant acme"},
		{"POST /v1/changes", `{"file":{"tenants":[{"name":"beta","numbers":[{"number":"+12025550100","destination":"100"}]}]}}`, 422, "belongs to tenant acme"},
		{"POST /v1/changes", `{"move_numbers":true,` + row + `}`, 200, `"updated":1`},
	})
}

func TestAnImportTakesCallerIDs(t *testing.T) {
	h := newHarness(t)
	row := func(fields string) string {
		return `{"phones":[{"tenant":"acme","domain":"","extension":"100",` + fields + `}]}`
	}
	h.expect(h.client, "!", []exchange{
		{"POST /v1/changes", row(`"caller_id":"12025550100","emergency_caller_id":"+12025550111"`), 200, `"updated":1`},
		{"POST /v1/changes", row(`"name":"Ann"`), 200, `"fields":["name"]`},
		{"GET /v1/tenants/acme/phones/100", "", 200, `"caller_id":"+12025550100","emergency_caller_id":"+12025550111"`},
		{"POST /v1/changes", row(`"caller_id":"442079460000"`), 422, "has no plus"},
	})
}

func TestATenantInheritsNothingWithItsName(t *testing.T) {
	h := newHarness(t)
	h.records = []records.Record{{ID: "earlier", Tenant: "acme", EndedAt: time.Now().Add(-time.Second)}, {ID: "later", Tenant: "acme", StartedAt: time.Now().Add(time.Hour), EndedAt: time.Now().Add(time.Hour)}}
	old, _ := h.issue(api.Grant{Name: "old", Tenant: "acme"})
	h.expect(h.client.At(h.nodes[2].admin()), "!", []exchange{{"DELETE /v1/tenants/acme", "", 200, ""}, {"PUT /v1/tenants/acme", `{"domain":"other.example"}`, 200, ""}})
	fresh, _ := h.issue(api.Grant{Name: "fresh", Tenant: "acme"})
	h.expect(old, "other.example", []exchange{{"GET /v1/tenants/acme", "", 401, ""}})
	h.expect(fresh, "earlier", []exchange{{"GET /v1/records", "", 200, "later"}, {"GET /v1/records.csv?since=2000-01-01", "", 200, "later"}})
	h.expect(h.client, "!", []exchange{{"GET /v1/records?tenant=acme", "", 200, "earlier"}})
}

func TestACallIsFoundByNumberAndRoughTime(t *testing.T) {
	h := newHarness(t)
	noon := time.Date(2027, time.January, 5, 12, 0, 0, 0, time.UTC)
	legs := []records.Leg{{Party: "+12025550100"}, {Party: "+442079460000", Trunk: "main", BillableMS: 7000}}
	h.records = []records.Record{{ID: "wanted", EndedAt: noon, Legs: legs}, {ID: "other", EndedAt: noon}, {ID: "other", EndedAt: noon.Add(3 * time.Hour), Legs: legs}}
	for _, number := range []string{"(202) 555-0100", "020 7946 0000", "+44 (0)20 7946 0000"} {
		query := "near=2027-01-05T12:40&q=" + strings.NewReplacer(" ", "%20", "+", "%2B").Replace(number)
		h.expect(h.client, "other", []exchange{
			{"GET /v1/records?" + query, "", 200, "wanted"},
			{fmt.Sprintf("GET /v1/records.csv?legs=true&%s", query), "", 200, "+442079460000,main,,7000,"},
		})
	}
}

func TestADrainOutlivesTheOneNodeThatItWasGiven(t *testing.T) {
	h := newHarness(t)
	first, asked := h.nodes[0], h.nodes[2]
	err := h.client.At(asked.admin()).Drain(t.Context(), "s1", func(api.Draining) {
		asked.stop()
		h.write(holding(first.address, first, h.nodes[1]))
	})
	if err != nil {
		t.Error(err)
	}
}
