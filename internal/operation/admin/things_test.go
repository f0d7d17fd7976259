package admin

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
)

// raw sends a request with pairs of a header and its value.
func (h *harness) raw(client *api.Client, request, body string, headers ...string) (status int, header http.Header, answer string) {
	method, path, _ := strings.Cut(request, " ")
	outgoing := must(http.NewRequestWithContext(h.Context(), method, path, strings.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		outgoing.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.RoundTrip(outgoing)
	if err != nil {
		return 0, nil, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))
}

func (h *harness) tagOf(path string) string {
	_, header, _ := h.raw(h.client, "GET "+path, "")
	return header.Get("ETag")
}

func TestAConditionalWriteNeverUndoesAnother(t *testing.T) {
	h := newHarness(t)
	h.atLevelTwo()
	const phone = "/v1/tenants/acme/phones/100"
	acme, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	first := h.tagOf(phone)
	for _, step := range []struct {
		request, body, header, value string
		status                       int
	}{
		{"PATCH " + phone, `{"password":"only this"}`, "If-Match", `"other", ` + first, 200},
		{"PATCH " + phone, `{"password":"late"}`, "If-Match", first, 412},
		{"PUT " + phone, `{}`, "If-Match", first, 412},
		{"DELETE " + phone, "", "If-Match", first, 412},
		{"PUT " + phone + "?conditional=true", `{}`, "If-Match", "", 428},
		{"PUT " + phone + "?conditional=true", `{}`, "If-None-Match", "*", 412},
		{"PUT " + phone + "1", `{"password":"p"}`, "If-Match", "*", 412},
		{"PUT " + phone + "1", `{"password":"p"}`, "If-None-Match", "*", 200},
		{"PUT /v1/tenants/acme/parking/700", `{"slots":["701"]}`, "If-None-Match", "*", 200},
		{"PUT /v1/tenants/acme/parking/800", `{"slots":["801"]}`, "If-None-Match", "*", 412},
		{"PUT /v1/tenants/beta/phones/100", `{}`, "If-None-Match", "*", 403},
		{"PUT /v1/numbers/+12025550200", `{"tenant":"acme","destination":"100"}`, "If-None-Match", "*", 403},
	} {
		if status, _, answer := h.raw(acme, step.request, step.body, step.header, step.value); status != step.status {
			t.Errorf("%+v: %d %s", step, status, answer)
		}
	}

	for round := range 5 {
		tag := h.tagOf(phone)
		var writers sync.WaitGroup
		var won atomic.Int32
		for i := range 6 {
			writers.Go(func() {
				if status, _, _ := h.raw(h.client.At(h.nodes[i%3].admin()), "PATCH "+phone, fmt.Sprintf(`{"name":"%d.%d"}`, round, i), "If-Match", tag); status != 412 {
					won.Add(1)
				}
			})
		}
		if writers.Wait(); won.Load() != 1 {
			t.Errorf("%d writers with one tag were not refused", won.Load())
		}
	}
}

func TestATenantChangesOnlyItsNightSwitchAndMusic(t *testing.T) {
	h := newHarness(t)
	h.atLevelTwo()
	must(h.text(h.client, "PATCH", "/v1/tenants/acme", `{"emergency_webhook":"https://hook.example/hush","emergency_webhook_secret":"hush, and long enough"}`))
	acme, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	file := sounds.WAV(bytes.Repeat([]byte{1, 2, 3, 4}, 200))
	music := fmt.Sprintf(`{"music":%q}`, uploadPrefix+base64.StdEncoding.EncodeToString(file))
	h.expect(acme, "hush", []exchange{
		{"PATCH /v1/tenants/acme", `{"night":true}`, 200, `"fields":["night"]`},
		{"PATCH /v1/tenants/acme", music, 200, `"fields":["music"]`},
		{"PATCH /v1/tenants/acme", `{"music":"` + uploadPrefix + `AAAA"}`, 422, "body.music: the sound cannot be used"},
		{"PATCH /v1/tenants/acme", `{"night":false,"Max_Calls":5}`, 403, "body.max_calls"},
		{"PUT /v1/tenants/acme", `{"night":false}`, 403, ""},
		{"PATCH /v1/tenants/beta", `{"night":true}`, 404, ""},
		{"PATCH /v1/tenants/acme/phones/100", `{"forward":{"busy":"trunk:main/1"}}`, 403, "body.forward.busy"},
	})
	name := must(api.Fetch[directory.Tenant](t.Context(), acme, api.Request{Path: "/v1/tenants/acme"})).Music
	if _, _, sound := h.raw(acme, "GET /v1/tenants/acme/sounds/"+name, ""); sound != string(file) {
		t.Errorf("the sound came back as %.80q", sound)
	}
	beta, _ := h.issue(api.Grant{Name: "beta", Tenant: "beta"})
	h.expect(beta, "RIFF", []exchange{
		{"GET /v1/tenants/acme/sounds/" + name, "", 404, ""}, {"GET /v1/tenants/beta/sounds/" + name, "", 404, ""},
		{"PATCH /v1/tenants/beta", `{"music":"` + name + `"}`, 403, "not one of the tenant's sounds"},
	})
}

func TestThingsAndDestinationsAreFoundByName(t *testing.T) {
	h := newHarness(t)
	h.atLevelTwo()
	const find, ann = "GET /v1/tenants/acme/destinations", `{"destination":"20","kind":"phone","name":"Ann Lee"}`
	const mailbox = `{"destination":"voicemail:20","kind":"mailbox","name":"Ann Lee"}`
	h.expect(h.client, "4711", []exchange{
		{"PUT /v1/tenants/acme/phones/20", `{"name":"Ann Lee","voicemail":{"pin":"4711"}}`, 200, ""},
		{"PUT /v1/tenants/acme/phones/120", `{"password":"p"}`, 200, ""},
		{"PUT /v1/tenants/acme/phones/1200", `{"password":"p"}`, 200, ""},
		{"PUT /v1/tenants/acme/groups/200", `{"members":["20"]}`, 200, ""},
		{"GET /v1/phones?q=LEE", "", 200, `[{"tenant":"acme","extension":"20","name":"Ann Lee","voicemail":{}}]`},
		{find + "?q=ann", "", 200, "[" + ann + "," + mailbox + "]"},
		{find + "?q=20&each=1", "", 200, "[" + ann + `,{"destination":"120","kind":"phone"},{"destination":"200","kind":"group"},` + mailbox + "]"},
		{find + "?q=Mailbox+20", "", 200, "[" + mailbox + "]"},
		{find + "?q=ring+group", "", 200, `[{"destination":"200","kind":"group"}]`},
		{find + "?only=voicemail:20,voicemail:120,999", "", 200, "[" + mailbox + "]"},
	})
	if _, header, _ := h.raw(h.client, "GET /v1/tenants/acme/phones/20", ""); header.Get("Stayline-Secrets") != "voicemail.pin" {
		t.Errorf("the headers are %v", header)
	}
}

func (h *harness) atLevelTwo() {
	h.write(cluster.StartAt(level.Two)...)
	h.eventually("the level is raised", func() bool { return h.view.Load().Level >= level.Two })
}
