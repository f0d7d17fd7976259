package admin

import (
	"strings"
	"testing"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

func TestASettingThatIsGivenAsItsDefaultIsSet(t *testing.T) {
	h := newHarness(t)
	for _, setting := range []string{`"allow":[]`, `"max_calls":null`, `"night":false`, `"require_encryption":false`, `"caller_id":null`} {
		for request, body := range map[string]string{"PUT /v1/tenants/acme": `{` + setting + `}`, "POST /v1/changes": `{"file":{"tenants":[{"name":"acme",` + setting + `}]}}`} {
			h.expect(h.client, "!", []exchange{
				{"PUT /v1/tenants/acme", `{"allow":["+44"],"max_calls":2,"require_encryption":true,"caller_id":"+12025550100"}`, 200, ""},
				{"POST /v1/changes", `{"file":{"tenants":[{"name":"acme","phones":[]}]}}`, 200, `"updated":0`},
				{request, body, 200, `"updated":1`},
				{"GET /v1/tenants/acme", "", 200, `{"name":"acme","domain":"acme.example"}`},
			})
		}
	}
}

func TestACopyOfAChangeIsNotCarriedOutAtAnotherNode(t *testing.T) {
	h := newHarness(t)
	rows := directory.Change{Phones: []directory.PhoneRow{{Tenant: "acme", Extension: "101", Password: "x"}}}
	request := api.Request{Method: "POST", Path: "/v1/changes", Body: rows, Key: "import"}
	first := must(api.Fetch[api.Changed](t.Context(), h.client.At(h.nodes[0].admin()), request))
	h.expect(h.client, "!", []exchange{{"DELETE /v1/tenants/acme/phones/101", "", 200, ""}})
	if second := must(api.Fetch[api.Changed](t.Context(), h.client.At(h.nodes[1].admin()), request)); second.Version != first.Version || second.Added != 1 {
		t.Errorf("the copy gives %+v after %+v", second, first)
	}
	h.expect(h.client, "!", []exchange{{"GET /v1/tenants/acme/phones/101", "", 404, ""}})
	rows.Phones[0].Extension = "102"
	must(api.Fetch[api.Changed](t.Context(), h.client, request))
	h.expect(h.client, "!", []exchange{{"GET /v1/tenants/acme/phones/102", "", 200, ""}})
}

func TestNoAnswerToATenantNamesAnother(t *testing.T) {
	const mark = "7391" // In each name, extension and number of the other tenant.
	h := newHarness(t)
	must(h.client.Change(t.Context(), directory.Change{File: directory.File{
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"main"}}},
		Tenants: []directory.Tenant{{
			Name: "clinic" + mark, Domain: mark + ".example", Phones: []directory.Phone{{Extension: mark, Name: mark, Password: "x"}},
			Groups:  []directory.Group{{Extension: "2" + mark, Members: []directory.Destination{mark}}},
			Numbers: []directory.Number{{Number: "+1202555" + mark, Destination: mark}},
		}},
	}}))
	h.addCall("c", "clinic"+mark, h.nodes[0])
	tenant, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	const phone, group = " /v1/tenants/acme/phones/101", " /v1/tenants/acme/groups/200"
	exchanges := []exchange{
		{"PUT" + phone, `{"password":"x"}`, 200, ""}, {"PATCH" + phone, `{"name":"Ann"}`, 200, ""}, {"PUT" + group, `{"members":["101"]}`, 200, ""},
		{"DELETE" + phone, "", 422, "still needs"}, {"DELETE" + group, "", 200, ""}, {"DELETE" + phone, "", 200, "100 of acme"},
		{"PATCH /v1/numbers/+12025550100", `{"name":"Desk"}`, 200, ""}, {"GET /v1/warnings", "", 403, ""},
	}
	for _, list := range []string{"tenants", "phones", "groups", "numbers", "calls", "registrations", "records", "records.csv", "token"} {
		exchanges = append(exchanges, exchange{"GET /v1/" + list, "", 200, ""})
	}
	h.expect(tenant, mark, exchanges)
}

func TestADryRunWithoutAValueIsRefused(t *testing.T) {
	h := newHarness(t)
	change := directory.Change{File: directory.File{Tenants: []directory.Tenant{{Name: "new", Domain: "new.example"}}}}
	for _, query := range []string{"dry_run", "dry_run="} {
		if err := h.client.Do(t.Context(), api.Request{Method: "POST", Path: "/v1/changes?" + query + "&progress=false#", Body: change}, nil); statusOf(err) != 400 {
			t.Errorf("%s: %v", query, err)
		}
	}
	if err := h.client.Do(t.Context(), api.Request{Path: "/v1/tenants/new"}, nil); statusOf(err) != 404 {
		t.Errorf("the tenant was made: %v", err)
	}
}

func TestAQueryThatDoesNotDecodeIsRefused(t *testing.T) {
	h := newHarness(t)
	for _, query := range []string{"tenant=Top10%", "tenant=a;b", "ten%nt=acme"} {
		if err := h.client.Do(t.Context(), api.Request{Path: "/v1/phones?" + query}, nil); statusOf(err) != 400 {
			t.Errorf("%s: %v", query, err)
		}
	}
}

func TestAMailboxsCodeIsNoDestinationBelowItsLevel(t *testing.T) {
	h := newHarness(t)
	const number = "PATCH /v1/numbers/+12025550100"
	h.expect(h.client, "hush", []exchange{
		{number, `{"destination":"*98"}`, 422, "upgrade finish"},
		{"PATCH /v1/tenants/acme/phones/100", `{"forward":{"busy":"*97"}}`, 422, "upgrade finish"},
		{"POST /v1/changes", `{"numbers":[{"tenant":"acme","number":"+12025550100","destination":"*98"}]}`, 422, "upgrade finish"},
		{"PUT /v1/tenants/acme", `{"phones":[{"extension":"*97","password":"x"}],"groups":[{"extension":"200","members":["*97"]}]}`, 200, ""},
		{number, `{"destination":"*97"}`, 200, ""},
	})
	h.upgraded().expect(h.client, "hush", []exchange{{number, `{"destination":"*98"}`, 200, ""}})
}

func TestATenantThatIsListedTwiceHasOneParking(t *testing.T) {
	h := newHarness(t).upgraded()
	const first, second = `{"name":"acme","parking":{"extension":"700","slots":["701"]}}`, `{"name":"acme","parking":{"extension":"710","slots":["711"]}}`
	h.expect(h.client, "hush", []exchange{{"POST /v1/changes", `{"file":{"tenants":[` + first + "," + second + "]}}", 422, "given earlier"}})
}

func TestATenantCannotTellAnothersNumberFromAFreeOne(t *testing.T) {
	h := newHarness(t)
	client, _ := h.issue(api.Grant{Name: "portal", Tenant: "acme"})
	for _, number := range []string{"+12025550200", "+12025550300"} {
		h.expect(client, "hush", []exchange{{"PUT /v1/numbers/" + number, `{"destination":"100"}`, 404, "no tenant"}})
	}
}

func TestAnEmptyOrDoubledParameterIsRefused(t *testing.T) {
	h := newHarness(t)
	for target, status := range map[string]int{
		"GET /v1/records?tenant=": 400, "GET /v1/records.csv?month=": 400, "GET /v1/phones?tenant": 400, "DELETE /v1/routes/+1?tenant=": 400,
		"POST /v1/drain?site=&rack=a": 400, "GET /v1/phones?tenant=acme&tenant=other": 400, "GET /v1/phones?tenant=acme&tenant=acme&cursor=": 200,
	} {
		method, path, _ := strings.Cut(target, " ")
		if err := h.client.Do(t.Context(), api.Request{Method: method, Path: path + "#"}, nil); statusOf(err) != status {
			t.Errorf("%s: %v", target, err)
		}
	}
}
