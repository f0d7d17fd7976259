package admin

import (
	"net/http"
	"strings"
	"testing"
)

func TestAnEmergencyNumberIsNamedWithItsTenantOrCountry(t *testing.T) {
	h := newHarness(t)
	h.upgraded()
	const trunks = `{"trunks":["main"]}`
	for _, step := range []struct {
		request, body string
		status        int
		answer        string
	}{
		{"PUT /v1/emergency/112?country_code=44", trunks, http.StatusOK, `"added":1`},
		{"PUT /v1/tenants/acme/groups/112", `{"members":["100"]}`, http.StatusOK, `"added":1`},
		{"PUT /v1/emergency/112", trunks, http.StatusUnprocessableEntity, "group 112 of acme would call the emergency service"},
		{"PUT /v1/emergency/999?tenant=acme", trunks, http.StatusOK, `"added":1`},
		{"PUT /v1/tenants/acme/groups/999", `{"members":["100"]}`, http.StatusUnprocessableEntity, "body.extension"},
		{"PUT /v1/emergency/999", `{"tenant":"acme","trunks":["main"]}`, http.StatusUnprocessableEntity, "the body says"},
		{"PATCH /v1/emergency/112?country_code=44", trunks, http.StatusOK, `"updated":0`},
		{"GET /v1/emergency/112?country_code=44", "", http.StatusOK, `"country_code":"44"`},
		{"GET /v1/emergency/112", "", http.StatusNotFound, ""},
		{"GET /v1/emergency?tenant=acme", "", http.StatusOK, `"items":[{"number":"999","tenant":"acme","trunks":["main"]}]`},
		{"DELETE /v1/emergency/112?country_code=44", "", http.StatusOK, `"deleted":1`},
	} {
		if status, _, answer := h.raw(h.client, step.request, step.body); status != step.status || !strings.Contains(answer, step.answer) {
			t.Errorf("%s: %d %s", step.request, status, answer)
		}
	}
}
