package admin

import (
	"testing"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

func TestANamesakeSeesNoCallThatBeganBeforeItsTime(t *testing.T) {
	h := newHarness(t)
	theirs := h.addCall("theirs", "acme", h.nodes[0])
	time.Sleep(time.Millisecond) // Stored times are in microseconds.
	must(h.text(h.client, "DELETE", "/v1/tenants/acme", ""))
	must(h.text(h.client, "PUT", "/v1/tenants/acme", `{"domain":"acme.example"}`))
	own := h.addCall("own", "acme", h.nodes[0])
	h.records = []records.Record{
		{ID: "theirs", Tenant: "acme", StartedAt: theirs.Summary.StartedAt, EndedAt: time.Now()},
		{ID: "own", Tenant: "acme", StartedAt: own.Summary.StartedAt, EndedAt: time.Now()},
	}
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	h.expect(client, `"id":"theirs"`, []exchange{
		{"GET /v1/calls", "", 200, "own"}, {"GET /v1/records", "", 200, "own"},
		{"GET /v1/calls/theirs", "", 404, ""}, {"DELETE /v1/calls/theirs", "", 404, ""},
	})
	if seen := must(client.Records(t.Context())); len(seen) != 1 || seen[0].ID != "own" {
		t.Errorf("its packed records are %v", seen)
	}
}

func TestANamesakeSeesNoRecordOfATenantWhoseDeletionWasNotDated(t *testing.T) {
	h := newHarness(t)
	h.records = []records.Record{{ID: "theirs", Tenant: "gone", StartedAt: time.Now().Add(-time.Minute), EndedAt: time.Now()}}
	must(h.client.Change(t.Context(), directory.Change{Phones: []directory.PhoneRow{{Tenant: "gone", Domain: "gone.example", Extension: "100", Password: "x"}}}))
	h.records = append(h.records, records.Record{ID: "own", Tenant: "gone", StartedAt: time.Now(), EndedAt: time.Now()})
	client, _ := h.issue(api.Grant{Name: "gone", Tenant: "gone"})
	h.expect(client, "theirs", []exchange{{"GET /v1/records", "", 200, "own"}})
}

func TestARestoreKeepsANamesakesRecordsApart(t *testing.T) {
	old, restored := newHarness(t), newHarness(t)
	theirs := records.Record{ID: "theirs", Tenant: "again", StartedAt: time.Now().Add(-time.Minute), EndedAt: time.Now()}
	must(old.text(old.client, "PUT", "/v1/tenants/again", `{"domain":"again.example"}`))
	must(old.text(old.client, "DELETE", "/v1/tenants/again", ""))
	must(old.text(old.client, "PUT", "/v1/tenants/again", `{"domain":"again.example"}`))
	must(restored.client.Change(t.Context(), directory.Change{File: must(api.Fetch[directory.File](t.Context(), old.client, api.Request{Path: "/v1/export/complete"}))}))
	restored.records = []records.Record{theirs, {ID: "own", Tenant: "again", StartedAt: time.Now(), EndedAt: time.Now()}}
	client, _ := restored.issue(api.Grant{Name: "again", Tenant: "again"})
	restored.expect(client, "theirs", []exchange{{"GET /v1/records", "", 200, "own"}})
}
