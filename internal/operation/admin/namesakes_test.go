package admin

import (
	"testing"
	"time"

	"stayline/internal/operation/admin/api"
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
