package admin

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// addSharedCall adds a live call in which one tenant has reached another.
func (h *harness) addSharedCall(id ident.CallID, own, other cluster.CallSummary) {
	own.StartedAt, other.StartedAt = time.Now(), time.Now()
	own.Others = []cluster.CallSummary{other}
	owned := cluster.Owned{ID: id, Owner: h.nodes[0].Incarnation, Epoch: 1, Summary: own}
	must(ledgertest.Submit(h.sessions[owned.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(owned)}}}))
}

func TestATenantSeesAndEndsACallFromAnotherTenant(t *testing.T) {
	h := newHarness(t)
	h.addSharedCall("shared", cluster.CallSummary{Tenant: "acme", From: "acme's 100"}, cluster.CallSummary{Tenant: "beta", From: "+12025550100"})
	client, _ := h.issue(api.Grant{Name: "beta", Tenant: "beta"})
	h.expect(client, "acme", []exchange{
		{"GET /v1/calls", "", 200, "+12025550100"}, {"GET /v1/calls?q=acme", "", 200, "[]"}, {"GET /v1/calls/shared", "", 200, "+12025550100"},
		{"DELETE /v1/calls/shared", "", 200, ""},
	})
	h.expect(h.client, "acme", []exchange{{"GET /v1/calls?tenant=beta", "", 200, "shared"}})
}

// marks are in all that only the marked tenant, or only the operator, may know.
var marks = regexp.MustCompile(`(?i)zzmark|98765`)

// plantMarks gives a tenant one of everything, with things that point at acme, and calls with it in both directions.
func (h *harness) plantMarks() {
	const marked, number = "zzmark", "+13129876500"
	must(h.client.Change(h.Context(), directory.Change{File: directory.File{
		Tenants: []directory.Tenant{{
			Name: marked, Domain: "zzmark.example", EmergencyNotify: []string{"98765"},
			Phones: []directory.Phone{
				{Extension: "98765", Name: "Zzmark", Password: "x", Forward: &directory.Forward{Busy: "+12025550100"}}, {Extension: "100", Name: "Zzmark", Password: "x"},
			},
			Groups:  []directory.Group{{Extension: "987650", Members: []directory.Destination{"98765", "+12025550100"}}},
			Numbers: []directory.Number{{Number: number, Name: "Zzmark", Destination: "987650"}, {Number: "+13129876501", Destination: "+12025550100"}},
		}, {Name: "acme", EmergencyWebhook: "https://hook.example/zzmark", EmergencyWebhookSecret: "zzmark, and long enough"}},
		Trunks:    []directory.Trunk{{Name: "zzmark-trunk", Host: "zzmark.example"}},
		Routes:    []directory.Route{{Tenant: marked, Prefix: "+198765", Trunks: []string{"zzmark-trunk"}}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"zzmark-trunk"}}},
	}}))
	theirs, ours := cluster.CallSummary{Tenant: marked, From: "98765", To: number, SIPCallID: "zzmark"}, cluster.CallSummary{Tenant: "acme", From: "anonymous", To: "100"}
	h.addCall("private", marked, h.nodes[0])
	h.addSharedCall("in", theirs, ours)
	h.addSharedCall("out", ours, theirs)
	now, legs := time.Now(), []records.Leg{{Tenant: marked, Party: "98765", SIPCallID: "zzmark", Trunk: "zzmark-trunk"}, {Tenant: "acme", Party: "100"}}
	transfers := []records.Transfer{{Tenant: marked, By: "98765", To: "987650"}}
	h.records = []records.Record{
		{ID: "private", Tenant: marked, From: "98765", StartedAt: now, EndedAt: now},
		{ID: "in", Tenant: marked, From: "98765", FromName: "Zzmark", To: number, SIPCallID: "zzmark", StartedAt: now, EndedAt: now,
			Legs: legs, Transfers: transfers, Reached: []records.Reached{{Tenant: "acme", From: "anonymous", To: "+12025550100", At: now}}},
		{ID: "out", Tenant: "acme", From: "100", StartedAt: now, EndedAt: now,
			Legs: legs, Transfers: transfers, Reached: []records.Reached{{Tenant: marked, To: number, At: now}}},
	}
}

// A request may name what it guesses, and the answer may repeat that.
func TestATenantIsSentNothingOfAnother(t *testing.T) {
	h := newHarness(t)
	h.plantMarks()
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	var paths map[string]map[string]any
	if err := json.Unmarshal(must(json.Marshal(description.Paths)), &paths); err != nil {
		t.Fatal(err)
	}
	answered := 0
	for _, method := range []string{"GET", "PUT", "PATCH", "POST", "DELETE"} {
		bodies := []string{""}
		if method[0] == 'P' {
			bodies = []string{`{}`, `{"password":"p"}`, `{"name":"x"}`, `{"members":["100"]}`, `{"tenant":"acme","destination":"100"}`, `{"caller_id":"+12025550100"}`}
		}
		for _, path := range slices.Sorted(maps.Keys(paths)) {
			for _, target := range targetsOf(path) {
				wouldPlant := method == "PUT" && strings.HasPrefix(target.path, "/v1/tenants/acme/") && marks.MatchString(target.path)
				if paths[path][strings.ToLower(method)] == nil || wouldPlant {
					continue
				}
				for _, body := range bodies {
					text, err := h.text(client, method, target.path, body)
					if err == nil {
						answered++
					}
					if marks.MatchString(target.withoutGuesses(text)) {
						t.Errorf("%s %s %s: %.400s", method, target.path, body, text)
					}
				}
			}
		}
	}
	own := fmt.Sprint(must(client.Records(t.Context())))
	if marks.MatchString(own) || !strings.Contains(own, "anonymous") || answered < 50 {
		t.Errorf("%d requests succeeded, and its packed records are %s", answered, own)
	}
}

// target is a request's path, and the marked names that it guesses.
type target struct {
	path    string
	guesses []string
}

func (t target) withoutGuesses(answer string) string {
	for _, guess := range t.guesses {
		answer = strings.ReplaceAll(answer, guess, "")
	}
	return answer
}

var parameter = regexp.MustCompile(`\{\w+\}`)

func targetsOf(path string) (all []target) {
	if !parameter.MatchString(path) {
		return []target{{path: path}, {path: path + "?q=zzmark"}, {path: path + "?legs=true"}, {path + "?tenant=zzmark", []string{"zzmark"}}}
	}
	for _, tenant := range []string{"acme", "zzmark"} {
		for _, name := range []string{"acme", "100", "200", "+12025550100", "private", "in", "out", "zzmark", "987650", "+13129876500"} {
			filled := parameter.ReplaceAllString(strings.ReplaceAll(path, "{tenant}", tenant), name)
			if tenant == "acme" {
				all = append(all, target{filled, []string{name}})
			} else if strings.Contains(path, "{tenant}") {
				all = append(all, target{filled, []string{name, tenant}})
			}
		}
	}
	return all
}

func TestAReadOnlyTokenIsNotShownAWebhooksURL(t *testing.T) {
	h := newHarness(t)
	must(h.text(h.client, "PATCH", "/v1/tenants/acme", `{"emergency_webhook":"https://alerts.example/credential"}`))
	client, _ := h.issue(api.Grant{Name: "reader", ReadOnly: true})
	h.expect(client, "credential", []exchange{{"GET /v1/tenants", "", 200, "hidden"}, {"GET /v1/tenants/acme", "", 200, "hidden"}, {"GET /v1/export", "", 200, "hidden"}})
	must(h.client.Change(t.Context(), directory.Change{File: must(api.Fetch[directory.File](t.Context(), client, api.Request{Path: "/v1/export"}))}))
	h.expect(h.client, "hidden", []exchange{{"GET /v1/export", "", 200, "credential"}})
}
