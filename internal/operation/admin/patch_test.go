package admin

import (
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

func TestNullClearsASecretOrIsRefused(t *testing.T) {
	h := newHarness(t)
	const phone, hook = "/v1/tenants/acme/phones/100", `"emergency_webhook":"https://hook.example"`
	h.expect(h.client, "hush", []exchange{
		{"PATCH " + phone, `{"password":null}`, 422, "needs a password"},
		{"PATCH " + phone, `{"auth_user":"ann","password":"y"}`, 200, `"updated":1`},
		{"PATCH " + phone, `{"auth_user":null}`, 422, "needs the password again"},
		{"PATCH " + phone, `{"password":"z","ha1":null}`, 200, `"updated":1`},
		{"PATCH " + phone, `{"forward":{"always":"+12025550123"}}`, 200, `"fields":["forward"]`},
		{"PATCH " + phone, `{"Password":null}`, 200, `"fields":["ha1","ha1_sha256"]`},
		{"PATCH /v1/trunks/main", `{"username":null,"password":null}`, 200, `"fields":["username","password"]`},
		{"PATCH /v1/tenants/acme", `{"domain":null,"max_calls":5}`, 422, "domain"},
		{"PATCH /v1/tenants/acme", `{` + hook + `,"emergency_webhook_secret":"hush"}`, 422, "16 characters"},
		{"PATCH /v1/tenants/acme", `{` + hook + `,"emergency_webhook_secret":"hush, and long enough"}`, 200, `"updated":1`},
		{"GET /v1/tenants/acme", "", 200, hook}, {"GET /v1/tenants", "", 200, hook}, {"GET /v1/export", "", 200, hook},
		{"PUT /v1/tenants/acme", `{` + hook + `}`, 200, `"updated":0`},
		{"PATCH /v1/tenants/acme", `{"emergency_webhook_secret":null}`, 200, `"fields":["emergency_webhook_secret"]`},
	})
}

func TestNoPartOfAPatchIsPassedOver(t *testing.T) {
	h := newHarness(t)
	const phone = "/v1/tenants/acme/phones/100"
	h.expect(h.client, "hush", []exchange{
		{"PATCH " + phone, `{"forward":{"always":"+12025550123","busy":"+12025550124"}}`, 200, `"updated":1`},
		{"PATCH " + phone, `{"forward":{"Busy":null}}`, 200, `"updated":1`},
		{"PATCH " + phone, `{"forward":{"always":null,"Always":"+12025550125"}}`, 422, "always is given twice"},
		{"PATCH " + phone, `{"name":"Ann","NAME":"Bob"}`, 422, "name is given twice"},
		{"GET " + phone, "", 200, `"forward":{"always":"+12025550123"}`},
	})
}

func TestABodyWithAStrayBracketIsRefused(t *testing.T) {
	for _, body := range []string{`{"name":"Ann"}},"forward":null}`, `{"name":"Ann"}]`} {
		if decodeBody([]byte(body), new(mergePatch)) == nil {
			t.Errorf("only the start of %s was read", body)
		}
	}
}

func TestAnEmptySecretInAPatchIsRefused(t *testing.T) {
	h := newHarness(t).upgraded()
	const phone = "PATCH /v1/tenants/acme/phones/100"
	h.expect(h.client, "hush", []exchange{
		{phone, `{"name":"","voicemail":{"pin":"4711"}}`, 200, ""},
		{phone, `{"Password":""}`, 422, "password is empty"},
		{phone, `{"voicemail":{"pin":""}}`, 422, "voicemail.pin is empty"},
		{"PATCH /v1/trunks/main", `{"password":""}`, 422, "password is empty"},
	})
}

func TestAPatchKeepsTheCaseOfNamesInAMapAndRefusesBadOnes(t *testing.T) {
	h := newHarness(t)
	h.write(cluster.StartAt(level.Four)...)
	const trunk = "/v1/trunks/main"
	h.expect(h.client, "hush", []exchange{
		{"PATCH " + trunk, `{"Headers":{"X-Account":"1","X-Old":"2"}}`, 200, `"updated":1`},
		{"PATCH " + trunk, `{"headers":{"X-Account":"3","X-Old":null}}`, 200, `"updated":1`},
		{"PATCH " + trunk, `{"headers":{"VIA":"1"}}`, 422, "VIA is a header that Stayline writes itself"},
		{"PATCH " + trunk, `{"headers":{"X-A":"hush\r\nVia: 1"}}`, 422, "headers must be one line"},
		{"PATCH " + trunk, `{"pass_headers":["f"]}`, 422, "a header's whole name"},
		{"PATCH " + trunk, `{"codecs":["g711"]}`, 422, "pcmu, pcma"},
		{"PATCH " + trunk, `{"prefix":"1@"}`, 422, "prefix"},
		{"PUT /v1/routes/+44", `{"trunks":["main"],"weights":{"Main":1}}`, 422, "not among the route's trunks"},
		{"GET /v1/export", "", 200, `"headers":{"X-Account":"3"}`},
	})
}
