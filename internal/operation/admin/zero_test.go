package admin

import (
	"net/http"
	"strings"
	"testing"
)

func TestALimitOfZeroIsKeptOrRefused(t *testing.T) {
	h := newHarness(t).upgraded()
	const refusal = " must be a whole number above 0"
	for _, step := range []struct {
		request, body string
		status        int
		answer        string
	}{
		{"PATCH /v1/tenants/acme", `{"max_calls":0}`, http.StatusOK, `"updated":1`},
		{"PATCH /v1/tenants/acme", `{"storage_mb":5}`, http.StatusOK, `"updated":1`},
		{"PATCH /v1/tenants/acme", `{"storage_mb":0}`, http.StatusUnprocessableEntity, "storage_mb" + refusal},
		{"GET /v1/tenants/acme", "", http.StatusOK, `"max_calls":0,"storage_mb":5`},
		{"PATCH /v1/tenants/acme", `{"max_calls":null,"storage_mb":null}`, http.StatusOK, `["max_calls","storage_mb"]`},
		{"PUT /v1/tenants/acme/phones/100", `{"voicemail":{"max_s":0}}`, http.StatusUnprocessableEntity, "voicemail.max_s" + refusal},
	} {
		if status, _, answer := h.raw(h.client, step.request, step.body); status != step.status || !strings.Contains(answer, step.answer) {
			t.Errorf("%s %s: %d %s", step.request, step.body, status, answer)
		}
	}
}
