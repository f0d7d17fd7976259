package admin

import (
	"net/url"
	"strings"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/queues"
)

func (h *harness) addQueues() {
	h.write(cluster.StartAt(level.Highest)...)
	var file directory.File
	for _, name := range []string{"acme", "zzmark"} {
		file.Tenants = append(file.Tenants, directory.Tenant{
			Name: name, Domain: name + ".example", Phones: []directory.Phone{{Extension: "150", Password: "x"}},
			Queues: []directory.Queue{{Extension: "600", Agents: []directory.Destination{"150", "+12025550177"}}, {Extension: "601", Agents: []directory.Destination{"150"}}},
		})
		for _, call := range []string{"-z", "-a"} {
			must(ledgertest.Submit(h.sessions[h.nodes[0].Incarnation], &ledger.Commit{
				Save: ledger.Save{Writes: []ledger.Write{{Call: ledger.Call{ID: ident.CallID(name + call)}}}},
				Txns: []notes.Txn{{Number: 1, Hold: []string{notes.Tenant{Name: name}.Line("600") + "5" + notes.Turn + "@1000"}}},
			}))
		}
	}
	must(h.client.Change(h.Context(), directory.Change{File: file}))
}

func TestATenantWatchesAndStaffsOnlyItsOwnQueues(t *testing.T) {
	h := newHarness(t)
	h.addQueues()
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	h.expect(client, "zzmark", []exchange{
		{"GET /v1/queue-reports", "", 200, `"waiting":2`},
		{"GET /v1/tenants/acme/queues/601/report", "", 200, `"waiting":0`},
		{"GET /v1/tenants/acme/queues/600/callers", "", 200, `"position":2,"call":"acme-a"`},
		{"GET /v1/agents", "", 200, `"agent":"150","queues":["600","601"],"status":"in","state":"unavailable"`},
		{"PUT /v1/tenants/acme/agents/+12025550177", `{"status":"paused"}`, 200, `"status":"paused"`},
		{"GET /v1/tenants/acme/agents/+12025550177", "", 200, `"status":"paused"`},
		{"PUT /v1/tenants/acme/agents/+12025550177", `{"status":"in"}`, 200, `"status":"in"`},
		{"PUT /v1/tenants/acme/agents/150", `{"status":"lunch"}`, 422, "paused"},
		{"PUT /v1/tenants/acme/agents/150", `{}`, 422, "status"},
		{"PUT /v1/tenants/acme/agents/100", `{"status":"out"}`, 404, "no queue"},
	})
	h.expect(client, "waiting", []exchange{
		{"GET /v1/queue-reports?tenant=zzmark", "", 403, ""},
		{"GET /v1/tenants/zzmark/queues/600/report", "", 404, ""},
		{"GET /v1/tenants/zzmark/queues/600/callers", "", 404, ""},
		{"PUT /v1/tenants/zzmark/agents/150", `{"status":"out"}`, 404, ""},
	})
	h.expect(h.client, "lunch", []exchange{{"GET /metrics", "", 200, `stayline_queue_waiting{queue="600",tenant="zzmark"} 2`}})
}

func TestPagesOfQueuesAndAgentsCrossTenants(t *testing.T) {
	h := newHarness(t)
	h.addQueues()
	for _, limit := range []string{"1", "2", "3"} {
		var got []string
		for cursor, more := "", true; more; more = cursor != "" {
			var page api.Page[queues.Report]
			must(0, h.client.Do(h.Context(), api.Request{Path: "/v1/queue-reports", Query: url.Values{"limit": {limit}, "cursor": {cursor}}}, &page))
			for _, r := range page.Items {
				got = append(got, r.Tenant[:1]+r.Extension)
			}
			cursor = page.Next
		}
		for cursor, more := "", true; more; more = cursor != "" {
			var page api.Page[queues.Agent]
			must(0, h.client.Do(h.Context(), api.Request{Path: "/v1/agents", Query: url.Values{"limit": {limit}, "cursor": {cursor}}}, &page))
			for _, a := range page.Items {
				got = append(got, a.Tenant[:1]+a.Agent[:3])
			}
			cursor = page.Next
		}
		if want := "a600 a601 z600 z601 a+12 a150 z+12 z150"; strings.Join(got, " ") != want {
			t.Errorf("pages of %s give %q", limit, got)
		}
	}
}
