package admin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"stayline/internal/provision/directory"
)

func TestAForwardThatLeadsNowhereIsRefusedAtItsField(t *testing.T) {
	h := newHarness(t)
	for to, reason := range map[string]string{
		"+442079460000": "may not call", "19005550100": "may not call", "5550123": "area code", "100": "same phone", "+12025550100": "same phone",
		"2025550123": "", "+12025550200": "",
	} {
		for _, field := range []string{"always", "busy"} {
			status, _, answer := h.raw(h.client, "PATCH /v1/tenants/acme/phones/100", fmt.Sprintf(`{"forward":{%q:%q}}`, field, to))
			refused := status == http.StatusUnprocessableEntity && strings.Contains(answer, "body.forward."+field) && strings.Contains(answer, reason)
			if reason == "" && status != http.StatusOK || reason != "" && !refused {
				t.Errorf("%s to %s: %d %s", field, to, status, answer)
			}
		}
	}
}

func TestADeadEndInAFileLoadsAndBlocksNoEdit(t *testing.T) {
	for _, restored := range []bool{false, true} {
		h := newHarness(t)
		phones := []directory.Phone{{Extension: "100", Forward: &directory.Forward{Busy: "+442079460000"}}}
		file := directory.File{Tenants: []directory.Tenant{{Name: "acme", Phones: phones}}}
		warnings := must(h.client.Change(t.Context(), directory.Change{File: file, Restored: restored})).Warnings
		if strings.Contains(fmt.Sprint(warnings), "forward.busy of phone 100") == restored {
			t.Errorf("restored %t: %q", restored, warnings)
		}
		if status, _, answer := h.raw(h.client, "PATCH /v1/tenants/acme/phones/100", `{"name":"Ann"}`); status != http.StatusOK {
			t.Errorf("%d %s", status, answer)
		}
	}
}

func TestSurprisingChangesGetAWarning(t *testing.T) {
	h := newHarness(t)
	const phones, phone = "PUT /v1/tenants/acme/phones/", `{"password":"p"}`
	for _, step := range []struct{ request, body, warning string }{
		{phones + "911", phone, "in an emergency reaches this extension"},
		{phones + "*98", phone, "replaces any feature code"},
		{"POST /v1/imports/numbers?dry_run=true&move_numbers=true", "tenant,number,destination\nbeta,+12025550100,100\n", "from tenant acme to tenant beta: number +12025550100"},
	} {
		if status, _, answer := h.raw(h.client, step.request, step.body); status != http.StatusOK || !strings.Contains(answer, step.warning) {
			t.Errorf("%s: %d %s", step.request, status, answer)
		}
	}
}
