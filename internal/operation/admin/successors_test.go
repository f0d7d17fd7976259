package admin

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/records/backup"
)

func TestNoTagFitsANamesake(t *testing.T) {
	h := newHarness(t).upgraded()
	for path, thing := range map[string]string{
		"/v1/tenants/zeta": `{"domain":"zeta.example"}`, "/v1/tenants/acme/phones/105": `{"password":"x"}`, "/v1/trunks/other": `{"host":"192.0.2.2"}`,
	} {
		h.expect(h.client, "hush", []exchange{{"PUT " + path, thing, 200, ""}})
		read, err := h.client.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)))
		nettest.Must(t, err)
		nettest.Must(t, read.Body.Close())
		deletion := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, path, nil))
		deletion.Header.Set("If-Match", read.Header.Get("ETag"))
		for _, want := range []int{http.StatusOK, http.StatusPreconditionFailed} {
			if got := h.statusFrom(h.client, deletion); got != want {
				t.Errorf("%s: want %d, got %d", path, want, got)
			}
			h.expect(h.client, "hush", []exchange{{"PUT " + path, thing, 200, ""}, {"DELETE " + path + "?conditional=banana", "", 422, "conditional"}})
		}
	}
}

func TestANewPhoneInheritsNoStatus(t *testing.T) {
	h := newOffice(t)
	const agent = "GET /v1/tenants/acme/agents/100"
	h.expect(h.client, "hush", []exchange{
		{"PUT /v1/tenants/acme/phones/101", `{"password":"x"}`, 200, ""},
		{"PUT /v1/tenants/acme", office, 200, ""},
		{agent, "", 200, `"out"`},
		{"DELETE /v1/tenants/acme/queues/600", "", 200, ""},
		{"DELETE /v1/numbers/+12025550100", "", 200, ""},
		{"DELETE /v1/tenants/acme/phones/100", "", 200, ""},
		{"PUT /v1/tenants/acme", office, 200, ""},
		{agent, "", 200, `"in"`},
	})
}

func TestAStreamOfEventsEndsOnceItsTenantHasASuccessor(t *testing.T) {
	h := newHarness(t).upgraded()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	nettest.Must(t, h.client.Stream(ctx, api.Request{Path: "/v1/events", Query: map[string][]string{"tenant": {"acme"}}}, func(stream io.Reader) error {
		h.expect(h.client, "hush", []exchange{{"DELETE /v1/tenants/acme", "", 200, ""}, {"PUT /v1/tenants/acme", office, 200, ""}})
		_, err := io.ReadAll(stream)
		return err
	}))
}

func TestNoCopyOfARequestUndoesARevocation(t *testing.T) {
	h := newHarness(t)
	request := api.Request{Method: http.MethodPost, Path: "/v1/tokens", Body: api.Grant{Name: "contractor"}, Key: "once"}
	nettest.Must(t, h.client.Do(t.Context(), request, nil))
	h.expect(h.client, "hush", []exchange{{"DELETE /v1/tokens/contractor", "", 200, ""}})
	if err := h.client.Do(t.Context(), request, nil); statusOf(err) != http.StatusConflict {
		t.Errorf("the copy got %v", err)
	}
	h.expect(h.client, "contractor", []exchange{{"GET /v1/tokens", "", 200, ""}})
	h.issue(api.Grant{Name: "contractor"})
}

func TestATenantThatWasMadeByHandGetsNothingOfANamesakeFromABackup(t *testing.T) {
	old, fresh := newHarness(t), newHarness(t)
	began := time.Now().Add(-time.Hour)
	old.records = []records.Record{{ID: "cfef8bcf23578358a6fd747c", Tenant: "acme", StartedAt: began, EndedAt: began}}
	old.expect(old.client, "hush", []exchange{{"DELETE /v1/tenants/acme", "", 200, ""}})
	must(old.client.Change(t.Context(), directory.Change{File: fresh.nodes[0].provisioning.Current().Export(true)}))
	for _, recordsOnly := range []bool{false, true} {
		if _, err := backup.Restore(t.Context(), fresh.client, backup.File{Path: old.backUp(true)}, recordsOnly, nil); err == nil || !strings.Contains(err.Error(), "tenant acme") {
			t.Errorf("got %v", err)
		}
	}
}

func TestARefusedChangeLogsNobodyIn(t *testing.T) {
	h := newOffice(t)
	const agent, phone = " /v1/tenants/beta/agents/+12025550123", "PUT /v1/tenants/beta/phones/+12025550123"
	listed := exchange{"PUT /v1/tenants/beta/queues/600", `{"agents":["+12025550123"]}`, 200, ""}
	h.expect(h.client, "hush", []exchange{listed, {"PUT" + agent, `{"status":"out"}`, 200, ""}, {"DELETE /v1/tenants/beta/queues/600", "", 200, ""}})
	stranger, _ := h.issue(api.Grant{Name: "portal", Tenant: "acme"})
	h.expect(stranger, "hush", []exchange{{phone, `{"password":"x"}`, 403, ""}})
	h.expect(h.client, "hush", []exchange{{phone, `{}`, 422, ""}, listed, {"GET" + agent, "", 200, `"out"`}})
}

func TestRecordsThatComeBeforeTheirTenantsStayWithTheirOwn(t *testing.T) {
	old, fresh := newHarness(t), newEmptyHarness(t)
	began, plan := time.Now().Add(-time.Hour), directory.Change{File: old.nodes[0].provisioning.Current().Export(true)}
	old.records = []records.Record{
		{ID: "aaaaaaaaaaaaaaaaaaaaaaaa", Tenant: "acme", StartedAt: began, EndedAt: began}, {ID: "bbbbbbbbbbbbbbbbbbbbbbbb", Tenant: "beta", StartedAt: began, EndedAt: began},
	}
	old.expect(old.client, "hush", []exchange{{"DELETE /v1/tenants/acme", "", 200, ""}})
	must(old.client.Change(t.Context(), plan))
	saved := old.backUp(true)
	ctx, interrupt := context.WithCancel(t.Context()) // No archive takes the records here.
	var restoring sync.WaitGroup
	restoring.Go(func() { _, _ = backup.Restore(ctx, fresh.client, backup.File{Path: saved}, true, nil) })
	defer restoring.Wait()
	defer interrupt()
	fresh.eventually("the deletion is dated", func() bool { return !fresh.nodes[0].provisioning.Current().DeletedAt("acme").IsZero() })
	fresh.records = old.records
	must(fresh.client.Change(t.Context(), plan))
	for tenant, own := range map[string]string{"acme": "", "beta": "bbbb"} {
		client, _ := fresh.issue(api.Grant{Name: tenant, Tenant: tenant})
		fresh.expect(client, "aaaa", []exchange{{"GET /v1/records", "", 200, own}})
	}
}
